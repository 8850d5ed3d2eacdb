package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		if strings.HasSuffix(name, ".log") || name == spareLog {
			size += must(fs.Stat(fs.PathJoin("db", name))).Size()
		}
	}
	equal(t, size < 1<<10, true)
	check(t, e.Close())
}
