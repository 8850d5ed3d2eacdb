package mvcc

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// installWithMeta puts a view of ["k", "l") in place, with one key of metadata.
func installWithMeta(t *testing.T, e *Engine, from *View, key string) {
	i := e.NewImport(span("k", "l"), "import.sst")
	for done := false; !done; {
		chunk, last, err := from.Export(64 << 10)
		check(t, errors.Join(err, i.Add(chunk)))
		done = last
	}
	check(t, i.Finish())
	check(t, e.Install(i, span("k", "l"), []MetaWrite{{[]byte(key), []byte("v")}}))
}

// history writes numbered metadata through flushes, an ingest if asked, and last a log.
func history(t *testing.T, ingest bool, flush func(*Engine) error) (disk *vfs.MemFS, want string, vouched uint64) {
	disk = vfs.NewCrashableMem()
	e := openEngine(t, disk)
	for i := range 8 {
		if key := fmt.Sprint("n", i); i == 5 && ingest {
			installWithMeta(t, e, sender(t, sizes["large"]), key)
		} else {
			b := e.NewBatch()
			b.SetMeta([]byte(key), []byte("v"))
			check(t, errors.Join(b.Commit(), e.Sync()))
		}
		if i == 1 || i == 3 || i == 5 {
			check(t, flush(e))
		}
	}
	e.db.TestOnlyWaitForCleaning()
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0}), metadata(t, e, "n"), e.Durable()
}

func rewrite(t *testing.T, disk vfs.FS, path string, change func([]byte) []byte) {
	data := change(must(io.ReadAll(must(disk.Open(path)))))
	f := must(disk.Create(path, vfs.WriteCategoryUnspecified))
	must(f.Write(data))
	check(t, f.Close())
}

func tables(disk vfs.FS) []string {
	return slices.DeleteFunc(must(disk.List("db")), func(name string) bool { return !isTable(name) })
}

// eachDamage calls fn with copies of a disk, each with a file lost, or cut or flipped at some place.
// A manifest's copy is lost along with any damage to the manifest, or it would make up for that.
func eachDamage(t *testing.T, whole *vfs.MemFS, fn func(disk vfs.FS, how string)) {
	for _, name := range must(whole.List("db")) {
		path := "db/" + name
		damage := func(how string, do func(vfs.FS)) {
			disk := whole.CrashClone(vfs.CrashCloneCfg{})
			if number, ok := strings.CutPrefix(name, "MANIFEST-"); ok && !strings.Contains(name, "copy") {
				check(t, disk.Remove("db/MANIFEST-0-copy-"+number))
			}
			do(disk)
			fn(disk, name+" "+how)
		}
		damage("is lost", func(disk vfs.FS) { check(t, disk.Remove(path)) })
		size := int(must(whole.Stat(path)).Size())
		for at := 0; at < size; at += max(size/20, 1) {
			damage(fmt.Sprint("is cut at ", at), func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { return b[:at] }) })
			damage(fmt.Sprint("is flipped at ", at), func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 1; return b }) })
		}
	}
}

// recovered returns the numbered metadata, unless the engine finds itself damaged.
func recovered(t *testing.T, disk vfs.FS, how string, vouched uint64) (got string, ok bool) {
	before := tables(disk)
	e, err := Open(disk, "db", Options{Vouched: vouched})
	if err == nil {
		if err = e.ScanMeta([]byte("n"), func(_, _ []byte) error { return nil }); err == nil {
			got = metadata(t, e, "n")
		}
		_ = e.Close() // a flip may be met in the background
	} else if after := tables(disk); errors.Is(err, ErrDamaged) && slices.ContainsFunc(before, func(name string) bool { return !slices.Contains(after, name) }) {
		t.Errorf("%s: of %v, only %v are left", how, before, after)
	}
	if err != nil && !errors.Is(err, ErrDamaged) && !pebble.IsCorruptionError(err) {
		t.Errorf("%s: %v", how, err)
	}
	return got, err == nil
}

func TestDamageNeverLeavesAHole(t *testing.T) {
	t.Parallel()
	for _, flush := range []func(*Engine) error{flush, (*Engine).flushMemTables} { // the second leaves it all in packs
		whole, want, _ := history(t, false, flush)
		eachDamage(t, whole, func(disk vfs.FS, how string) {
			if got, ok := recovered(t, disk, how, 0); ok && !strings.HasPrefix(want, got) {
				t.Errorf("%s: it holds %s", how, got)
			}
		})
	}
}

func TestDamageNeverPassesForATornTail(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	eachDamage(t, whole, func(disk vfs.FS, how string) {
		if got, ok := recovered(t, disk, how, vouched); ok && got != want {
			t.Errorf("%s: it holds %s", how, got)
		}
	})
}

