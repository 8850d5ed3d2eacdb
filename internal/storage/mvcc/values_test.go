package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/valuefile"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

func valueFiles(disk vfs.FS) []string {
	names := slices.DeleteFunc(must(disk.List("db")), func(name string) bool { _, ok := valuefile.ParseName(name); return !ok })
	slices.Sort(names)
	return names
}

// noise returns bytes that do not compress, and depend on a key's number and a timestamp.
func noise(i int, ts int64, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(ts)}).Read(value)
	return value
}

// putNoise writes every so many of n keys, and flushes them.
func putNoise(t testing.TB, e *Engine, n, every int, ts int64, size int) {
	b := e.NewBatch()
	for i := 0; i < n; i += every {
		check(t, b.Put(numbered("k", i), Version{Timestamp: ts, Created: ts, Count: 1, Value: noise(i, ts, size)}))
	}
	check(t, errors.Join(b.Commit(), e.flush()))
}

// halfDead leaves n keys in files of which every other value has been replaced and collected.
func halfDead(t testing.TB, e *Engine, n int) {
	putNoise(t, e, n, 1, 1, 1000)
	putNoise(t, e, n, 2, 2, 1000)
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
}

func TestValuesOfEverySizeComeBackFromTheirFiles(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	var values [][]byte
	for size := 1; size < 2<<20; size += 1 + size/2 {
		values = append(values, noise(size, 1, size), bytes.Repeat([]byte("ledger "), size)[:size])
	}
	b := e.NewBatch()
	for i, value := range values {
		check(t, errors.Join(b.Put(numbered("k", i), Version{Timestamp: 1 << 40, Created: 1, Count: int64(1 + i), Value: value}), b.Commit()))
	}
	check(t, e.flush())
	e.cache.Void(everything)
	var live, i int64
	for i, value := range values {
		item := must(e.Get(numbered("k", i), never, Tombstones{}))
		equal(t, bytes.Equal(item.Value, value) && item.Version == int64(1+i) && item.Created == 1, true)
		live += LiveSize(numbered("k", i), value)
	}
	v := must(e.PinForScan(everything, Tombstones{}))
	defer v.Close()
	check(t, v.Scan(never, func(item *seampb.Item) bool { equal(t, bytes.Equal(item.Value, values[i]), true); i++; return true }))
	equal(t, int(i), len(values))
	tally := collect(t, e, everything, Tombstones{}, GCOptions{Closed: 1 << 40})
	equal(t, tally.LiveBytes, live)
	exported := must(e.Pin(everything, Tombstones{}))
	defer exported.Close()
	equal(t, tally.StoredBytes, ChunkPayload(exportAll(t, exported, 1<<30)[0]))
	if m := e.Metrics(); m.ValueBytes < live*2/5 || m.ValueBytes > live*3/5 {
		t.Errorf("of %d bytes, of which half compress well, the value files have %d", live, m.ValueBytes)
	}
}

func TestValuesStayInTablesWhereThatIsRightOrSmaller(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20, ValuesInTables: inTables}))
	halfDead(t, e, 100)
	check(t, errors.Join(e.Reclaim(t.Context()), e.Sync()))
	it := must(e.db.NewIter(nil))
	for ok := it.First(); ok; ok = it.Next() {
		if key := it.Key(); key[0] == valuesPrefix || key[0] == receiptPrefix && key[1] == kindDeadValues {
			t.Errorf("an earlier release would find %q", key)
		}
	}
	check(t, errors.Join(it.Close(), e.Close()))
	equal(t, len(valueFiles(disk)), 0)

	e = must(Open(disk, "db", Options{MemTableBytes: 8 << 20}))
	defer e.Close()
	b := e.NewBatch()
	for i := range 5000 {
		value := fmt.Appendf(nil, `{"account": %d, "currency": "EUR", "status": "settled", "memo": "a monthly payment of rent"}`, i)
		check(t, b.Put(numbered("j", i), Version{Timestamp: 1, Created: 1, Count: 1, Value: value}))
	}
	check(t, errors.Join(b.Commit(), e.flush()))
	if m := e.Metrics(); m.ValueBytes > 2*sampleBytes {
		t.Errorf("%d bytes of small values were kept from being compressed", m.ValueBytes)
	}
}

