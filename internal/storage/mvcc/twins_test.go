package mvcc

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// sameNames has two copies name their tables alike, as those of earlier releases did.
const sameNames = 1

// largeValues returns a disk whose tables hold a value each, of these keys. If cut, each
// also held a second key, until an install took that away.
func largeValues(t *testing.T, keys string, cut bool) *vfs.MemFS {
	return addLargeValues(t, vfs.NewCrashableMem(), keys, cut)
}

func addLargeValues(t *testing.T, disk *vfs.MemFS, keys string, cut bool) *vfs.MemFS {
	value := make([]byte, 300<<10)
	e := must(Open(disk, "db", Options{Seed: sameNames, ValuesInTables: inTables}))
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i, key := range []byte(keys) {
		b := e.NewBatch()
		b.Put([]byte{key}, Version{Timestamp: int64(1 + i), Created: 1, Count: 1, Value: value})
		if cut {
			b.Put([]byte{key - 1}, Version{Timestamp: 1, Created: 1, Count: 1})
		}
		check(t, errors.Join(b.Commit(), flush(e)))
	}
	check(t, e.db.Compact(t.Context(), nil, []byte{0xff}, false))
	for _, table := range slices.Concat(must(e.db.SSTables())...) {
		if start := table.Smallest.UserKey; cut && start[0] == dataPrefix {
			start = start[:comparer.Split(start)]
			check(t, e.db.Excise(t.Context(), pebble.KeyRange{Start: start, End: comparer.ImmediateSuccessor(nil, start)}))
		}
	}
	check(t, errors.Join(e.Sync(), e.Close()))
	return disk
}

// Pebble's goroutine for statistics races with Open to the table.
func TestUnreadableTableIsDamagedWhoeverFindsIt(t *testing.T) {
	t.Parallel()
	damaged := largeValues(t, "abcde", false)
	for _, name := range tables(damaged) {
		rewrite(t, damaged, "db/"+name, func(b []byte) []byte { b[len(b)-1]++; return b })
	}
	asItIs := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
	for i := range 500 {
		if _, err := Open(damaged.CrashClone(asItIs), "db", Options{}); !errors.Is(err, ErrDamaged) {
			t.Fatalf("try %d: %v", i, err)
		}
	}
}

func TestTableOfAnotherStoreIsFound(t *testing.T) {
	swapLargestTable(t, largeValues(t, "a", false), largeValues(t, "b", false), Options{})
}

func TestTableOfACopyOfTheStoreIsFound(t *testing.T) {
	own := vfs.NewCrashableMem()
	check(t, must(Open(own, "db", Options{})).Close())
	other := own.CrashClone(vfs.CrashCloneCfg{})
	swapLargestTable(t, addLargeValues(t, own, "a", false), addLargeValues(t, other, "b", false), Options{})
}

func swapLargestTable(t *testing.T, own, other *vfs.MemFS, opts Options) {
	largest := func(disk *vfs.MemFS) (name string, data []byte) {
		for _, table := range tables(disk) {
			if all := must(io.ReadAll(must(disk.Open("db/" + table)))); len(all) > len(data) {
				name, data = table, all
			}
		}
		return name, data
	}
	name, was := largest(own)
	_, data := largest(other)
	if len(data) != len(was) {
		t.Fatalf("the tables have %d and %d bytes", len(was), len(data))
	}
	rewrite(t, own, "db/"+name, func([]byte) []byte { return data })
	if e, err := Open(own, "db", opts); err == nil {
		t.Errorf("it opened, and has %.40v", fmt.Sprint(scan(t, must(e.Pin(everything, Tombstones{})), never)))
	} else if !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestTableInAnothersPlaceIsFound(t *testing.T) {
	for keys, cut := range map[string]bool{"abcde": false, "aaaaa": false, "bdfhj": true} {
		whole, twins := largeValues(t, keys, cut), 0
		check(t, must(Open(whole.CrashClone(vfs.CrashCloneCfg{}), "db", Options{})).Close())
		for _, from := range tables(whole) {
			data := must(io.ReadAll(must(whole.Open("db/" + from))))
			for _, to := range tables(whole) {
				if from == to || int64(len(data)) != must(whole.Stat("db/"+to)).Size() {
					continue
				}
				twins++
				disk := whole.CrashClone(vfs.CrashCloneCfg{})
				rewrite(t, disk, "db/"+to, func([]byte) []byte { return slices.Clone(data) }) // a write may change its buffer
				e, err := Open(disk, "db", Options{})
				if err == nil {
					t.Errorf("%s: it opened with %s in place of %s, and has %d keys", keys, from, to, len(scan(t, must(e.Pin(everything, Tombstones{})), never)))
				} else if !errors.Is(err, ErrDamaged) {
					t.Errorf("%s: %v", keys, err)
				}
			}
		}
		if twins == 0 {
			t.Errorf("%s: no two tables have one size", keys)
		}
	}
}

// addBlocks gives each key a block of its own, a few to a table. It returns the first table, which holds nothing else.
func addBlocks(t *testing.T, disk *vfs.MemFS, keys string) (path string) {
	value := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	e := must(Open(disk, "db", Options{MemTableBytes: 1 << 20, Seed: sameNames, ValuesInTables: inTables}))
	b := e.NewBatch()
	for _, key := range []byte(keys) {
		b.Put([]byte{key}, Version{Timestamp: 1, Created: 1, Count: 1, Value: value})
	}
	check(t, errors.Join(b.Commit(), flush(e), e.db.Compact(t.Context(), nil, []byte{0xff}, false)))
	path = e.pathOf(slices.MinFunc(slices.Concat(must(e.db.SSTables())...), func(a, b pebble.SSTableInfo) int {
		return comparer.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	}))
	check(t, errors.Join(e.Sync(), e.Close()))
	return path
}

// sealedEnd is how far from the end of a small table's file Pebble's own footer and properties lie.
const sealedEnd = 4096 + 500

func TestEngineOpensWithABadPageAtEitherEndOfATable(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	path := addBlocks(t, sound, "abcdefgh")
	size := int(must(sound.Stat(path)).Size())
	for place, at := range map[string]int{"the first block": 100, "the footer": size - sealedEnd, "the seal": size - 1} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 1; return b })
		var told atomic.Bool
		e, err := Open(disk, "db", Options{Damaged: func(error) { told.Store(true) }, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatalf("%s: %v", place, err)
		}
		equal(t, told.Load(), true)
		if _, err := e.Get([]byte("a"), never, Tombstones{}); !pebble.IsCorruptionError(err) {
			t.Errorf("%s: a read of what was lost gave %v", place, err)
		}
		equal(t, must(e.Get([]byte("h"), never, Tombstones{})) != nil, true)
		check(t, e.Close())
	}
}

