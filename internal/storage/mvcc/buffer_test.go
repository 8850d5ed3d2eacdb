package mvcc

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func neverRuns(func()) {}

// Garbage collection or a clearing must not overtake what is buffered.
func TestCrashKeepsDeletionsInOrderWithBufferedCommits(t *testing.T) {
	fs, rnd := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 3))
	e := must(Open(fs, "db", Options{MemTableBytes: 256 << 10, Go: neverRuns}))
	defer e.Close()
	b, states := e.NewBatch(), []string{"[]"}
	var threshold int64
	for ts := int64(1); ts <= 300; ts++ {
		kind := rnd.IntN(20)
		if kind < 2 {
			threshold = ts
		}
		if kind == 0 {
			check(t, b.Clear(span("k000003", "k000006")))
		}
		b.Put(numbered("k", rnd.IntN(10)), Version{Timestamp: ts, Created: ts, Count: 1})
		b.SetMeta([]byte("at"), fmt.Append(nil, threshold, ts))
		check(t, b.Commit())
		if kind == 1 {
			collect(t, e, everything, Tombstones{}, GCOptions{Closed: ts, GCThreshold: threshold})
		}
		if states = append(states, contents(t, e, everything)); kind > 2 {
			continue
		}
		check(t, e.SyncUndeferred())

		after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{}), "db", Options{}))
		var first, last int64
		_, _ = fmt.Sscanf(metadata(t, after, ""), "at=%d %d", &first, &last) // there may be none
		equal(t, contents(t, after, everything), states[last])
		v := must(after.Pin(everything, Tombstones{}))
		equal(t, fmt.Sprint(scan(t, v, first)), states[first])
		v.Close()
		check(t, after.Close())
	}
}

func TestBufferIsBoundedThoughNothingRunsInTheBackground(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 32 << 10, Go: neverRuns}))
	defer e.Close()
	b := e.NewBatch()
	for n := range 10_000 {
		b.SetMeta([]byte("k"), numbered("v", n))
		check(t, b.Commit())
		equal(t, e.behind.held.Load() <= int64(e.opts.maxBuffered()), true)
	}
	equal(t, metadata(t, e, ""), "k=v009999 ")
}

func TestBufferedEntriesAreFoundWithoutTheCache(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 1 << 10, Go: neverRuns}))
	defer e.Close()
	b, key := e.NewBatch(), []byte("k")
	for ts := int64(1); ts <= 4; ts++ {
		b.Put(key, Version{Timestamp: ts, Created: 1, Count: ts, Value: make([]byte, 100)})
		b.PutRecord(key, RecordID{}, ts, fmt.Append(nil, ts))
		if check(t, b.Commit()); ts == 2 {
			check(t, e.flush())
		}
	}
	for round := range 2 {
		for at := range int64(5) {
			equal(t, must(e.Get(key, at, Tombstones{})).GetVersion(), at)
		}
		data, _, err := b.Record(key, RecordID{}, 0)
		check(t, err)
		equal(t, string(data), "4")
		b.Put(numbered("new", round), Version{Timestamp: 9, Created: 9, Count: 1, Value: make([]byte, 100)})
		check(t, b.Commit())
		check(t, e.flush())
		equal(t, must(e.Get(numbered("new", round), 9, Tombstones{})).GetVersion(), 1)
	}
}

func TestBatchReadsItsOwnClearing(t *testing.T) {
	for _, n := range []int{10, 2 * maxPointClear} {
		e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 4 << 20, Go: neverRuns}))
		fill(t, e, "k", n, 5)
		b := e.NewBatch()
		b.Put(numbered("k", 1), Version{Timestamp: 6, Created: 5, Count: 2})
		check(t, b.Clear(everything))
		b.Put(numbered("k", 2), Version{Timestamp: 3, Created: 3, Count: 7})
		for range 2 {
			for i, want := range []int64{0, 0, 7, 0} {
				equal(t, must(b.Get(numbered("k", i), never, Tombstones{})).Count, want)
			}
			check(t, b.Commit())
		}
		check(t, e.Close())
	}
}

// Only the race detector can fail this.
func TestDrainWritesNothingThatAnIteratorReads(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !done.Load() {
			must(e.Pin(everything, Tombstones{})).Close()
		}
	})
	for ts := int64(1); ts <= 300; ts++ {
		fill(t, e, "k", 10, ts)
		check(t, e.flush())
	}
	done.Store(true)
	reader.Wait()
}
