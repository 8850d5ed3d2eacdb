package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