func TestTableOfACopyIsFoundThoughItsFirstBlockIsBad(t *testing.T) {
	t.Parallel()
	own := vfs.NewCrashableMem()
	check(t, must(Open(own, "db", Options{})).Close())
	other := own.CrashClone(vfs.CrashCloneCfg{})
	path := addBlocks(t, own, "abcdefgh")
	twin := must(io.ReadAll(must(other.Open(addBlocks(t, other, "ijklmnop")))))
	equal(t, int64(len(twin)), must(own.Stat(path)).Size())
	twin[100] ^= 1
	rewrite(t, own, path, func([]byte) []byte { return twin })
	if _, err := Open(own, "db", Options{Damaged: func(error) {}}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestTableOfACopyIsFoundThoughItBeginsAlike(t *testing.T) {
	own, other := copiesThatBeginAlike(t, Options{})
	swapLargestTable(t, own, other, Options{})
}

func TestTableThatAnEarlierReleaseWroteInACopyIsFound(t *testing.T) {
	own, other := copiesThatBeginAlike(t, Options{earlierNames: true})
	for range 2 {
		e := must(Open(own, "db", Options{Vouched: 1}))
		check(t, errors.Join(e.Sync(), e.Close()))
	}
	swapLargestTable(t, own, other, Options{Vouched: 1})
	if e, err := OpenRemains(own, "db", Options{}); err == nil {
		if v, err := e.Get([]byte("b"), never, Tombstones{}); err == nil {
			t.Errorf("its remains have %v", v)
		}
		check(t, e.CloseRemains())
	}
}

// An earlier release that a node was taken back to goes on with the long names, alike in each copy.
func TestTableThatACopyWroteAfterARollbackIsFound(t *testing.T) {
	own, other := copiesThatBeginAlike(t, Options{Seed: sameNames})
	e := must(Open(own, "db", Options{Vouched: 1, AfterEarlier: true}))
	check(t, errors.Join(e.Sync(), e.Close()))
	swapLargestTable(t, own, other, Options{Vouched: 1})
}

func TestTableThatIsSwappedUnderARunningEngineDoesNotOpen(t *testing.T) {
	own, other := copiesThatBeginAlike(t, Options{earlierNames: true})
	e := must(Open(own, "db", Options{Vouched: 1}))
	defer e.Close()
	path := e.pathOf(slices.MaxFunc(slices.Concat(must(e.db.SSTables())...), func(a, b pebble.SSTableInfo) int { return int(a.Size) - int(b.Size) }))
	check(t, vfs.CopyAcrossFS(other, path, own, "swapped"))
	check(t, own.Rename("swapped", path))
	if _, err := e.fs.Open(path); !pebble.IsCorruptionError(err) {
		t.Errorf("opening it gave %v", err)
	}
}

func copiesThatBeginAlike(t *testing.T, opts Options) (own, other *vfs.MemFS) {
	noise := make([]byte, 2<<10)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	first := vfs.NewCrashableMem()
	check(t, must(Open(first, "db", opts)).Close())
	// Both are copies, so that opening uses up as many names in each.
	own, other = first.CrashClone(vfs.CrashCloneCfg{}), first.CrashClone(vfs.CrashCloneCfg{})
	for disk, balance := range map[*vfs.MemFS]string{own: "100", other: "999"} {
		opts.ValuesInTables = inTables
		e := must(Open(disk, "db", opts))
		b := e.NewBatch()
		check(t, b.Put([]byte("a"), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise}))
		check(t, b.Put([]byte("b"), Version{Timestamp: 1, Created: 1, Count: 1, Value: []byte(balance)}))
		check(t, errors.Join(b.Commit(), flush(e), e.Sync(), e.Close()))
	}
	return own, other
}
