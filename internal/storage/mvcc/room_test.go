package mvcc

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/base/keys"
)

// The proportions are a store's, on a disk of 64 MiB.
const (
	smallMemTable = 512 << 10
	smallReserve  = 16 * smallMemTable
	smallKeepFree = smallReserve * 3 / 8
	largeValue    = 4 << 10
	largeKeys     = 8000
)

// meteredDisk reports the room that is left of its size, and remembers the most that was used.
type meteredDisk struct {
	vfs.FS
	size, peak atomic.Int64
	// measuring keeps what was used before leave from becoming the peak after it.
	measuring sync.RWMutex
	// stuck fails every compaction, so that a backlog builds up whatever room there is.
	stuck atomic.Bool
}

func (d *meteredDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" && d.stuck.Load() {
		return nil, errors.New("compactions are stuck")
	}
	return d.FS.Create(name, category)
}

// leave shrinks the disk until that much is free, and forgets the peak.
func (d *meteredDisk) leave(free int64) {
	d.measuring.Lock()
	defer d.measuring.Unlock()
	d.size.Store(d.used() + free)
	d.peak.Store(0)
}

func (d *meteredDisk) used() (bytes int64) {
	names, _ := d.List("db")
	for _, name := range names {
		if info, err := d.Stat("db/" + name); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *meteredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.measuring.RLock()
	defer d.measuring.RUnlock()
	used, size := d.used(), d.size.Load()
	for peak := d.peak.Load(); used > peak && !d.peak.CompareAndSwap(peak, used); {
		peak = d.peak.Load()
	}
	return vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(max(size-used, 0))}, nil
}

// putLarge writes every so many of the keys, or deletes them if the size is 0.
func putLarge(t *testing.T, e *Engine, every, size int, ts int64) {
	putLargePausing(t, e, every, size, ts, func() {})
}

// putLargePausing calls pause each time that a memtable's worth of keys have had their turn.
func putLargePausing(t *testing.T, e *Engine, every, size int, ts int64, pause func()) {
	b, rnd := e.NewBatch(), rand.NewChaCha8([32]byte{byte(ts)})
	for turn, i := range rand.New(rnd).Perm(largeKeys) {
		if turn%(smallMemTable/largeValue) == 0 {
			pause()
		}
		if i%every != 0 {
			continue
		}
		v := Version{Timestamp: ts}
		if size > 0 {
			v.Created, v.Count, v.Value = ts, 1, make([]byte, size)
			_, _ = rnd.Read(v.Value)
		}
		b.Put(numbered("k", i), v)
		check(t, b.Commit())
	}
}

// openLeaving returns an engine with 32 MiB in several levels, on a disk with that much free.
// It is tidied as by a store, though more often, and has no ballast.
func openLeaving(t *testing.T, l layout, free int64) (*Engine, *meteredDisk) {
	return openFilled(t, free, Options{MemTableBytes: smallMemTable, KeepFree: smallKeepFree, ValuesInTables: l}, false)
}

func openBallasted(t *testing.T, l layout, free int64) (*Engine, *meteredDisk) {
	return openFilled(t, free, Options{MemTableBytes: smallMemTable, KeepFree: smallKeepFree, ValuesInTables: l}, true)
}

func openFilled(t *testing.T, free int64, options Options, ballasted bool) (*Engine, *meteredDisk) {
	if testing.Short() {
		t.Skip("it rewrites its tables many times, which takes minutes under the race detector")
	}
	disk := &meteredDisk{FS: vfs.NewMem()}
	disk.size.Store(1 << 40)
	e := must(Open(disk, "db", options))
	e.space.ballast.off.Store(!ballasted)
	var tidier sync.WaitGroup
	tidier.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			e.Tidy()
		}
	})
	t.Cleanup(func() {
		tidier.Wait()
		check(t, e.Close())
	})
	// On a busy machine the load would outrun the compactions, and leave more in level 0 than any ballast covers.
	settle := func() {
		check(t, flush(e))
		for e.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	putLargePausing(t, e, 1, largeValue, 1, settle)
	settle()
	e.space.tendBallast()
	e.janitor.release()
	e.db.TestOnlyWaitForCleaning()
	disk.leave(free)
	return e, disk
}

func deleteLarge(t *testing.T, e *Engine, every int) {
	putLarge(t, e, every, 0, 2)
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 9, GCThreshold: 9})
}

