package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/testing/crashfs"
)

// busyRun opens an engine, and writes, installs and compacts until something fails.
func busyRun(disk vfs.FS, vouched *atomic.Uint64, chunks [][]byte, rnd *rand.Rand) error {
	e, err := Open(disk, "db", Options{MemTableBytes: 64 << 10, Vouched: vouched.Load()})
	if err != nil {
		return err
	}
	for n := 0; n < 8 && err == nil; n++ {
		b := e.NewBatch()
		b.SetMeta(numbered("n", rnd.IntN(20)), make([]byte, rnd.IntN(40<<10)))
		if err = errors.Join(b.Commit(), e.drain()); err != nil {
			break
		}
		switch rnd.IntN(6) {
		case 0:
			err = e.Sync()
		case 1:
			i := e.NewImport(span("k", "l"), "import.sst")
			for _, chunk := range chunks {
				if err == nil {
					err = i.Add(chunk)
				}
			}
			if err == nil {
				err = i.Finish()
			}
			if err == nil {
				err = e.Install(i, span("k", "l"), []MetaWrite{{numbered("n", 1), []byte("v")}})
			}
		case 2:
			err = e.flush()
		}
		vouched.Store(max(vouched.Load(), e.Durable()))
	}
	return errors.Join(err, e.Close())
}

func TestCrashAfterCrashIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	chunks := exportAll(t, sender(t, sizes["large"]), 64<<10)
	for seed := range uint64(8) {
		rnd, disk, vouched := rand.New(rand.NewPCG(seed, 0)), crashfs.New(), uint64(0)
		for run := range 12 {
			var ops atomic.Int32
			var durable atomic.Uint64
			var crash sync.Once
			durable.Store(vouched)
			running, at := disk, 1+rnd.Int32N(1<<(5+rnd.IntN(4)))
			cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rnd.IntN(3), RNG: rand.New(rand.NewPCG(seed, 1))}
			cut := func() { vouched, disk = durable.Load(), running.CrashClone(cfg) }
			err := busyRun(errorfs.Wrap(running, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && ops.Add(1) == at {
					crash.Do(cut)
				}
				return nil
			})), &durable, chunks, rnd)
			if crash.Do(cut); err != nil {
				t.Errorf("seed %d, run %d: %v", seed, run, err)
				break
			}
		}
	}
}

// A power cut may keep any of a folder's unsynced entries, and lose the others.
func TestMarkerNamesOnlyADurableManifest(t *testing.T) {
	disk, markers := crashfs.New(), 0
	must(writeTwice(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, number, ok := strings.Cut(op.Path, ".MANIFEST-"); ok && op.Kind == errorfs.OpCreate {
			markers++
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("db/MANIFEST-" + number); err != nil {
				t.Errorf("%s could outlast its manifest: %v", op.Path, err)
			}
		}
		return nil
	}))))
	equal(t, markers > 2, true)
}

func TestRefusalIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	chunks := exportAll(t, sender(t, sizes["large"]), 64<<10)
	whole, _, vouched := history(t, true, flush)
	for _, lasting := range []bool{false, true} {
		for nth := int32(1); ; nth++ {
			var ops atomic.Int32
			var durable atomic.Uint64
			var first atomic.Value
			durable.Store(vouched)
			disk := whole.CrashClone(vfs.CrashCloneCfg{})
			err := busyRun(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpOpen && op.Kind != errorfs.OpCreate && op.Kind != errorfs.OpOpenDir && op.Kind != errorfs.OpList {
					return nil
				}
				if n := ops.Add(1); n == nth || lasting && n > nth {
					first.CompareAndSwap(nil, fmt.Sprint(op.Kind, op.Path))
					return syscall.EMFILE
				}
				return nil
			})), &durable, chunks, rand.New(rand.NewPCG(1, 0)))
			if ops.Load() < nth {
				break
			}
			if errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) {
				t.Errorf("%v failed, and the engine said %v", first.Load(), err)
			}
			if err := busyRun(disk, &durable, chunks, rand.New(rand.NewPCG(2, 0))); err != nil {
				t.Errorf("%v failed, and then the next run said %v", first.Load(), err)
			}
		}
	}
}
