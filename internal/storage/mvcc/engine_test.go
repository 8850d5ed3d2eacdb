package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
)

func TestMetadata(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	b := e.NewBatch()
	for _, key := range []string{"a", "b\xff", "b\xff\x00\x01", "b\xff\xff", "c"} {
		b.SetMeta([]byte(key), []byte("v"))
	}
	b.DeleteMeta([]byte("a"))
	check(t, b.Clear(everything))
	equal(t, b.Empty(), false)
	check(t, b.Commit())
	equal(t, b.Empty(), true)
	equal(t, metadata(t, e, "b\xff"), "b\xff=v b\xff\x00\x01=v b\xff\xff=v ")
	equal(t, metadata(t, e, "a"), "")
	equal(t, must(e.HasData(everything)), false)
}

func TestCrashLosesOnlyASuffixAfterTheLastSync(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := must(Open(fs, "store/db", Options{MemTableBytes: 64 << 10}))
	defer e.Close()
	rnd, b, synced := rand.New(rand.NewPCG(1, 1)), e.NewBatch(), 0
	for n := 1; n <= 1000; n++ {
		b.Put(numbered("k", n), Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 300)})
		b.SetMeta([]byte("n"), fmt.Append(nil, n))
		check(t, b.Commit())
		if n == 1 || n%170 == 0 {
			check(t, e.Sync())
			synced = n
		}
		if n%37 != 1 {
			continue
		}
		recovered := must(Open(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rnd.IntN(3), RNG: rnd}), "store/db", Options{}))
		kept := strings.Count(contents(t, recovered, everything), "@")
		equal(t, metadata(t, recovered, ""), fmt.Sprintf("n=%d ", kept))
		equal(t, kept >= synced, true)
		check(t, recovered.Close())
	}
}

func TestFailedDiskFailsEveryLaterWrite(t *testing.T) {
	for name, kinds := range map[string][2]errorfs.OpKind{
		"sync":  {errorfs.OpFileSyncData, errorfs.OpFileSync},
		"write": {errorfs.OpFileWrite, errorfs.OpFileWrite},
	} {
		t.Run(name, func(t *testing.T) {
			var broken atomic.Bool
			var fatal atomic.Int32
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && strings.HasSuffix(op.Path, ".log") && (op.Kind == kinds[0] || op.Kind == kinds[1]) {
					return errorfs.ErrInjected
				}
				return nil
			}))
			e := must(Open(fs, "db", Options{Fatal: func(error) { fatal.Add(1) }}))
			broken.Store(true)
			var writers sync.WaitGroup
			for range 4 {
				writers.Go(func() {
					b := e.NewBatch()
					for ok := true; ok; ok = b.Commit() == nil {
						b.SetMeta([]byte("k"), make([]byte, 4000))
					}
				})
			}
			writers.Wait()
			broken.Store(false)
			equal(t, errors.Is(e.Sync(), errorfs.ErrInjected), true)
			equal(t, errors.Is(e.Close(), errorfs.ErrInjected), true)
			equal(t, fatal.Load(), 1)
		})
	}
}

func TestCorruptTableIsNeverServed(t *testing.T) {
	fs := vfs.NewMem()
	e := must(Open(fs, "db", Options{ValuesInTables: inTables}))
	fill(t, e, "a", 1<<15, 1)
	check(t, flush(e))
	lower, upper := storedSpan(everything)
	check(t, e.db.Compact(t.Context(), lower, upper, false))
	fill(t, e, "k", 1000, 1)
	check(t, flush(e))
	damaged := fmt.Sprintf("db/%s.sst", slices.Concat(must(e.db.SSTables(pebble.WithKeyRangeFilter(storedSpan(span("k", "l")))))...)[0].BackingSSTNum)
	check(t, e.Close())
	must(fs.UnsafeGetFileDataBuffer(damaged))[50_000] ^= 1 // past the first block, which any scan loads

	var fatal atomic.Int32
	e = must(Open(fs, "db", Options{Fatal: func(error) { fatal.Add(1) }}))
	defer e.Close()
	var err error
	for i := 0; i < 1000 && err == nil; i++ {
		var item *seampb.Item
		item, err = e.Get(numbered("k", i), 1, Tombstones{})
		equal(t, item == nil, err != nil)
	}
	equal(t, pebble.IsCorruptionError(err), true)
	scanned := must(e.PinForScan(span("k", ""), Tombstones{}))
	defer scanned.Close()
	equal(t, pebble.IsCorruptionError(scanned.Scan(1, func(*seampb.Item) bool { return true })), true)
	v := must(e.Pin(span("k", ""), Tombstones{}))
	defer v.Close()
	_, _, err = v.SplitKey(1, 1<<20)
	equal(t, pebble.IsCorruptionError(err), true)
	_, _, err = v.Export(1 << 20)
	equal(t, pebble.IsCorruptionError(err), true)
	equal(t, fatal.Load(), 1)
}

