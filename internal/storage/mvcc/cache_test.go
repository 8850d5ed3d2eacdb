package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pointread"
)

func TestReadBeforeAKeysFirstVersionNeedsNoLookup(t *testing.T) {
	e, key := openEngine(t, vfs.NewMem()), []byte("k")
	b := e.NewBatch()
	for ts := int64(10); ts < 100; ts++ {
		b.Put(key, Version{Timestamp: ts, Created: 10, Count: must(b.Get(key, ts, Tombstones{})).Count + 1})
		check(t, b.Commit())
		equal(t, must(e.Get(key, 9, Tombstones{})) == nil, true)
		equal(t, must(e.Get(key, 10, Tombstones{})).GetVersion(), 1)
	}
	equal(t, e.Metrics().Lookups, 0)
}

func TestRebuiltFilterMissesNothingWrittenMeanwhile(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 16 << 10}))
	defer e.Close()
	record := RecordID{Kind: NamedRecord}
	b := e.NewBatch()
	fill(t, e, "deleted", 2000, 1)
	check(t, b.Clear(everything))
	b.PutRecord([]byte("m"), record, 1, nil)
	check(t, b.Commit())
	fill(t, e, "m", 50, 1)
	incoming := receive(t, e, sender(t, 20), span("k", "l"), 4096)

	for step := range 100 { // more than it takes
		check(t, e.rebuildFilter(10))
		if step == 1 { // both land behind the recount
			fill(t, e, "a", 20, 1)
			check(t, e.Install(incoming, span("k", "l"), nil))
		}
	}
	for prefix, n := range map[string]int{"a": 20, "k": 20, "m": 50} {
		for i := range n {
			equal(t, must(e.Get(numbered(prefix, i), never, Tombstones{})) != nil, true)
		}
	}
	_, found, err := b.Record([]byte("m"), record, 0)
	equal(t, found && err == nil, true)

	remembered := 0
	for i := range 2000 {
		if e.filter.MayHave(pointread.Hash(numbered("deleted", i))) {
			remembered++
		}
	}
	equal(t, remembered < 100, true)
}
