package staging

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

var everything keys.Span

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func openEngine(t testing.TB, fs vfs.FS) *mvcc.Engine {
	e, err := mvcc.Open(fs, "db", mvcc.Options{MemTableBytes: 64 << 10})
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

func openArea(t testing.TB, fs vfs.FS, budget int64) *Area {
	a, err := Open(fs, "staging", openEngine(t, fs), budget)
	check(t, err)
	return a
}

// export returns n chunks of about 5,000 bytes. Two are enough to need a file.
func export(t testing.TB, n int) (chunks [][]byte) {
	e := openEngine(t, vfs.NewMem())
	b := e.NewBatch()
	for i := range n {
		b.Put(fmt.Append(nil, i), mvcc.Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 5000)})
	}
	check(t, b.Commit())
	v, err := e.Pin(everything, mvcc.Tombstones{})
	check(t, err)
	defer v.Close()
	for range n {
		chunk, _, err := v.Export(1)
		check(t, err)
		chunks = append(chunks, chunk)
	}
	return chunks
}

func receive(a *Area, chunks [][]byte) (*Snapshot, error) {
	s, err := a.Begin(everything, 0)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		if err := s.Add(chunk); err != nil {
			return s, err
		}
	}
	return s, s.Finish()
}

func expectEmpty(t testing.TB, a *Area) {
	t.Helper()
	files, err := a.fs.List(a.dir)
	if _, absent := a.fs.Stat("db/NEW-0.sst"); absent == nil {
		files = append(files, "the engine's table of records")
	}
	if err != nil || len(files) > 0 || a.Bytes() != 0 || a.reserved != 0 {
		t.Fatalf("%d bytes are staged and %d reserved, in %v (%v)", a.Bytes(), a.reserved, files, err)
	}
}

func TestEndingOneSnapshotLeavesAnotherOfTheSameSpan(t *testing.T) {
	a, chunks := openArea(t, vfs.NewMem(), 1<<20), export(t, 3)
	older, err := receive(a, chunks)
	check(t, err)
	newer, err := receive(a, chunks)
	check(t, err)
	if files, err := a.Files(); len(files) > 0 || err != nil || a.Bytes() < 30_000 {
		t.Fatalf("%d bytes are staged, and %v have no owner (%v)", a.Bytes(), files, err)
	}
	meta := []mvcc.MetaWrite{{Key: []byte("k"), Value: []byte("v")}}
	check(t, newer.Install(everything, meta))
	newer.Discard()
	expect(t, newer.Install(everything, meta), errEnded)
	check(t, older.Install(everything, meta))
	expectEmpty(t, a)
}

func TestBudget(t *testing.T) {
	a, chunks := openArea(t, vfs.NewMem(), 12_000), export(t, 4)
	first, err := a.Begin(everything, 6000)
	check(t, err)
	_, err = a.Begin(everything, 6001)
	expect(t, err, ErrFull)
	second, err := a.Begin(everything, 6000)
	check(t, err)
	check(t, first.Add(chunks[0]))
	expect(t, first.Add(chunks[1]), ErrFull)

	second.Discard() // alone, it may be of any size
	for _, chunk := range chunks[1:] {
		check(t, first.Add(chunk))
	}
	_, err = a.Begin(everything, 0)
	expect(t, err, ErrFull)
	first.Discard()
	expectEmpty(t, a)
}

// Values that do not compress fill the budget as far as it lets them. One snapshot then brings many records.
func TestFilesStayWithinTheBudget(t *testing.T) {
	const budget = 1 << 20
	for _, c := range []struct{ keys, valueBytes int }{{2, 5000}, {600, 1}, {30, 10_000}, {10_000, 1}} {
		from, noise := openEngine(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
		random := func(n int) []byte { b := make([]byte, n); _, _ = noise.Read(b); return b }
		b := from.NewBatch()
		for range c.keys {
			check(t, b.Put(random(8), mvcc.Version{Timestamp: 1 + int64(noise.Uint64()>>2), Created: 1, Count: 1, Nonce: noise.Uint64(), Value: random(c.valueBytes)}))
		}
		check(t, b.Commit())
		v, err := from.Pin(everything, mvcc.Tombstones{})
		check(t, err)
		chunk, _, err := v.Export(budget)
		v.Close()
		check(t, err)

		d, peak := disk.New(), int64(0)
		a := openArea(t, errorfs.Wrap(d, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink {
				_, staged := d.Usage("staging")
				peak = max(peak, staged)
			}
			return nil
		})), budget)
		var staged []*Snapshot
		for err == nil {
			var s *Snapshot
			if s, err = receive(a, [][]byte{chunk}); s != nil {
				staged = append(staged, s)
			}
		}
		expect(t, err, ErrFull)
		check(t, staged[0].Install(everything, []mvcc.MetaWrite{{Key: []byte("k"), Value: random(budget / 2)}}))
		if peak > budget || peak < budget/2 {
			t.Errorf("%+v: the files took %d bytes", c, peak)
		}
		for _, s := range staged {
			s.Discard()
		}
		expectEmpty(t, a)
	}
}

