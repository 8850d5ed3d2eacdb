package mvcc

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/base/keys"
)

// Most of the store is loaded in order and never changes, so its dead values are a small share of it for long.
func TestBusyStoreKeepsItsDeadValuesBounded(t *testing.T) {
	t.Parallel()
	const loaded, every, size = 60_000, 100, 400
	for name, c := range map[string]struct{ roomIn, deadIn int64 }{"roomy": {0, 6}, "half full": {2, 13}, "nearly full": {8, 30}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := &meteredDisk{FS: vfs.NewMem()}
			disk.size.Store(1 << 40)
			e := must(Open(disk, "db", Options{MemTableBytes: 1 << 20}))
			defer e.Close()
			putNoise(t, e, loaded, 1, 1, size)
			live := e.Metrics().TableBytes
			if c.roomIn > 0 {
				disk.leave(live / c.roomIn)
			}
			var most int64
			for ts := int64(2); ts < 40; ts++ {
				putNoise(t, e, loaded, every, ts, size)
				collect(t, e, everything, Tombstones{}, GCOptions{Closed: ts, GCThreshold: ts})
				check(t, e.Reclaim(t.Context()))
				most = max(most, e.Metrics().ValueBytes-loaded/every*size)
			}
			if most <= 0 || most > live/c.deadIn {
				t.Errorf("beside %d live bytes, the value files had %d dead ones", live, most)
			}
		})
	}
}

// A worker does both, and all of a store's requests may be waiting for it.
func TestClearingAndDeletingDoNotPassAllThatWasSwept(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 16 << 20}))
	defer e.Close()
	fill(t, e, "k", 100_000, 1)
	check(t, flush(e))
	collect(t, e, everything, Tombstones{}.Add(span("k", "k099990"), 2), GCOptions{Closed: 2, GCThreshold: 2})
	check(t, e.flush())
	blocks := func() int64 { m := e.Metrics(); return m.BlockHits + m.BlockMisses }
	v, before := must(e.Pin(everything, Tombstones{})), blocks()
	equal(t, len(scan(t, v, never)), 10)
	v.Close()
	all, b := blocks()-before, e.NewBatch()
	_, few, err := b.LiveKeys(everything, Tombstones{}, 32)
	check(t, errors.Join(err, b.Clear(everything), b.Commit()))
	if read := blocks() - before - all; few || read > all/8 {
		t.Errorf("they read %d blocks of %d, and listed the keys: %v", read, all, few)
	}
	equal(t, contents(t, e, everything), "[]")
}

// Each sweep is at another place when the flush comes, and goes on without the listed tables.
func TestLingeringSweepFindsTheSameAfterAFlush(t *testing.T) {
	t.Parallel()
	e, opts := openEngine(t, vfs.NewMem()), GCOptions{Closed: 3, GCThreshold: 3, MaxKeys: 37}
	for ts, every := range []int{1, 3, 5} {
		putNoise(t, e, 300, every, int64(1+ts), 100)
	}
	fill(t, e, "k", 150, 4)
	deleted := Tombstones{}.Add(span("k000100", "k000200"), 2)
	sweep := func(v *View, steps int) (found string, done bool) {
		for ; !done && steps > 0; steps-- {
			g, finished, err := v.FindGarbage(opts)
			check(t, err)
			for i := range g.changes.List {
				found += string(g.changes.Key(&g.changes.List[i]))
			}
			done = finished
		}
		return found, done
	}
	plain := must(e.Pin(everything, deleted))
	want, _ := sweep(plain, 1000)
	plain.Close()
	begun := map[*View]string{}
	for done := false; !done; {
		v := must(e.PinForScan(everything, deleted)).Linger()
		defer v.Close()
		begun[v], done = sweep(v, len(begun))
	}
	check(t, errors.Join(flush(e), e.db.Compact(t.Context(), nil, []byte{0xff}, false)))
	e.Tidy()
	for v, found := range begun {
		rest, _ := sweep(v, 1000)
		equal(t, v.merge, nil)
		equal(t, found+rest, want)
		equal(t, v.Tally(), plain.Tally())
	}
}

func TestTombstoneWalkAnswersAsTheSetDoes(t *testing.T) {
	t.Parallel()
	rnd := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var w tombstoneWalk
		for range rnd.IntN(12) {
			s := keys.Span{Start: numbered("k", rnd.IntN(30)), End: numbered("k", rnd.IntN(30))}
			w.set = w.set.Add([]keys.Span{s, s, {Start: s.Start}, {End: s.End}}[rnd.IntN(4)], 1+rnd.Int64N(10))
		}
		for i := range 120 {
			key, ts := numbered("k", i/4), 1+rnd.Int64N(11)
			equal(t, w.firstAfter(key, ts), w.set.firstAfter(key, ts))
		}
	}
}

func TestFlushesNeedNotWaitWhileGatheringReadsItsPointersAgain(t *testing.T) {
	t.Parallel()
	var e *Engine
	var armed, flushed, copied, free atomic.Bool
	e = openEngine(t, errorfs.Wrap(duringCopy(&armed, func() {
		fill(t, e, "z", 1, 9)
		check(t, e.flush())
		flushed.Store(true)
	}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if values := strings.Contains(op.Path, "VALUES-"); values && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			copied.Store(flushed.Swap(false))
		} else if !values && op.Kind == errorfs.OpFileReadAt && copied.Load() && e.flusher.mu.TryLock() {
			free.Store(true)
			e.flusher.mu.Unlock()
		} else if op.Kind == errorfs.OpCreate {
			copied.Store(false)
		}
		return nil
	})))
	halfDead(t, e, 400)
	check(t, e.flush())
	armed.Store(true)
	check(t, e.Gather(t.Context()))
	equal(t, free.Load(), true)
}