func reclaimUntil(t *testing.T, e *Engine, what string, done func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; !done(); time.Sleep(10 * time.Millisecond) {
		if err := e.Reclaim(ctx); ctx.Err() != nil {
			t.Fatalf("waited in vain for %s: %v\n%v", what, err, e.db.Metrics())
		}
	}
}

func countLarge(t *testing.T, e *Engine) (n int) {
	for i := range largeKeys {
		if must(e.Get(numbered("k", i), never, Tombstones{})) != nil {
			n++
		}
	}
	v := must(e.PinForScan(everything, Tombstones{}))
	defer v.Close()
	equal(t, len(scan(t, v, never)), n)
	return n
}

func TestReclaimingLeavesTheReserveAlone(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		for _, reading := range []bool{false, true} {
			e, disk := openLeaving(t, l, 3*smallReserve)
			before := disk.used()
			var reader sync.WaitGroup
			if reading { // a reader keeps every table that is replaced meanwhile
				v := must(e.Pin(everything, Tombstones{}))
				reader.Go(func() {
					time.Sleep(2 * time.Second)
					v.Close()
				})
			}
			deleteLarge(t, e, 10)
			reclaimUntil(t, e, "a tenth to be freed", func() bool { return disk.used() < before*92/100 })
			reader.Wait()
			if least := disk.size.Load() - disk.peak.Load(); least < smallReserve {
				t.Errorf("with a reader: %v; only %d bytes were free", reading, least)
			}
		}
	})
}

func TestFullDiskGetsItsSpaceBack(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		for name, c := range map[string]struct {
			free  int64
			every int
		}{
			"full":                     {smallReserve, 3},
			"exhausted":                {smallReserve / 2, 3},
			"after only a few deletes": {smallReserve, 100},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				e, disk := openLeaving(t, l, c.free)
				checkSpaceComesBack(t, e, disk, c.every)
			})
		}
	})
}

func checkSpaceComesBack(t *testing.T, e *Engine, disk *meteredDisk, every int) {
	before, deleted := e.Metrics().TableBytes, (largeKeys+every-1)/every
	deleteLarge(t, e, every)
	reclaimUntil(t, e, "the space", func() bool { return e.Metrics().TableBytes < before-int64(deleted)*largeValue*3/4 })
	equal(t, disk.peak.Load() < disk.size.Load(), true)
	equal(t, countLarge(t, e), largeKeys-deleted)
}

// Pebble sees nothing to compact in these, so whatever waited for them to go would wait for ever.
func TestTablesThatOverlapOnlyTheNextAreNoBacklog(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{}))
	defer func() { check(t, e.Close()) }()
	for i := range stallSublevels {
		first, last := storedSpan(keys.Span{Start: numbered("k", i), End: numbered("k", i+1)})
		check(t, errors.Join(e.db.Delete(first, nil), e.db.Delete(last, nil), e.db.Flush()))
	}
	equal(t, e.Metrics().L0Sublevels >= stallSublevels, true)
	equal(t, e.sublevels(), 2)
	equal(t, e.Overloaded() || e.Backlogged(1<<30), false)
}

func TestSpaceReturnsAfterARestart(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		keys := 50_000
		if testing.Short() {
			keys /= 5
		}
		for name, remove := range map[string]func(*Engine){
			"collected": func(e *Engine) {
				collect(t, e, everything, Tombstones{}.Add(span("k000100", "l"), 20), GCOptions{Closed: 30, GCThreshold: 30, MaxKeys: 2048})
			},
			"cleared": func(e *Engine) {
				b := e.NewBatch()
				check(t, errors.Join(b.Clear(span("k000100", "l")), b.Commit()))
			},
		} {
			disk, options := vfs.NewMem(), Options{MemTableBytes: 16 << 20, ValuesInTables: l}
			e := must(Open(disk, "db", options))
			fill(t, e, "k", keys, 10)
			check(t, errors.Join(flush(e), e.db.Compact(t.Context(), nil, []byte{0xff}, false)))
			before := e.Metrics().TableBytes
			remove(e)
			check(t, errors.Join(e.Sync(), e.Close()))

			// Pebble measures the old tables before the removal reaches one, and is slow to measure that one.
			var linked atomic.Bool
			e = must(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpLink {
					time.Sleep(200 * time.Millisecond)
					linked.Store(true)
				} else if linked.Load() && bytes.Contains(debug.Stack(), []byte("loadNewFileStats")) {
					time.Sleep(30 * time.Millisecond)
				}
				return nil
			})), "db", options))
			reclaimUntil(t, e, "what was "+name, func() bool { return e.Metrics().TableBytes < before/4 })
			check(t, e.Close())
		}
	})
}