// With nothing vouched for, no proof comes before Pebble opens.
func TestEngineThatIsRefusedOnceOpenKeepsItsTables(t *testing.T) {
	t.Parallel()
	disk, _, _ := history(t, true, flush)
	const unlisted = "db/000001.sst"
	check(t, vfs.Copy(disk, "db/"+tables(disk)[0], unlisted))
	_, err := Open(disk, "db", Options{CheckStamp: func(uint64) error { return ErrDamaged }})
	if _, missing := disk.Stat(unlisted); !errors.Is(err, ErrDamaged) || missing != nil {
		t.Errorf("it opens with %v, and the table that no manifest names gives %v", err, missing)
	}
}

// An ingest is in the manifest alone, and leaves no gap in the steps.
func TestLostIngestIsFound(t *testing.T) {
	for _, lost := range []uint64{1, 2, 3} {
		disk := vfs.NewCrashableMem()
		e := openEngine(t, disk)
		for count := range uint64(3) {
			if fill(t, e, "a", 1, int64(count+1)); count+1 != lost {
				check(t, e.flush())
				continue
			}
			step := e.db.NewBatch()
			e.receipts.ingests++
			check(t, errors.Join(step.Set(appendReceiptKey(nil, kindIngests, lost), nil, nil), e.commit(step), e.Sync()))
		}
		if _, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "db", Options{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("without ingest %d, got %v", lost, err)
		}
	}
}

// 9dd52c34 wrote a slip before an ingest, and listed it in the receipts until that was done.
func TestLostIngestOfAnOldFolderIsFound(t *testing.T) {
	for _, listed := range []bool{true, false} {
		disk := vfs.NewCrashableMem()
		e := openEngine(t, disk)
		step := e.db.NewBatch()
		check(t, errors.Join(step.Set(appendReceiptKey(nil, kindSlip, 1), nil, nil), e.commit(step)))
		if listed {
			check(t, e.db.Set(appendReceiptKey(nil, kindReceipt, 1), append(make([]byte, 15), 1), nil))
		}
		check(t, e.Sync())
		for after, n := disk.CrashClone(vfs.CrashCloneCfg{}), 0; n < 2; n++ {
			e, err := Open(after, "db", Options{})
			if equal(t, errors.Is(err, ErrDamaged), !listed); listed {
				check(t, e.Close())
			}
		}
	}
}

func TestOpenEndsWhicheverOperationFails(t *testing.T) {
	t.Parallel()
	whole := vfs.NewCrashableMem()
	e := must(Open(whole, "db", Options{KeepFree: 1 << 62, MemTableBytes: 32 << 10}))
	for ts := range int64(14) { // so that a compaction is due
		fill(t, e, "k", 20, 1+ts)
		check(t, flush(e))
	}
	fill(t, e, "k", 20, 20)
	check(t, errors.Join(e.Sync(), e.Close()))
	for nth := int32(1); ; nth++ {
		var ops atomic.Int32
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		e, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpList) && ops.Add(1) == nth {
				return syscall.ENOSPC
			}
			return nil
		})), "db", Options{MemTableBytes: 32 << 10})
		if err == nil {
			_ = e.Close()
		} else if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("operation %d failed, and the engine said %v", nth, err)
		}
		if check(t, must(Open(disk, "db", Options{})).Close()); ops.Load() < nth {
			return
		}
	}
}

func TestPassingReadErrorAtOpenLosesNothing(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	for nth := int32(1); ; nth++ {
		var reads atomic.Int32
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		e, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && !isTable(op.Path) && reads.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})), "db", Options{Vouched: vouched})
		if err == nil {
			_ = e.Close()
		}
		if got, _ := recovered(t, disk, "after a read error", vouched); errors.Is(err, ErrDamaged) || got != want {
			t.Fatalf("read %d failed with %v, and left %q", nth, err, got)
		}
		if reads.Load() < nth {
			return
		}
	}
}

func TestInterruptFreesAWriterThatWaitsForCompactions(t *testing.T) {
	t.Parallel()
	disk := &shrinkingFS{FS: vfs.NewMem()}
	disk.full.Store(true)
	e := must(Open(disk, "db", Options{KeepFree: 8 << 20}))
	for ts := int64(1); e.sublevels() < stallSublevels; ts++ {
		fill(t, e, "k", 1, ts)
		check(t, flush(e))
	}
	fill(t, e, "k", 1, 1000)
	synced := make(chan error)
	go func() { synced <- e.flush() }()
	select {
	case <-synced:
		t.Fatal("the writer was not held back")
	case <-time.After(100 * time.Millisecond):
	}
	e.Interrupt()
	check(t, errors.Join(<-synced, e.Close()))
}

// ingestAsOfOld puts an ingest behind a memtable, as 9dd52c34 did, and as its folders may still have one.
func ingestAsOfOld(t *testing.T, e *Engine) {
	i := receive(t, e, sender(t, sizes["large"]), span("k", "l"), 1<<20)
	lower, upper := storedSpan(span("k", "l"))
	check(t, e.db.Delete(appendVersionKey(nil, []byte("k"), 1), nil))
	beside := must(e.createTable(i.path + ".meta.sst")) // Pebble reads the table around it
	check(t, errors.Join(beside.Delete(appendVersionKey(nil, []byte("m"), 1)), beside.Close()))
	must(e.db.IngestAndExcise(t.Context(), append(i.tables, i.path+".meta.sst"), nil, nil, pebble.KeyRange{Start: lower, End: upper}))
}