func TestGatheringFreesDeadValuesAndChangesNothing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openEngine(t, disk)
	halfDead(t, e, 2000)
	putNoise(t, e, 2000, 3, 3, 1000) // so that pieces end within files
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 3, GCThreshold: 3})
	before, want := e.Metrics().ValueBytes, must(digestOf(e))
	for range 2 { // the first call finds the store busy, and moves one piece
		check(t, e.Reclaim(t.Context()))
		equal(t, must(digestOf(e)), want)
	}
	if after := e.Metrics().ValueBytes; after > before*7/10 || len(valueFiles(disk)) != len(e.values.InUse()) {
		t.Errorf("the values went from %d bytes to %d, in %v", before, after, valueFiles(disk))
	}
	check(t, e.Gather(t.Context()))
	written := e.Metrics().WrittenBytes
	check(t, e.Gather(t.Context()))
	equal(t, e.Metrics().WrittenBytes-written < before/100, true)
}

// Each file spans all the keys, and together they have more than a piece takes.
func TestFileOutlastsEveryPieceButItsLast(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	for i, every := range []int{5, 7, 11, 13} {
		putNoise(t, e, 2000, every, int64(1+i), 1000)
	}
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 9, GCThreshold: 9})
	before, want := e.Metrics().ValueBytes, must(digestOf(e))
	check(t, e.Gather(t.Context()))
	equal(t, must(digestOf(e)), want)
	equal(t, e.Metrics().ValueBytes < before*9/10, true)
}

func TestBusyStoreFreesWhatItsOwnerDeleted(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	putNoise(t, e, 5000, 1, 1, 1000)
	before := e.Metrics().ValueBytes
	collect(t, e, everything, Tombstones{}.Add(span("k000000", "k001000"), 2), GCOptions{Closed: 2, GCThreshold: 2})
	check(t, e.Reclaim(t.Context())) // the first call finds that much was written
	equal(t, e.Metrics().ValueBytes < before*85/100, true)
}

// The deletions are only in packs at the restart.
func TestDeadValuesAreFreedAfterARestart(t *testing.T) {
	t.Parallel()
	disk, options := vfs.NewMem(), Options{MemTableBytes: 8 << 20}
	e := must(Open(disk, "db", options))
	halfDead(t, e, 1000)
	before := e.Metrics().ValueBytes
	check(t, e.Close())
	e = must(Open(disk, "db", options))
	defer e.Close()
	check(t, e.Reclaim(t.Context()))
	equal(t, e.Metrics().ValueBytes < before*7/10, true)
}

func TestInstallFreesTheValuesThatItReplaces(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	putNoise(t, e, 5000, 1, 1, 520)
	before := e.Metrics().ValueBytes
	installWithMeta(t, e, sender(t, sizes["large"]), "n")
	check(t, e.Reclaim(t.Context()))
	equal(t, e.Metrics().ValueBytes < before/4, true)
}

func receiveIn(t *testing.T, e *Engine, from *View, dir string) *Import {
	check(t, e.disk.MkdirAll(dir, 0o700))
	i := e.NewImport(everything, dir+"/import")
	for _, chunk := range exportAll(t, from, 1<<20) {
		check(t, i.Add(chunk))
	}
	check(t, i.Finish())
	return i
}

func TestImportKeepsItsValuesApartWithinItsRoom(t *testing.T) {
	t.Parallel()
	for _, size := range []int{164, apartInRunsFrom, 5000} {
		source, disk := openEngine(t, vfs.NewMem()), vfs.NewMem()
		e := openEngine(t, disk)
		putNoise(t, source, 2<<20/size, 1, 1, size)
		payload := collect(t, source, everything, Tombstones{}, GCOptions{}).StoredBytes
		for _, installed := range []bool{false, true} {
			v := must(source.Pin(everything, Tombstones{}))
			i, staged := receiveIn(t, e, v, "staging"), int64(0)
			v.Close()
			for _, name := range must(disk.List("staging")) {
				staged += must(disk.Stat("staging/" + name)).Size()
			}
			if staged > e.ImportBytes(payload) {
				t.Errorf("%d bytes are staged, of %d that may be", staged, e.ImportBytes(payload))
			}
			if installed {
				check(t, e.Install(i, everything, nil))
			}
			i.Discard()
			equal(t, len(must(disk.List("staging"))), 0)
			equal(t, e.Metrics().ValueBytes > payload/2, installed && size >= apartInRunsFrom)
		}
		equal(t, must(digestOf(e)), must(digestOf(source)))
	}
}

