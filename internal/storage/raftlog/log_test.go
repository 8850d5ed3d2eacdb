package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, dir string, segmentBytes int64) *Log {
	t.Helper()
	l, err := Open(fs, dir, Options{SegmentBytes: segmentBytes})
	must(t, err)
	return l
}

// entry makes an entry whose content follows from where it belongs.
func entry(id, index uint64, size int) []byte { return bytes.Repeat([]byte{byte(id + index)}, size) }

// add appends an entry to a range, syncs it and releases it.
func add(t testing.TB, l *Log, id uint64, size int) {
	t.Helper()
	b, r := l.NewBatch(), l.Range(id)
	b.Append(r, r.LastIndex()+1, 1, entry(id, r.LastIndex()+1, size))
	l.Write(b, nil)
	must(t, l.Flush())
	r.Release(r.LastIndex())
}

func verify(r *Range) error {
	entries, err := r.Entries(nil, r.FirstIndex(), r.LastIndex()+1, math.MaxUint64)
	for i, e := range entries {
		if index := r.FirstIndex() + uint64(i); !bytes.Equal(e, entry(r.ID(), index, len(e))) {
			return fmt.Errorf("range %d: entry %d is wrong", r.ID(), index)
		}
	}
	return err
}

func TestBoundsAndSizeLimit(t *testing.T) {
	l := open(t, vfs.NewMem(), "log", 0)
	defer l.Close()
	r := l.Range(1)
	if term, ok := r.Term(0); r.FirstIndex() != 1 || r.LastIndex() != 0 || term != 0 || !ok || len(l.Ranges()) != 0 {
		t.Fatal("a new range is not empty, or is stored")
	}
	for range 9 {
		add(t, l, 1, 1000)
	}
	r.Truncate(3)
	for _, c := range []struct {
		lo, hi, limit uint64
		want          int
	}{
		{4, 10, 1 << 20, 6},
		{4, 10, 2500, 2},
		{4, 10, 0, 1},
		{10, 10, 0, 0},
	} {
		if got, err := r.Entries(nil, c.lo, c.hi, c.limit); len(got) != c.want || err != nil {
			t.Errorf("%+v: got %d entries, %v", c, len(got), err)
		}
	}
	for index, want := range map[uint64]bool{2: false, 3: true, 9: true, 10: false} {
		if _, ok := r.Term(index); ok != want {
			t.Errorf("Term(%d): got %v, want %v", index, ok, want)
		}
	}
}

func TestCallbacksRunInOrderWithoutNeedlessSyncs(t *testing.T) {
	var events []string
	note := func(event string) func() { return func() { events = append(events, event) } }
	l, err := Open(vfs.NewMem(), "log", Options{Synced: func(seq uint64) { note(fmt.Sprint("sync ", seq))() }})
	must(t, err)
	defer l.Close()
	b := l.NewBatch()
	b.SetMeta(l.Range(1), Meta{Term: 1})
	if !l.Write(b, note("a")) || l.Write(b, func() { note("b")(); l.Write(b, note("c")) }) {
		t.Error("the first Write, and only that, must ask for a Flush")
	}
	must(t, l.Flush())
	b.SetMeta(l.Range(1), Meta{Term: 1})
	if !l.Write(b, note("d")) {
		t.Error("a Write after the Flush has ended must ask for another")
	}
	must(t, l.Flush())
	if want := []string{"sync 1", "a", "b", "c", "d"}; !slices.Equal(events, want) {
		t.Errorf("got %q, want %q", events, want)
	}
}

func TestCommitAloneCostsAFewBytes(t *testing.T) {
	l := open(t, vfs.NewMem(), "log", 0)
	defer l.Close()
	b, meta := l.NewBatch(), Meta{Term: 9, Generation: math.MaxUint64, Start: []byte("accounts/")}
	b.SetMeta(l.Range(8000), meta)
	l.Write(b, nil)
	meta.Commit = 1_000_000
	if b.SetMeta(l.Range(8000), meta); len(b.records) > 6 {
		t.Errorf("it took %d bytes", len(b.records))
	}
}

// failing wraps a disk so that operations of one kind fail while *err is set.
func failing(fs vfs.FS, kind errorfs.OpKind, err *error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			return *err
		}
		return nil
	}))
}