func TestRecordsExpireByTheirOwnHorizon(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	b, key := e.NewBatch(), []byte("k")
	attempt, named := RecordID{ID: [16]byte{0, 1}}, RecordID{Kind: NamedRecord, ID: [16]byte{0, 1}}
	lookUp := func(id RecordID, after int64) string {
		data, ok, err := b.Record(key, id, after)
		check(t, err)
		if !ok {
			return "none"
		}
		return string(data)
	}
	b.PutRecord(key, attempt, 5, []byte("attempt"))
	b.PutRecord(key, named, 6, []byte("named"))
	equal(t, lookUp(attempt, 4)+" "+lookUp(attempt, 5)+" "+lookUp(named, 5), "attempt none named")
	check(t, b.Commit())

	equal(t, collect(t, e, everything, Tombstones{}, GCOptions{GCThreshold: 4}).GarbageSince, 5)
	left := collect(t, e, everything, Tombstones{}, GCOptions{GCThreshold: 9, RequestThreshold: 5})
	equal(t, left, Tally{RequestsSince: 6, NamedBytes: left.StoredBytes, StoredBytes: left.StoredBytes})
	equal(t, lookUp(attempt, 0)+" "+lookUp(named, 0), "none named")

	// The name is used again between a sweep's step and its collection.
	v := must(e.Pin(everything, Tombstones{}))
	defer v.Close()
	g, _, err := v.FindGarbage(GCOptions{GCThreshold: 9, RequestThreshold: 9})
	check(t, err)
	b.PutRecord(key, named, 10, []byte("again"))
	check(t, b.Commit())
	check(t, e.Collect(g, nil))
	equal(t, g.Len(), 1)
	equal(t, lookUp(named, 9), "again")
}

func TestSplitKey(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "k", 10, 1) // 107 bytes each
	v := must(e.Pin(everything, Tombstones{}.Add(span("", "k000002"), 2)))
	defer v.Close()
	for left, want := range map[int64]string{0: "k000003 107", 214: "k000004 214", 215: "k000005 321", 800: "k000009 749"} {
		key, actual, err := v.SplitKey(2, left)
		check(t, err)
		equal(t, fmt.Sprintf("%s %d", key, actual), want)
	}
	alone := must(e.Pin(span("k000009", ""), Tombstones{}))
	defer alone.Close()
	if key, _, err := alone.SplitKey(2, 1); key != nil || err != nil {
		t.Errorf("a single key is split at %q: %v", key, err)
	}
}

func TestStoredSplitKeyDoesNotReadThroughTheLastKey(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	b := e.NewBatch()
	for i := range uint64(1000) {
		b.PutRecord([]byte("house"), RecordID{Kind: NamedRecord, ID: [16]byte{byte(i >> 16), byte(i >> 8), byte(i)}}, 1, nil)
	}
	b.PutRecord([]byte("a"), RecordID{Kind: NamedRecord}, 1, nil)
	check(t, b.Commit())
	for start, want := range map[string]string{"": "house", "b": ""} {
		v := must(e.Pin(span(start, ""), Tombstones{}))
		equal(t, string(must(v.StoredSplitKey(1<<20))), want)
		if steps := v.Steps(); steps > 2 {
			t.Errorf("from %q it took %d steps", start, steps)
		}
		v.Close()
	}
}