// unflushedIngest returns a disk with an ingest in the log, and the table that its flush must cut.
func unflushedIngest(t *testing.T) (disk vfs.FS, old string) {
	mem := vfs.NewCrashableMem()
	var hold atomic.Bool
	release := make(chan struct{})
	e := openEngine(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "db/") && isTable(op.Path) && hold.Load() {
			<-release
		}
		return nil
	})))
	defer close(release)
	for _, prefix := range []string{"a", "k", "z"} {
		fill(t, e, prefix, 10, 1)
	}
	check(t, flush(e))
	old = e.pathOf(slices.Concat(must(e.db.SSTables(pebble.WithKeyRangeFilter(storedSpan(everything))))...)[0])
	hold.Store(true)
	ingestAsOfOld(t, e)
	check(t, e.syncSteps())
	return mem.CrashClone(vfs.CrashCloneCfg{}), old
}

func TestOpenGivesUpOnAFlushThatCannotSucceed(t *testing.T) {
	t.Parallel()
	disk, old := unflushedIngest(t)
	rewrite(t, disk, old, func(b []byte) []byte { b[100] ^= 1; return b })
	if _, err := Open(disk, "db", Options{}); !pebble.IsCorruptionError(err) {
		t.Errorf("got %v", err)
	}
}

func TestWedgedOpenLetsGoOfItsFilesOnceTheDiskWorks(t *testing.T) { checkWedgedOpenCloses(t, true) }

// Pebble frees its memtables as it closes.
func TestWedgedOpenIsClosedThoughTheDiskNeverWorks(t *testing.T) { checkWedgedOpenCloses(t, false) }

func checkWedgedOpenCloses(t *testing.T, mended bool) {
	t.Parallel()
	disk, old := unflushedIngest(t)
	var works atomic.Bool
	files := &countingFS{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == old && !works.Load() {
			return syscall.EIO
		}
		return nil
	}))}
	var opts Options
	if !mended {
		opts.MemTableBytes = 64 << 10 // smaller than those of the log, as after 9dd52c34
	}
	if _, err := Open(files, "db", opts); !errors.Is(err, ErrWedged) || !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	works.Store(mended)
	for end := time.Now().Add(time.Minute); files.folders.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the folder is still open")
		}
	}
	works.Store(true)
	check(t, must(Open(disk, "db", Options{})).Close())
}

// countingFS counts the folders that are open.
type countingFS struct {
	vfs.FS
	folders atomic.Int32
}

func (fs *countingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	fs.folders.Add(1)
	return countedFolder{dir, fs}, nil
}

type countedFolder struct {
	vfs.File
	fs *countingFS
}

func (f countedFolder) Close() error {
	f.fs.folders.Add(-1)
	return f.File.Close()
}

func TestAbandonedEngineHasNoCachesAndGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 8 << 20}))
	fill(t, e, "k", 1000, 1)
	check(t, flush(e))
	e.Tidy()
	e.Abandon()
	for i := range 1000 {
		equal(t, must(e.Get(numbered("k", i), never, Tombstones{})).GetModified(), 1)
	}
	equal(t, e.Metrics().Lookups, 1000)
	check(t, e.Close())
}

// wedged returns an engine that has wedged as it ran, after Pebble had cached some blocks.
// Its second table cannot be read, and the flush of an ingest must cut that.
func wedged(t *testing.T) *Engine {
	var lost atomic.Pointer[string]
	disk := vfs.NewMem()
	e := must(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if path := lost.Load(); path != nil && op.Kind == errorfs.OpFileReadAt && op.Path == *path {
			return syscall.EIO
		}
		return nil
	})), "db", Options{CacheBytes: 8 << 20}))
	t.Cleanup(func() {
		lost.Store(nil)
		_ = e.Close() // it has failed
	})
	fill(t, e, "a", 1000, 1)
	check(t, flush(e))
	equal(t, must(e.HasData(everything)) && e.db.Metrics().BlockCache.Size > 0, true)
	fill(t, e, "j", 100, 1)
	fill(t, e, "z", 100, 1)
	check(t, flush(e))
	lost.Store(new(e.pathOf(slices.Concat(must(e.db.SSTables(pebble.WithKeyRangeFilter(storedSpan(span("j", "k")))))...)[0])))
	ingestAsOfOld(t, e)
	<-e.Wedged()
	return e
}

func TestWedgedEngineCachesNoBlocks(t *testing.T) {
	t.Parallel()
	equal(t, wedged(t).db.Metrics().BlockCache.Size, 0)
}
