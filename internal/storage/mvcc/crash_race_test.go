package mvcc

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/testing/crashfs"
)

// A racedWriter's commit n writes key n, and says so in the metadata. Every
// clearEvery-th clears the keys before it.
type racedWriter struct {
	prefix string
	synced atomic.Int64
}

const clearEvery = 40

func (w *racedWriter) commit(t *testing.T, b *Batch, n int) {
	if n%clearEvery == 0 {
		check(t, b.Clear(span(w.prefix, w.prefix+"~")))
	}
	b.Put(numbered(w.prefix, n), Version{Timestamp: int64(n), Created: int64(n), Count: 1, Value: make([]byte, 100)})
	b.SetMeta([]byte(w.prefix), []byte(strconv.Itoa(n)))
	check(t, b.Commit())
}

// verify requires the state after exactly one of the commits, and none before synced.
func (w *racedWriter) verify(t *testing.T, e *Engine, synced int64) {
	last, _ := strconv.Atoi(strings.Trim(metadata(t, e, w.prefix), w.prefix+"= "))
	if int64(last) < synced {
		t.Errorf("%s synced %d commits, and %d survived", w.prefix, synced, last)
	}
	first := max(last-last%clearEvery, 1)
	for n := max(first-clearEvery, 1); n < last+clearEvery; n++ {
		if found := must(e.Get(numbered(w.prefix, n), never, Tombstones{})) != nil; found != (first <= n && n <= last) {
			t.Errorf("after %d commits of %s, key %d is there: %t", last, w.prefix, n, found)
		}
	}
}

// Drains, syncs, clearings and changes of log all overlap when the power goes.
func TestCrashAmongRacingWritersLosesOnlyUnsyncedSuffixes(t *testing.T) {
	fs, rnd := crashfs.New(), rand.New(rand.NewPCG(rand.Uint64(), 1))
	e := must(Open(fs, "db", Options{MemTableBytes: 64 << 10, Go: inBackground}))
	writers := make([]racedWriter, 3)
	var over atomic.Bool
	var running sync.WaitGroup
	for i := range writers {
		w := &writers[i]
		w.prefix = fmt.Sprintf("%c", 'a'+i)
		running.Go(func() {
			for n, b := 1, e.NewBatch(); !over.Load(); n++ {
				if w.commit(t, b, n); rand.IntN(100) == 0 {
					check(t, e.Sync())
					w.synced.Store(int64(n))
				}
				runtime.Gosched()
			}
		})
	}
	for cuts := 0; (cuts < 30 || writers[0].synced.Load() < 1000) && !t.Failed(); cuts++ {
		var synced []int64
		for i := range writers {
			synced = append(synced, writers[i].synced.Load())
		}
		after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rnd.IntN(101), RNG: rnd}), "db", Options{}))
		after.Tidy()
		for i := range writers {
			writers[i].verify(t, after, synced[i])
		}
		check(t, after.Close())
	}
	over.Store(true)
	running.Wait()
	check(t, e.Close())
}