func TestFailedSyncIsFinalAndOpenSyncsWhatItFinds(t *testing.T) {
	var failure error
	disk := vfs.NewCrashableMem()
	l := open(t, failing(disk, errorfs.OpFileSyncData, &failure), "log", 0)
	b := l.NewBatch()
	for _, failure = range []error{syscall.EIO, nil} {
		b.Append(l.Range(1), l.Range(1).LastIndex()+1, 1, entry(1, l.Range(1).LastIndex()+1, 100))
		l.Write(b, func() { t.Error("a write was acknowledged") })
		if err := l.Flush(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Flush returned %v", err)
		}
	}
	must(t, l.Close())

	// The first entry is in the page cache, as after a kill. Once seen, it must stay.
	for _, reopen := range []func() vfs.FS{
		func() vfs.FS { return disk },
		func() vfs.FS { return disk.CrashClone(vfs.CrashCloneCfg{}) },
	} {
		l = open(t, reopen(), "log", 0)
		if last := l.Range(1).LastIndex(); last != 1 || l.Sequence() != 1 {
			t.Fatalf("recovered %d entries at sequence %d", last, l.Sequence())
		}
		must(t, l.Close())
	}
}

// Frames written at one position in different runs begin with the same bytes.
func TestTornFrameIsNotCompletedByTheNext(t *testing.T) {
	disk := vfs.NewMem()
	l := open(t, disk, "log", 0)
	add(t, l, 1, 100)
	must(t, l.Close())
	front := content(t, l, disk, 0)[headerBytes:][:20]
	written := slices.Clone(front)
	clear(front) // A sector ended here, and was lost.
	for range 2 {
		l = open(t, disk, "log", 0)
		if len(l.Ranges()) > 0 {
			t.Fatal("the torn frame was recovered")
		}
		must(t, l.Close())
		copy(front, written) // Of the next frame, only that sector lands.
	}
}

func TestFullDiskCostsOnlyTheSpares(t *testing.T) {
	var failure error
	l := open(t, failing(vfs.NewMem(), errorfs.OpFileWrite, &failure), "log", 8<<10)
	defer l.Close()
	failure = syscall.ENOSPC
	add(t, l, 1, 100)
	must(t, l.Maintain())
	failure = nil
	must(t, l.Maintain())
	if names, _ := l.fs.List("log"); len(l.spares) != 1 || len(names) != 2 {
		t.Errorf("%d spares among %q", len(l.spares), names)
	}
}

// fiveSegments makes a log with three frames in each of five files.
func fiveSegments(t *testing.T) (*Log, *vfs.MemFS) {
	disk := vfs.NewMem()
	l := open(t, disk, "log", 8<<10)
	for range 15 {
		add(t, l, 1, 2300)
		must(t, l.Maintain())
	}
	if len(l.segments) != 5 {
		t.Fatalf("the log has %d segments", len(l.segments))
	}
	return l, disk
}

func content(t *testing.T, l *Log, disk *vfs.MemFS, segment int) []byte {
	b, err := disk.UnsafeGetFileDataBuffer(l.segmentPath(l.segments[segment].number))
	must(t, err)
	return b
}

