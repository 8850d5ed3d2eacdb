package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Small memtables make for many logs, most of them written over older ones.
func TestCrashAcrossLogsLosesOnlyAnUnsyncedSuffix(t *testing.T) {
	fs, rnd := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	e := must(Open(fs, "db", Options{MemTableBytes: 32 << 10}))
	defer e.Close()
	b, synced := e.NewBatch(), 0
	for written := 1; written <= 3000; written++ {
		b.SetMeta(fmt.Appendf(nil, "%05d", written), make([]byte, 300))
		check(t, b.Commit())
		if rnd.IntN(200) == 0 {
			check(t, e.Sync())
			synced = written
		}
		if written%50 != 0 {
			continue
		}
		after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rnd.IntN(101), RNG: rnd}), "db", Options{}))
		found := 0
		check(t, after.ScanMeta([]byte("0"), func(key, _ []byte) error {
			found++
			equal(t, string(key), fmt.Sprintf("%05d", found))
			return nil
		}))
		equal(t, found >= synced, true)
		check(t, after.Close())
	}
}

func TestIdleEngineKeepsNoLogs(t *testing.T) {
	fs := vfs.NewMem()
	e := must(Open(fs, "db", Options{MemTableBytes: 256 << 10}))
	for ts := range int64(20) {
		fill(t, e, "k", 500, 1+ts)
	}
	for range 4 {
		check(t, e.Reclaim(t.Context()))
		e.db.TestOnlyWaitForCleaning()
	}
	var size int64
	for _, name := range must(fs.List("db")) {
		if strings.HasSuffix(name, ".log") || name == "SPARE-LOG" {
			size += must(fs.Stat(fs.PathJoin("db", name))).Size()
		}
	}
	equal(t, size < 1<<10, true)
	check(t, e.Close())
}

func TestFolderThatCannotBeSyncedFailsTheEngine(t *testing.T) {
	var broken atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileSync && op.Path == "db" {
			return errorfs.ErrInjected
		}
		return nil
	}))
	check(t, must(Open(fs, "db", Options{})).Close())
	for range 2 { // an old engine, and then a new one
		e := must(Open(fs, "db", Options{MemTableBytes: 32 << 10}))
		check(t, e.Sync()) // so the first log exists, and the next sync of the folder is Pebble's
		broken.Store(true)
		var err error
		for b := e.NewBatch(); err == nil; err = b.Commit() {
			b.SetMeta([]byte("k"), make([]byte, 4000))
		}
		broken.Store(false)
		equal(t, errors.Is(err, errorfs.ErrInjected), true)
		equal(t, errors.Is(e.Close(), errorfs.ErrInjected), true)
		check(t, fs.RemoveAll("db"))
	}
}

// The power goes when a log's second block has reached the disk, but not the last write to
// its first. Where that write began decides what the zeros in its place look like.
func TestLostEndOfABlockIsATornTail(t *testing.T) {
	const block = 32 << 10
	for size := block - 200; size < block-60; size++ {
		fs := vfs.NewCrashableMem()
		e := openEngine(t, fs)
		write := func(key string, size int) {
			b := e.NewBatch()
			b.SetMeta([]byte(key), make([]byte, size))
			check(t, errors.Join(b.Commit(), e.drain()))
		}
		write("a", size)
		check(t, e.Sync())
		log := "db/" + slices.Max(slices.DeleteFunc(must(fs.List("db")), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
		synced := must(fs.Stat(log)).Size()
		write("b", 100)
		write("c", 100)
		check(t, e.Sync())
		after := fs.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, after, log, func(data []byte) []byte {
			clear(data[min(synced, block):block])
			return data
		})
		check(t, must(Open(after, "db", Options{})).Close())
	}
}