func TestSmallValueFilesAreJoined(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openEngine(t, disk)
	for i := range manyFiles {
		fill(t, e, fmt.Sprint(i, "k"), 3, 1)
		check(t, e.flush())
	}
	want := must(digestOf(e))
	reclaimUntil(t, e, "the files to be joined", func() bool { return len(valueFiles(disk)) < fewSmall })
	equal(t, must(digestOf(e)), want)
}

func TestThinValueFilesAreJoined(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	const flushes, n = 20, 4 * thinShare
	thin := func(f *usage) bool { return f.live*thinShare < f.stretches*e.gathering.stretchBytes() }
	putNoise(t, e, 30*n, 1, 1, 1000)
	for ts := range int64(flushes) {
		putNoise(t, e, 30*n, 30, 2+ts, 70)
	}
	equal(t, slices.ContainsFunc(must(e.gathering.tally(t.Context())), thin), true)
	want := must(digestOf(e))
	check(t, e.gathering.choose(t.Context(), usualUrge))
	reclaimUntil(t, e, "the files to be joined", func() bool { return len(e.gathering.chosen) == 0 })
	equal(t, slices.ContainsFunc(must(e.gathering.tally(t.Context())), thin), false)
	equal(t, must(digestOf(e)), want)
}

// duringCopy returns a disk that calls fn once, when gathering has begun to copy and holds no lock.
func duringCopy(armed *atomic.Bool, fn func()) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "VALUES-") && armed.Swap(false) {
			fn()
		}
		return nil
	}))
}

func TestGatheringBringsNothingBack(t *testing.T) {
	t.Parallel()
	const n = 400
	clear := func(t *testing.T, e *Engine) {
		b := e.NewBatch()
		check(t, errors.Join(b.Clear(span("k000100", "k000300")), b.Commit()))
	}
	for name, change := range map[string]func(*testing.T, *Engine){
		"a clearing in a buffer": clear,
		"a flushed clearing":     func(t *testing.T, e *Engine) { clear(t, e); check(t, e.flush()) },
		"a sweep": func(t *testing.T, e *Engine) {
			collect(t, e, everything, Tombstones{}.Add(span("k000100", "k000300"), 5), GCOptions{Closed: 5, GCThreshold: 5})
			check(t, e.flush())
		},
		"an install of other values": func(t *testing.T, e *Engine) {
			other := openEngine(t, vfs.NewMem())
			putNoise(t, other, n, 3, 1, 2000)
			v := must(other.Pin(everything, Tombstones{}))
			defer v.Close()
			check(t, e.Install(receive(t, e, v, everything, 1<<20), everything, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var armed atomic.Bool
			var e *Engine
			var want string
			e = openEngine(t, duringCopy(&armed, func() {
				change(t, e)
				want = must(digestOf(e))
			}))
			halfDead(t, e, n)
			check(t, e.flush())
			armed.Store(true)
			check(t, e.Gather(t.Context()))
			equal(t, must(digestOf(e)), want)
			check(t, errors.Join(e.Gather(t.Context()), e.db.Compact(t.Context(), nil, []byte{0xff}, false)))
			equal(t, must(digestOf(e)), want)
		})
	}
}

func TestViewKeepsTheValueFilesOfItsTime(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openEngine(t, disk)
	halfDead(t, e, 400)
	old, want := valueFiles(disk), contents(t, e, everything)
	v := must(e.PinForScan(everything, Tombstones{}))
	for range 2 {
		b := e.NewBatch()
		check(t, errors.Join(b.Clear(everything), b.Commit(), e.Gather(t.Context())))
		halfDead(t, e, 400)
	}
	b := e.NewBatch()
	check(t, errors.Join(b.Clear(everything), b.Commit(), e.Gather(t.Context())))
	e.Tidy()
	equal(t, fmt.Sprint(valueFiles(disk)), fmt.Sprint(old))
	equal(t, fmt.Sprint(scan(t, v, never)), want)
	v.Close()
	e.Tidy()
	equal(t, len(valueFiles(disk)), 0)
}

// A view of changes skips the table that has only the deletions, and so finds pointers to a file that is gone.
func TestChangesNeedNoValueFromBeforeTheirPeriod(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	b := e.NewBatch()
	check(t, errors.Join(b.Put(numbered("k", 0), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise(0, 1, 1000)}), b.Commit()))
	check(t, errors.Join(b.Put(numbered("k", 0), Version{Timestamp: 2, Created: 1, Count: 2}), b.Commit()))
	check(t, errors.Join(b.Put(numbered("k", 1), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise(1, 1, 1000)}), b.Commit()))
	check(t, errors.Join(b.Put(numbered("k", 2), Version{Timestamp: 9, Created: 9, Count: 1}), b.Commit(), e.flush()))
	collect(t, e, everything, Tombstones{}.Add(span("k000001", "k000002"), 3), GCOptions{Closed: 4, GCThreshold: 4})
	check(t, e.Gather(t.Context()))
	v := must(e.PinChanges(everything, Tombstones{}, Period{5, 9}, NoRecords))
	defer v.Close()
	var seen timestamps
	_, _, err := v.Changes(Period{5, 9}, nil, NoRecords, &seen)
	check(t, err)
	equal(t, fmt.Sprint(seen), "[9]")
}

