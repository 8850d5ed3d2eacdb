package mvcc

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reclaimBusily writes new keys, far from the others, and then calls Reclaim.
func reclaimBusily(t *testing.T, e *Engine, call int) {
	fill(t, e, fmt.Sprintf("z%03d", call), int(e.opts.MemTableBytes/8/100), 1)
	check(t, e.Reclaim(t.Context()))
}

func TestInsertedValuesAreNotCopiedToFreeUpdatedOnes(t *testing.T) {
	t.Parallel()
	const n, size = 200, 1000
	e := openEngine(t, vfs.NewMem())
	for ts := int64(2); ts <= 3; ts++ {
		b := e.NewBatch()
		for i := range n {
			check(t, b.Put(numbered("k", i), Version{Timestamp: ts, Created: 1, Count: ts, Value: noise(i, ts, size)}))
			check(t, b.Put(fmt.Appendf(numbered("k", i), "/%d", ts), Version{Timestamp: ts, Created: ts, Count: 1, Value: noise(i, ts, size)}))
		}
		check(t, errors.Join(b.Commit(), e.flush()))
	}
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 3, GCThreshold: 3})
	before, written, want := e.Metrics(), e.values.WrittenBytes(), must(digestOf(e))
	equal(t, before.DeadValueBytes >= n*size, true)
	check(t, e.Gather(t.Context()))
	equal(t, e.values.WrittenBytes(), written)
	equal(t, e.Metrics().ValueBytes <= before.ValueBytes-n*size, true)
	equal(t, e.Metrics().DeadValueBytes, 0)
	equal(t, must(digestOf(e)), want)
}

func TestBusyStoreFreesDeadValuesALittleAtATime(t *testing.T) {
	t.Parallel()
	const n, size = 12_000, 1000
	for name, every := range map[string]int{"files die whole": 1, "most of each dies": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := openEngine(t, vfs.NewMem())
			putNoise(t, e, n, 1, 1, size)
			b := e.NewBatch()
			for i := range n {
				if every == 1 || i%every != 0 {
					check(t, b.Put(numbered("k", i), Version{Timestamp: 2, Created: 1, Count: 2, Value: []byte("small")}))
				}
			}
			check(t, b.Commit())
			collect(t, e, everything, Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
			file := e.opts.valueFileBytes()
			for call := 0; e.Metrics().DeadValueBytes > file; call++ {
				before := e.Metrics().DeadValueBytes
				reclaimBusily(t, e, call)
				if freed := before - e.Metrics().DeadValueBytes; freed <= 0 || freed > 4*file {
					t.Fatalf("call %d freed %d of %d dead bytes, in files of %d", call, freed, before, file)
				}
			}
			equal(t, e.Metrics().ValueBytes < n*size/2, true)
		})
	}
}

// The writes land elsewhere, so Pebble stops compacting once the deletions no longer fill their level.
func TestBusyStoreCompactsWhatWasCollectedElsewhere(t *testing.T) {
	t.Parallel()
	const n, size = 4000, 2000
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 1 << 20, ValuesInTables: inTables}))
	defer e.Close()
	putNoise(t, e, n, 1, 1, size)
	onDisk := func() uint64 { return must(e.db.EstimateDiskUsage(storedSpan(span("k", "l")))) }
	equal(t, onDisk() > n*size, true)
	b := e.NewBatch()
	for i := range n {
		check(t, b.Put(numbered("k", i), Version{Timestamp: 2, Created: 1, Count: 2, Value: noise(i, 2, size/20)}))
	}
	check(t, b.Commit())
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
	check(t, e.flush())
	for e.db.Metrics().Table.PendingStatsCollectionCount > 0 {
		runtime.Gosched()
	}
	for call := range 2 * bloatedWaits {
		reclaimBusily(t, e, call)
	}
	if left := onDisk(); left > n*size/4 {
		t.Errorf("%d bytes of live values take %d", n*size/20, left)
	}
}

func TestMetricsShowWhatAnOldViewKeeps(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	halfDead(t, e, 1000)
	v, before := must(e.Pin(everything, Tombstones{})), e.Metrics()
	defer v.Close()
	check(t, e.Gather(t.Context()))
	if kept := e.Metrics().ReplacedBytes; kept < before.ValueBytes/2 {
		t.Errorf("%d bytes are said to be kept, of value files that had %d", kept, before.ValueBytes)
	}
}
