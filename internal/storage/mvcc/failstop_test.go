package mvcc

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// writeTwice fills a new engine and then the same one again, until something fails.
// The keys are long, so that the manifest is replaced while the engine runs too.
func writeTwice(fs vfs.FS) (synced int, err error) {
	for range 2 {
		e, err := Open(fs, "db", Options{MemTableBytes: 32 << 10})
		if err != nil {
			return synced, err
		}
		for i := 0; i < 8 && err == nil; i++ {
			b := e.NewBatch()
			b.SetMeta(fmt.Appendf(nil, "%05d%4000s", synced, ""), nil)
			if err = errors.Join(b.Commit(), e.Sync()); err == nil {
				synced++
				err = flush(e)
			}
		}
		if err := errors.Join(err, e.Close()); err != nil {
			return synced, err
		}
	}
	return synced, nil
}

func TestAnySyncOfTheFolderOrAManifestMayFail(t *testing.T) {
	t.Parallel()
	for nth := int32(1); ; nth++ {
		var syncs, manifests atomic.Int32
		disk := vfs.NewCrashableMem()
		synced, err := writeTwice(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			manifest := strings.Contains(op.Path, "db/MANIFEST")
			if op.Kind == errorfs.OpCreate && manifest && !strings.Contains(op.Path, "copy") {
				manifests.Add(1)
			}
			if op.Kind == errorfs.OpFileSync && (op.Path == "db" || manifest) && syncs.Add(1) == nth {
				return errorfs.ErrInjected
			}
			return nil
		})))
		if syncs.Load() < nth {
			check(t, err)
			equal(t, manifests.Load() > 2, true) // more than one for each Open
			return
		}
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("sync %d failed, and the engine said %v", nth, err)
		}
		for _, fs := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
			e := must(Open(fs, "db", Options{Damaged: func(err error) { t.Errorf("sync %d failed: %v", nth, err) }}))
			if found := strings.Count(metadata(t, e, "0"), "="); found < synced {
				t.Fatalf("sync %d failed: %d keys are left of %d", nth, found, synced)
			}
			check(t, e.Close())
		}
	}
}

type shrinkingFS struct {
	vfs.FS
	full atomic.Bool
}

func (fs *shrinkingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.full.Load() {
		return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
}

func TestCompactionsLeaveTheLastOfTheDiskToFlushes(t *testing.T) {
	disk := &shrinkingFS{FS: vfs.NewMem()}
	disk.full.Store(true)
	e := must(Open(disk, "db", Options{KeepFree: 2 << 20}))
	for ts := range int64(2) {
		fill(t, e, "k", 100, 1+ts)
		check(t, flush(e))
	}
	lower, upper := storedSpan(everything)
	if err := e.db.Compact(t.Context(), lower, upper, false); err == nil {
		t.Error("a compaction took the space")
	}
	e.janitor.mu.Lock()
	if len(e.janitor.recent) > 0 {
		t.Error("a refused compaction left an iterator")
	}
	e.janitor.mu.Unlock()
	check(t, e.Sync())
	check(t, e.Close())
}

func TestRefusedCompactionIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	disk := &shrinkingFS{FS: vfs.NewMem()}
	e := must(Open(disk, "db", Options{KeepFree: 2 << 20}))
	defer func() { check(t, e.Close()) }()
	disk.full.Store(true)
	for ts := range int64(20) {
		fill(t, e, "k", 100, 1+ts)
		check(t, flush(e))
	}
	_, concurrent := e.tuning.CompactionConcurrencyRange()
	for tries := 1; tries <= 2; tries++ {
		for e.db.Metrics().Compact.FailedCount < int64(tries) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond) // time enough for a hundred more
		if failed := e.db.Metrics().Compact.FailedCount; failed > int64(concurrent*tries) {
			t.Fatalf("%d compactions failed, where %d tries were due", failed, tries)
		}
		disk.full.Store(tries == 1)
		e.Tidy()
	}
	lower, upper := storedSpan(everything)
	check(t, e.db.Compact(t.Context(), lower, upper, false))
}

// Whichever write is the first to find no room, nothing waits for room, and nothing is lost.
func TestDiskMayFillAtAnyWrite(t *testing.T) {
	t.Parallel()
	for nth := int32(1); ; nth++ {
		var writes atomic.Int32
		disk := vfs.NewMem()
		synced, err := writeTwice(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) && writes.Add(1) >= nth {
				return syscall.ENOSPC
			}
			return nil
		})))
		if writes.Load() < nth {
			check(t, err)
			return
		}
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("write %d failed, and the engine said %v", nth, err)
		}
		e := must(Open(disk, "db", Options{}))
		if found := strings.Count(metadata(t, e, "0"), "="); found < synced {
			t.Fatalf("write %d failed: %d keys are left of %d", nth, found, synced)
		}
		check(t, e.Close())
	}
}

// Pebble copies a table that it cannot link.
func TestAnyWriteOfACopiedTableMayFail(t *testing.T) {
	t.Parallel()
	for nth := int32(1); ; nth++ {
		var writes atomic.Int32
		disk := vfs.NewCrashableMem()
		e := must(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink || op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, "db/") && isTable(op.Path) && writes.Add(1) == nth {
				return syscall.ENOSPC
			}
			return nil
		})), "db", Options{}))
		refusal, vouched := e.Install(receive(t, e, sender(t, sizes["large"]), span("k", "l"), 1<<20), span("k", "l"), nil), e.Durable()
		_ = e.Close() // it may have failed
		e, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "db", Options{Vouched: vouched})
		if err != nil || refusal != nil && !errors.Is(refusal, syscall.ENOSPC) {
			t.Fatalf("write %d failed, the install said %v, and the next run %v", nth, refusal, err)
		}
		equal(t, must(e.HasData(everything)) || refusal != nil, true)
		if check(t, e.Close()); writes.Load() < nth {
			return
		}
	}
}