type timestamps []int64

func (s *timestamps) Version(_ []byte, v Version) { *s = append(*s, v.Timestamp) }
func (*timestamps) Record(Record)                 {}
func (*timestamps) Full() bool                    { return false }

func TestReadsAreRightWhileFilesComeAndGo(t *testing.T) {
	t.Parallel()
	const n, size = 200, 300
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 16 << 8, MemTableBytes: 64 << 10, Go: inBackground}))
	defer func() { check(t, e.Close()) }()
	putNoise(t, e, n, 1, 1, size)
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	judge := func(i int, item *seampb.Item, err error) {
		if err != nil || !bytes.Equal(item.GetValue(), noise(i, item.GetModified(), size)) {
			t.Errorf("key %d is %.40v (%v)", i, item, err)
			done.Store(true)
		}
	}
	readers.Go(func() {
		for i := 0; !done.Load(); i = (i + 7) % n {
			item, err := e.Get(numbered("k", i), never, Tombstones{})
			judge(i, item, err)
		}
	})
	for _, pin := range []func(keys.Span, Tombstones) (*View, error){e.Pin, e.PinForScan} {
		readers.Go(func() {
			for !done.Load() {
				v, i := must(pin(everything, Tombstones{})), 0
				if err := v.Scan(never, func(item *seampb.Item) bool { judge(i, item, nil); i++; return true }); err != nil || i != n {
					judge(i, nil, err)
				}
				v.Close()
			}
		})
	}
	for ts := int64(2); ts < 40; ts++ {
		putNoise(t, e, n, 2+int(ts%5), ts, size)
		collect(t, e, everything, Tombstones{}, GCOptions{Closed: ts, GCThreshold: ts})
		check(t, e.Gather(t.Context()))
	}
}

func TestPowerCutsCostNoValueAndLeaveNoFile(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens hundreds of engines, which is slow under the race detector")
	}
	t.Parallel()
	const n = 120
	var want atomic.Pointer[[2]string]
	options, cuts := Options{MemTableBytes: 128 << 10}, 0
	e := must(Open(cutAtEachWrite(disk.New(), 1, func(op string, cut func() *disk.Disk) {
		states := want.Load()
		if states == nil {
			return
		}
		cuts++
		left := steadyDisk{cut(), 1 << 30}
		e, err := Open(left, "db", options)
		if err != nil {
			t.Errorf("%s: %v", op, err)
			return
		}
		defer e.Close()
		if got, err := digestOf(e); err != nil || !slices.Contains(states[:], got) || len(valueFiles(left)) != len(e.values.InUse()) {
			t.Errorf("%s: it has %s (%v), with %v in use of %v", op, got, err, e.values.InUse(), valueFiles(left))
		}
	}), "db", options))
	defer e.Close()
	model, source := openEngine(t, vfs.NewMem()), openEngine(t, vfs.NewMem())
	putNoise(t, source, 40, 1, 3, 9000)
	for _, step := range []func(*Engine){
		func(e *Engine) { putNoise(t, e, n, 1, 1, 1000) },
		func(e *Engine) { putNoise(t, e, n, 3, 2, 1000) },
		func(e *Engine) {
			collect(t, e, everything, Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
			check(t, e.Gather(t.Context()))
		},
		func(e *Engine) {
			v := must(source.Pin(everything, Tombstones{}))
			defer v.Close()
			check(t, e.Install(receiveIn(t, e, v, "staging"), everything, nil))
		},
	} {
		before := must(digestOf(model))
		step(model)
		want.Store(&[2]string{before, must(digestOf(model))})
		step(e)
	}
	want.Store(nil)
	t.Log(cuts, "cuts")
}

