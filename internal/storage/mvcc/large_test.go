package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pointread"
)

// blocksFor returns how many blocks a lookup reads on average. None may be left to Pebble.
func blocksFor(t *testing.T, e *Engine, n int, lookUp func(i int)) float64 {
	t.Helper()
	before := e.Metrics()
	for i := range n {
		lookUp(i)
	}
	after := e.Metrics()
	equal(t, after.Lookups, before.Lookups)
	return float64(after.BlockReads-before.BlockReads) / float64(n)
}

// starve leaves the filters and indexes the quarter of a node's memory that is their most, as
// if the data were 50 times that memory. That is four or five bits for a key. The seals come on top.
func starve(t *testing.T, e *Engine) {
	budget := e.Metrics().TableBytes/50/4 + e.Metrics().TableBytes/1024
	e.tables.Close()
	e.tables = pointread.NewTables(pointread.TablesConfig{FS: e.disk, Dir: e.dir, EngineID: e.key, Options: e.tuning, TimestampOf: timestampOf, SummaryBytes: budget, EachAtOnce: eachAtOnce})
	e.Tidy()
	e.Tidy()
	equal(t, e.Metrics().SummaryBytes <= budget, true)
}

func TestFiltersAreWidestWhereTheyAreAsked(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 2 << 10, MemTableBytes: 8 << 20}))
	defer e.Close()
	fill(t, e, "k", 200_000, 1)
	uncached{t, e}.settle()
	lower, upper := storedSpan(everything)
	check(t, e.db.Compact(t.Context(), lower, upper, false))
	starve(t, e)
	insert := func(i int) { must(e.Get(fmt.Append(numbered("k", i%10_000), "/", i), never, Tombstones{})) }
	before := blocksFor(t, e, 50_000, insert)
	e.tables.Reshaped()
	e.Tidy()
	if after := blocksFor(t, e, 50_000, insert); after > before/8 {
		t.Errorf("a new key in the busy span cost %.4f blocks, and now costs %.4f", before, after)
	}
}

// These levels are too alike in size to share them well.
func TestLookupsStayCheapWithFarMoreDataThanMemory(t *testing.T) {
	t.Parallel()
	const accounts = 60_000
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 2 << 10, MemTableBytes: 8 << 20}))
	defer e.Close()
	b, rnd, value := e.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for round, every := range []int{1, 8, 16, 32} {
		ts := int64(round+1) << 40
		for i := 0; i < accounts; i += every {
			_, _ = rnd.Read(value)
			b.Put(numbered("k", i), Version{Timestamp: ts, Created: ts, Count: 1, Value: value})
			if round > 0 {
				b.PutRecord(numbered("k", i), RecordID{NamedRecord, [16]byte{byte(round)}}, ts, []byte("done"))
			}
			check(t, b.Commit())
		}
		if (uncached{t, e}).settle(); round == 0 {
			lower, upper := storedSpan(everything)
			check(t, e.db.Compact(t.Context(), lower, upper, false))
		}
	}
	starve(t, e)

	for name, c := range map[string]struct {
		most   float64
		lookUp func(i int)
	}{
		"a new key": {0.35, func(i int) {
			equal(t, must(e.Get(append(numbered("k", 32*i), "/j"...), never, Tombstones{})) == nil, true)
		}},
		"a new request ID": {0.35, func(i int) {
			_, found, err := b.Record(numbered("k", 32*i), RecordID{NamedRecord, [16]byte{9}}, 0)
			equal(t, found || err != nil, false)
		}},
		"a repeated request ID": {1.25, func(i int) {
			data, _, _ := b.Record(numbered("k", 32*i), RecordID{NamedRecord, [16]byte{2}}, 0)
			equal(t, string(data), "done")
		}},
		"an account in one table": {1.25, func(i int) {
			equal(t, must(e.Get(numbered("k", 32*i+1), never, Tombstones{})).GetModified(), 1<<40)
		}},
		"an account in four": {1.25, func(i int) {
			equal(t, must(e.Get(numbered("k", 32*i), never, Tombstones{})).GetModified(), 4<<40)
		}},
	} {
		if blocks := blocksFor(t, e, accounts/32, c.lookUp); blocks > c.most {
			t.Errorf("%s costs %.3f blocks, want at most %v", name, blocks, c.most)
		}
	}
}

func TestDamagedFilterFailsTheEngine(t *testing.T) {
	fs := vfs.NewMem()
	e := must(Open(fs, "db", Options{}))
	defer e.Close()
	fill(t, e, "k", 1000, 1)
	check(t, flush(e))
	path := e.pathOf(must(e.db.SSTables())[0][0])
	r := must(sstable.NewReader(t.Context(), must(sstable.NewSimpleReadable(must(e.fs.Open(path)))), e.tuning.MakeReaderOptions()))
	defer r.Close()
	// Through the file, since Pebble may be reading the table for its statistics.
	file, at := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), must(r.Layout()).Filter[0].Offset
	must(file.WriteAt([]byte{must(fs.UnsafeGetFileDataBuffer(path))[at] ^ 1}, int64(at)))
	check(t, file.Close())
	e.Tidy()
	equal(t, pebble.IsCorruptionError(e.Sync()), true)
}