func TestDamageBeforeTheTailIsCorruption(t *testing.T) {
	l, disk := fiveSegments(t)
	must(t, l.Close())
	for i, s := range l.segments {
		// The last frame is left out: damage to it looks like a torn write.
		used := l.Range(1).slots.all()[13].position - s.start
		if i < 4 {
			used = l.segments[i+1].start - s.start
		}
		file := content(t, l, disk, i)
		for offset := uint64(0); offset < used; offset += 7 {
			file[offset] ^= 0x10
			if _, err := Open(disk, "log", Options{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("segment %d, byte %d: Open returned %v", i, offset, err)
			}
			file[offset] ^= 0x10
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for i := range 4 {
		l, disk := fiveSegments(t)
		must(t, l.Close())
		must(t, disk.Remove(l.segmentPath(l.segments[i].number)))
		if _, err := Open(disk, "log", Options{}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without segment %d, Open returned %v", i, err)
		}
	}
}

func TestDamageAfterOpenIsNeverServedOrCopied(t *testing.T) {
	l, disk := fiveSegments(t)
	defer l.Close()
	content(t, l, disk, 0)[1000]++
	if err := verify(l.Range(1)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Entries returned %v", err)
	}
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		add(t, l, 2, 2300)
		l.Range(2).Truncate(math.MaxUint64)
		err = l.Maintain()
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("Maintain returned %v", err)
	}
}

// A log whose records are misread looks damaged, and its store would be set aside.
func TestRecordsChangeOnlyWithTheFormatVersion(t *testing.T) {
	l := open(t, vfs.NewMem(), "log", 0)
	defer l.Close()
	b, r := l.NewBatch(), l.Range(1)
	b.SetMeta(r, Meta{Replica: 2, Term: 3, Vote: 4, Commit: 5, Generation: 6, Start: []byte("a")})
	b.Reset(r, 7, 3)
	b.Append(r, 8, 3, []byte("b"), nil)
	b.SetCommit(r, 8)
	b.Drop(r)
	const want = "version 6: 010100000000000000000101000002030405060161020107030203040506016104010803020162000301080601"
	if got := fmt.Sprintf("version %d: %x", formatVersion, b.records); got != want {
		t.Errorf("got %s, want %s; if the records have changed, raise the version", got, want)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	l, disk := fiveSegments(t)
	must(t, l.Close())
	file := content(t, l, disk, 4)
	file[32]++
	binary.LittleEndian.PutUint32(file[40:], checksum(file[:40]))
	if _, err := Open(disk, "log", Options{}); !errors.Is(err, ErrOtherFormat) {
		t.Errorf("Open returned %v", err)
	}
}

// churn appends to a writer's ten ranges, of which the first keeps its entries.
func churn(l *Log, writer uint64, flush chan<- struct{}) error {
	b, durable := l.NewBatch(), make(chan struct{}, 1)
	for round := range uint64(1500) {
		r := l.Range(writer*10 + round%10)
		b.Append(r, r.LastIndex()+1, 1, entry(r.ID(), r.LastIndex()+1, 50+int(round%10)*200))
		b.SetMeta(r, Meta{Commit: r.LastIndex()})
		r.Release(r.LastIndex())
		if round%10 > 0 && r.LastIndex() > 3 {
			r.Truncate(r.LastIndex() - 3)
		}
		if l.Write(b, func() { durable <- struct{}{} }) {
			flush <- struct{}{}
		}
		if err := verify(r); err != nil {
			return err
		}
		<-durable
	}
	return nil
}

func TestConcurrentUseOnARealDisk(t *testing.T) {
	dir := t.TempDir()
	l := open(t, vfs.Default, dir, 64<<10)
	report := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	var writers, background sync.WaitGroup
	flush, maintain := make(chan struct{}, 1), make(chan struct{}, 1)
	l.opts.Synced = func(uint64) {
		select {
		case maintain <- struct{}{}:
		default:
		}
	}
	stop := make(chan struct{})
	for signal, work := range map[chan struct{}]func() error{flush: l.Flush, maintain: l.Maintain} {
		background.Go(func() {
			for {
				select {
				case <-signal:
					report(work())
				case <-stop:
					return
				}
			}
		})
	}
	for writer := range uint64(4) {
		writers.Go(func() { report(churn(l, writer, flush)) })
	}
	writers.Wait()
	close(stop)
	background.Wait()
	if l.segments[0].start == 0 {
		t.Error("no segment was freed")
	}
	must(t, l.Close())

	l = open(t, vfs.Default, dir, 0)
	defer l.Close()
	for id := range uint64(40) {
		r := l.Range(id)
		if must(t, verify(r)); r.LastIndex() != 150 || r.Meta().Commit != 150 || id%10 == 0 && r.FirstIndex() != 1 {
			t.Errorf("range %d has %d..%d and %+v", id, r.FirstIndex(), r.LastIndex(), r.Meta())
		}
	}
}

// FuzzOpen puts arbitrary records in a sound frame, and arbitrary bytes after it.
func FuzzOpen(f *testing.F) {
	l := open(f, vfs.NewMem(), "log", 4<<10)
	b := l.NewBatch()
	b.SetMeta(l.Range(1), Meta{Term: 2, Start: []byte("a")})
	b.Append(l.Range(1), 1, 1, entry(1, 1, 3), entry(1, 2, 0))
	b.Reset(l.Range(2), 7, 1)
	b.Drop(l.Range(2))
	tail := make([]byte, headerBytes)
	seal(tail, 1, uint64(headerBytes+len(b.records)), 1)
	f.Add(b.records, tail)

	f.Fuzz(func(t *testing.T, records, tail []byte) {
		disk := vfs.NewMem()
		file, err := disk.Create("0000000000000001.log", writeCategory)
		must(t, err)
		frame := append(make([]byte, headerBytes), records...)
		seal(frame, 1, 0, 0)
		_, err = file.Write(append(frame, tail...))
		must(t, err)
		l, err := Open(disk, "/", Options{})
		if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrOtherFormat) {
			return
		}
		must(t, err)
		for _, r := range l.Ranges() {
			if r.FirstIndex() <= r.LastIndex() && r.LastIndex()-r.FirstIndex() < math.MaxInt32 {
				_, err := r.Entries(nil, r.FirstIndex(), r.LastIndex()+1, math.MaxUint64)
				must(t, err)
			}
		}
	})
}
