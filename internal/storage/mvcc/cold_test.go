package mvcc

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

func TestAColdEngineDoesNotWaitUntilAKeyIsFetched(t *testing.T) {
	dir := t.TempDir()
	e := must(Open(vfs.Default, dir, Options{CacheBytes: 256 << 10}))
	defer func() { check(t, e.Close()) }()
	fill(t, e, "k", 20_000, 1)
	check(t, flush(e))
	e.Tidy()
	read := func(key []byte) func(*Batch) error {
		return func(b *Batch) error { _, err := b.Get(key, never, Tombstones{}); return err }
	}
	for i := 0; !e.Cold(); i += 1000 {
		if pagecache.Forget(dir); i == 10_000 {
			t.Skip("this file system has no disk, or does not tell")
		}
		must(e.TryGet(numbered("k", i), never, Tombstones{}, nil))
	}

	waits := 0
	for i := 500; i < 10_000; i += 1000 {
		pagecache.Forget(dir)
		key := numbered("k", i)
		if _, err := e.TryGet(key, never, Tombstones{}, nil); errors.Is(err, ErrWouldWait) {
			waits++
		}
		check(t, e.Fetch(read(key)))
		pagecache.Forget(dir)
		check(t, e.Probe(key, read(key)))
		equal(t, must(e.TryGet(key, never, Tombstones{}, nil)).GetModified(), 1)
	}
	if waits == 0 {
		t.Error("every read waited for the disk")
	}
	for range coldTidies {
		e.Tidy()
	}
	equal(t, e.Cold(), false)
}

// A fetch runs outside the gate, so it may read a span while that is cleared or installed.
// What it found must not be left in the cache (R24).
func TestAFetchLeavesNothingStaleInTheCache(t *testing.T) {
	const n = 20
	all, source, e := span("k", "l"), openEngine(t, vfs.NewMem()), openEngine(t, vfs.NewMem())
	var (
		stop     atomic.Bool
		fetchers sync.WaitGroup
	)
	defer fetchers.Wait()
	defer stop.Store(true)
	for range 2 {
		fetchers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				if _, err := e.Get(numbered("k", i%n), never, Tombstones{}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	expect := func(ts int64) {
		for i := range n {
			equal(t, must(e.Get(numbered("k", i), never, Tombstones{})).GetModified(), ts)
		}
	}
	for ts := int64(1); ts <= 100 && !t.Failed(); ts++ {
		fill(t, source, "k", n, ts)
		v := must(source.Pin(all, Tombstones{}))
		check(t, e.Install(receive(t, e, v, all, 1<<20), all, nil))
		v.Close()
		if expect(ts); ts%3 == 0 {
			check(t, flush(e))
			e.Tidy()
		}
		if b := e.NewBatch(); ts%2 == 0 {
			check(t, errors.Join(b.Clear(all), b.Commit()))
			expect(0)
		}
	}
}