// A compaction may cut between two versions of a key, and move only the newer one down.
func TestDirectReaderFindsANewerVersionInALowerLevel(t *testing.T) {
	u := openUncached(t)
	for _, ts := range []int64{9, 5} {
		b := u.NewBatch()
		for i := range 10 {
			b.Damage(numbered("k", i), Version{Timestamp: ts, Created: ts, Count: 1, Value: make([]byte, 100)})
		}
		check(t, b.Commit())
		u.settle()
	}
	equal(t, u.read(5, never)+","+u.read(5, 8), "9,5")
}

func TestDirectReaderStepsOverCollectedVersions(t *testing.T) {
	u := openUncached(t)
	fill(t, u.Engine, "k", 3000, 2)
	u.settle()
	collect(t, u.Engine, span("k000005", "k000006"), Tombstones{}.Add(everything, 9), GCOptions{Closed: 9, GCThreshold: 9})
	u.settle()
	equal(t, u.read(5, never)+","+u.read(6, never), "0,2")
}

// Each change is made while the listed tables still have the key, and then reaches tables
// that are listed, or not yet.
func TestDirectScanShowsNothingThatIsGone(t *testing.T) {
	gone := span("k000005", "k000006")
	clear := func(u uncached, from, to string) {
		b := u.NewBatch()
		check(u, b.Clear(span(from, to)))
		check(u, b.Commit())
	}
	for name, c := range map[string]struct {
		change func(u uncached)
		left   int
	}{
		"deleted and swept": {func(u uncached) {
			b := u.NewBatch()
			b.Put(gone.Start, Version{Timestamp: 5})
			check(u, b.Commit())
			collect(u, u.Engine, gone, Tombstones{}, GCOptions{Closed: 9, GCThreshold: 9})
		}, 2999},
		"swept under a span delete": {func(u uncached) {
			collect(u, u.Engine, gone, Tombstones{}.Add(gone, 9), GCOptions{Closed: 9, GCThreshold: 9})
		}, 2999},
		"cleared":          {func(u uncached) { clear(u, "k000005", "k000006") }, 2999},
		"cleared by range": {func(u uncached) { clear(u, "k000500", "k002600") }, 900},
	} {
		t.Run(name, func(t *testing.T) {
			u := openUncached(t)
			fill(t, u.Engine, "k", 3000, 2)
			u.settle()
			before := must(u.PinForScan(span("k", "l"), Tombstones{}))
			defer before.Close()
			c.change(u)
			for _, step := range []func(){u.Tidy, func() { check(t, flush(u.Engine)) }, u.settle, u.Tidy} {
				step()
				v := must(u.PinForScan(span("k", "l"), Tombstones{}))
				equal(t, len(scan(t, v, never)), c.left)
				v.Close()
			}
			equal(t, len(scan(t, before, never)), 3000)
			equal(t, before.merge.Steps() > 2000, true)
		})
	}
}

func TestDirectScanDoesNotOvertakeADeletion(t *testing.T) {
	u := openUncached(t)
	fill(t, u.Engine, "k", 1, 2)
	u.settle()
	defer u.tables.Deleting()()
	check(t, u.db.Delete(appendVersionKey(nil, numbered("k", 0), 2), nil))
	equal(t, contents(t, u.Engine, span("k", "l")), "[]")
}

// Many small tables, versions that fill blocks, installs that leave parts of tables, and a
// listing that is sometimes stale.
func TestDirectScanAgreesWithPebble(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		e, rnd := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 256 << 10})), rand.New(rand.NewPCG(seed, 0))
		someSpan := func() (s [2][]byte) {
			first := rnd.IntN(5000)
			return [2][]byte{numbered("k", first), numbered("k", first+rnd.IntN(1<<rnd.IntN(13)))}
		}
		b, direct := e.NewBatch(), 0
		for ts := int64(1); ts < 30_000; ts++ {
			v := Version{Timestamp: ts}
			if rnd.IntN(8) > 0 {
				v.Created, v.Count, v.Value = ts, 1, fmt.Appendf(nil, "%x", rnd.Perm(rnd.IntN(40)))
			}
			if b.Put(numbered("k", rnd.IntN(1+rnd.IntN(5000))/(1+rnd.IntN(2)*500)), v); ts%200 != 0 {
				continue
			}
			check(t, b.Commit())
			bounds := someSpan()
			switch s := span(string(bounds[0]), string(bounds[1])); rnd.IntN(12) {
			case 0:
				collect(t, e, s, Tombstones{}, GCOptions{Closed: ts, GCThreshold: ts - 1000})
			case 1:
				from := must(e.Pin(s, Tombstones{}))
				check(t, e.Install(receive(t, e, from, s, 4096), s, nil))
				from.Close()
			case 2, 3, 4, 5:
				e.Tidy()
			}
			bounds = someSpan()
			s, at := span(string(bounds[0]), string(bounds[1])), ts-rnd.Int64N(min(ts, 1000))
			got, want := must(e.PinForScan(s, Tombstones{})), must(e.Pin(s, Tombstones{}))
			equal(t, fmt.Sprint(scan(t, got, at)), fmt.Sprint(scan(t, want, at)))
			direct += got.merge.Steps()
			got.Close()
			want.Close()
		}
		equal(t, direct > 0, true)
		check(t, e.Close())
	}
}