func TestEveryExitLeavesNothing(t *testing.T) {
	var failAfter atomic.Int32
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		changes := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSyncData
		if changes && (strings.HasPrefix(op.Path, "staging/") || strings.HasPrefix(op.Path, "db/NEW-")) && failAfter.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	a, chunks := openArea(t, fs, 1<<20), export(t, 4)
	for _, spoiled := range [][][]byte{chunks[:1], chunks[:3], {chunks[0], chunks[1], chunks[2][1:]}} {
		s, err := receive(a, spoiled)
		expect(t, err, mvcc.ErrCorrupt)
		s.Discard()
		expectEmpty(t, a)
	}
	for n := int32(1); ; n++ {
		failAfter.Store(n)
		s, err := receive(a, chunks)
		if err == nil {
			err = s.Install(everything, []mvcc.MetaWrite{{Key: []byte("k")}})
		}
		s.Discard()
		expectEmpty(t, a)
		if failAfter.Load() > 0 {
			check(t, err)
			return
		}
		expect(t, err, errorfs.ErrInjected)
	}
}

func TestOpenDeletesWhatACrashLeft(t *testing.T) {
	fs := vfs.NewMem()
	crashed := openArea(t, fs, 1<<20)
	_, err := receive(crashed, export(t, 3))
	check(t, err)
	crashed.owned = nil
	if files, err := crashed.Files(); len(files) != 1 || err != nil {
		t.Fatalf("the files without an owner are %v (%v)", files, err)
	}
	a, err := Open(fs, "staging", crashed.engine, 1<<20)
	check(t, err)
	expectEmpty(t, a)
}

func TestConcurrentOwners(t *testing.T) {
	a, chunks := openArea(t, vfs.NewMem(), 40_000), export(t, 3)
	var owners sync.WaitGroup
	for range 6 {
		owners.Go(func() {
			for range 30 {
				s, err := receive(a, chunks)
				files, _ := a.Files()
				if err != nil && !errors.Is(err, ErrFull) || a.Bytes() > a.budget || len(files) > 0 {
					t.Errorf("%v, with %d bytes staged and no owner for %v", err, a.Bytes(), files)
				}
				if s != nil {
					s.Discard()
				}
			}
		})
	}
	owners.Wait()
	expectEmpty(t, a)
}

// Otherwise the file would stay, outside the budget, for as long as the process ran.
func TestFileThatCannotBeRemovedFailsTheEngine(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll && strings.HasPrefix(op.Path, "staging/") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	e, err := mvcc.Open(fs, "db", mvcc.Options{MemTableBytes: 64 << 10})
	check(t, err)
	a, err := Open(fs, "staging", e, 1<<20)
	check(t, err)
	s, err := receive(a, export(t, 3))
	check(t, err)
	s.Discard()
	expect(t, e.Close(), errorfs.ErrInjected)
}

func TestValueFilesOfASnapshotHaveAnOwnerUntilItEnds(t *testing.T) {
	fs := vfs.NewMem()
	a := openArea(t, fs, 1<<20)
	s, err := receive(a, export(t, 100))
	check(t, err)
	names, _ := fs.List("staging")
	if files, err := a.Files(); len(files) > 0 || err != nil || !strings.Contains(fmt.Sprint(names), "VALUES-") {
		t.Errorf("of %v, %v have no owner (%v)", names, files, err)
	}
	s.Discard()
	left, err := fs.Create("staging/VALUES-000009-1.sst", vfs.WriteCategoryUnspecified)
	check(t, errors.Join(err, left.Close()))
	if files, err := a.Files(); len(files) != 1 || err != nil {
		t.Errorf("%v have no owner (%v)", files, err)
	}
}