func TestDiskSpaceReturnsOnAnIdleEngine(t *testing.T) {
	t.Parallel()
	const n = 10_000
	sweep := GCOptions{Closed: 9, GCThreshold: 9, MaxKeys: 1000}
	for name, c := range map[string]struct {
		remove   func(t *testing.T, e *Engine)
		leftKeys int64
		slack    int64
	}{
		"overwritten": {func(t *testing.T, e *Engine) { collect(t, e, everything, Tombstones{}, sweep) }, n, 4096},
		"deleted": {func(t *testing.T, e *Engine) {
			collect(t, e, everything, Tombstones{}.Add(everything, 9), sweep)
		}, 0, 6144}, // it leaves small tables of receipts, at over 1,000 bytes each
		"cleared": {func(t *testing.T, e *Engine) {
			b := e.NewBatch()
			check(t, b.Clear(everything))
			check(t, b.Commit())
		}, 0, 4096},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 16 << 20, MemTableBytes: 16 << 20}))
			defer func() { check(t, e.Close()) }()
			for ts := range int64(4) {
				fill(t, e, "k", n, 1+ts)
			}
			check(t, flush(e))
			equal(t, e.Metrics().TableBytes > 4*n*100, true)

			c.remove(t, e)
			check(t, e.Reclaim(t.Context())) // finds the engine busy
			check(t, e.Reclaim(t.Context()))
			e.Tidy()
			e.Tidy()
			if left := e.Metrics().TableBytes; left > c.leftKeys*150+c.slack {
				t.Errorf("%d keys take %d bytes", c.leftKeys, left)
			}
			equal(t, e.Overloaded(), false)
		})
	}
}

// Readers and other writers race with each key's one writer. Whatever is cached
// meanwhile, a read at a committed timestamp finds exactly that version.
func TestConcurrentReadsSeeWhatWasCommitted(t *testing.T) {
	const writers, keysEach, rounds = 3, 40, 150
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 16 << 10, Go: inBackground}))
	defer e.Close()
	var last [writers]atomic.Int64
	var wg sync.WaitGroup
	for w := range writers {
		prefix := fmt.Sprint(w)
		wg.Go(func() {
			defer last[w].Store(rounds)
			b := e.NewBatch()
			for ts := int64(1); ts <= rounds; ts++ {
				for k := range keysEach {
					if old := must(b.Get(numbered(prefix, k), ts, Tombstones{})); old.Count != ts-1 {
						t.Errorf("the write at %d found version %d", ts, old.Count)
					}
					b.Put(numbered(prefix, k), Version{Timestamp: ts, Created: 1, Count: ts, Value: make([]byte, 50)})
				}
				if err := b.Commit(); err != nil {
					t.Error(err)
				}
				last[w].Store(ts)
			}
		})
		wg.Go(func() {
			for last[w].Load() < rounds {
				at := max(last[w].Load()-rand.Int64N(2)*rand.Int64N(20), 0)
				if item := must(e.Get(numbered(prefix, rand.IntN(keysEach)), at, Tombstones{})); item.GetVersion() != at {
					t.Errorf("the read at %d found version %d", at, item.GetVersion())
				}
			}
		})
	}
	wg.Wait()
}

func TestVersionAtOrBeneathTheNewestIsRefused(t *testing.T) {
	e, key := openEngine(t, vfs.NewMem()), []byte("k")
	b := e.NewBatch()
	check(t, b.Put(key, Version{Timestamp: 5, Created: 5, Count: 1, Value: []byte("first")}))
	for _, settle := range []func() error{func() error { return nil }, b.Commit, func() error { return flush(e) }} {
		check(t, settle())
		for _, ts := range []int64{4, 5} {
			must(b.Get(key, ts-1, Tombstones{})) // finds nothing, which says nothing of later versions
			if err := b.Put(key, Version{Timestamp: ts}); !errors.Is(err, ErrOutOfOrder) {
				t.Errorf("a deletion at %d follows a version at 5: %v", ts, err)
			}
		}
		equal(t, string(must(b.Present(key, Tombstones{})).Value), "first")
	}
}