func TestEveryErrorOfTheDiskWhileGatheringCostsNoValue(t *testing.T) {
	t.Parallel()
	options := Options{MemTableBytes: 128 << 10, Logger: slog.New(slog.DiscardHandler)}
	sound := vfs.NewCrashableMem()
	e := must(Open(sound, "db", options))
	halfDead(t, e, 100)
	check(t, e.flush())
	want := must(digestOf(e))
	check(t, e.Close())
	for failAt, met := int64(1), true; met; failAt++ {
		var left atomic.Int64
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		e := must(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if left.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), "db", options))
		left.Store(failAt)
		_ = e.Gather(t.Context())
		if met = left.Swap(0) <= 0; e.err() == nil {
			check(t, e.Gather(t.Context()))
			equal(t, must(digestOf(e)), want)
		}
		_ = e.Close() // it may have failed
		e = must(Open(disk, "db", options))
		equal(t, must(digestOf(e)), want)
		check(t, e.Close())
	}
}

func TestValueFileThatIsLostOrSwappedIsFoundAtTheStart(t *testing.T) {
	t.Parallel()
	first := vfs.NewCrashableMem()
	check(t, must(Open(first, "db", Options{})).Close())
	sound, other := first.CrashClone(vfs.CrashCloneCfg{}), first.CrashClone(vfs.CrashCloneCfg{})
	for _, disk := range []vfs.FS{sound, other} {
		e := must(Open(disk, "db", Options{Seed: sameNames}))
		putNoise(t, e, 1000, 2, 1, 100)
		b := e.NewBatch()
		for i := 1; i < 1000; i += 2 {
			check(t, b.Put(numbered("k", i), Version{Timestamp: 1, Created: 1, Count: 1}))
		}
		check(t, errors.Join(b.Commit(), e.flush(), e.Close()))
	}
	path := "db/" + valueFiles(sound)[0]
	for how, harm := range map[string]func(vfs.FS){
		"missing":  func(disk vfs.FS) { check(t, disk.Remove(path)) },
		"short":    func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { return b[:len(b)/2] }) },
		"a copy's": func(disk vfs.FS) { check(t, vfs.CopyAcrossFS(other, path, disk, path)) },
	} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		harm(disk)
		_, unproven := Prove(disk, "db", 1)
		if _, err := Open(disk, "db", Options{Damaged: func(error) {}}); !errors.Is(err, ErrDamaged) || !errors.Is(unproven, ErrDamaged) {
			t.Errorf("%s: opening gave %v, and proving %v", how, err, unproven)
		}
		e := must(OpenRemains(disk, "db", Options{}))
		holes := must(unreadable(e, pebble.IsCorruptionError))
		for i := range 1000 {
			_, err := e.Get(numbered("k", i), never, Tombstones{})
			inHole := slices.ContainsFunc(holes, func(hole keys.Span) bool { return hole.Contains(numbered("k", i)) })
			if lost := i%2 == 0; lost != pebble.IsCorruptionError(err) || lost != inHole {
				t.Fatalf("%s: key %d gave %v, and is in a hole: %v", how, i, err, inHole)
			}
		}
		check(t, e.CloseRemains())
	}
}

func TestBadPageOfAValueFileIsReportedAndCostsASalvageNothing(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	e := must(Open(sound, "db", Options{}))
	halfDead(t, e, 100)
	want := must(digestOf(e))
	check(t, errors.Join(e.flush(), e.Close()))
	path := "db/" + valueFiles(sound)[0]
	for _, at := range []int{1500, int(must(sound.Stat(path)).Size()) - 1} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 1; return b })
		var told atomic.Bool
		e := must(Open(disk, "db", Options{Damaged: func(error) { told.Store(true) }}))
		_, err := digestOf(e)
		equal(t, pebble.IsCorruptionError(err) && told.Load(), true)
		equal(t, pebble.IsCorruptionError(e.Gather(t.Context())), true)
		equal(t, must(e.Get(numbered("k", 2), never, Tombstones{})).GetModified(), 2)
		check(t, e.RebuildPages())
		equal(t, must(digestOf(e)), want)
		check(t, e.Close())
		e = must(OpenRemains(disk, "db", Options{}))
		equal(t, must(digestOf(e)), want)
		check(t, e.CloseRemains())
	}
}
