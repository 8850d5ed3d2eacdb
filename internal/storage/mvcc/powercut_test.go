package mvcc

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/testing/sim/disk"
)

const tornMemTable = 32 << 10

// A course is a series of steps. Each changes the data, and stores its own number with that.
type course struct {
	t    *testing.T
	seed uint64
	// states holds the digest after each step.
	states []string
	// synced is the last step that is known to be durable, and vouched is the engine's own word for that.
	synced, vouched atomic.Uint64
}

func digestOf(e *Engine) (string, error) {
	v, err := e.Pin(everything, Tombstones{})
	if err != nil {
		return "", err
	}
	defer v.Close()
	digest, err := v.Digest(GCOptions{})
	return fmt.Sprint(digest), err
}

// play takes steps of every kind. The keys are long, so that the manifest is replaced too.
func (c *course) play(fs vfs.FS, after func(*Engine)) {
	t, rnd := c.t, rand.New(rand.NewPCG(c.seed, 0))
	source := openEngine(t, vfs.NewMem())
	fill(t, source, "k", 60, 1)
	e := must(Open(fs, "db", Options{MemTableBytes: tornMemTable}))
	after(e)
	for n := 1; n <= *tornSteps; n++ {
		number, b := []byte(strconv.Itoa(n)), e.NewBatch()
		b.SetMeta([]byte("n"), number)
		switch kind := rnd.IntN(8); kind {
		case 0, 1:
			v := must(source.Pin(span("k", "l"), Tombstones{}))
			check(t, e.Install(receive(t, e, v, span("k", "l"), 1<<20), span("k", "l"), []MetaWrite{{[]byte("n"), number}}))
			v.Close()
			c.synced.Store(uint64(n))
		case 2:
			check(t, errors.Join(b.Clear(span("k", "l")), b.Commit()))
		default:
			key, value := fmt.Appendf(nil, "%c%3000d", "akz"[rnd.IntN(3)], n), make([]byte, rnd.IntN(tornMemTable/2))
			check(t, errors.Join(b.Put(key, Version{Timestamp: 2, Created: 2, Count: 1, Value: value}), b.Commit(), e.drain()))
		}
		switch rnd.IntN(8) {
		case 0, 1:
			check(t, e.Sync())
			c.synced.Store(uint64(n))
		case 2:
			check(t, flush(e))
		case 3:
			check(t, e.db.Compact(t.Context(), nil, []byte{0xff}, false))
		}
		c.vouched.Store(e.Durable())
		after(e)
	}
	check(t, e.Close())
}

// cutAtEachWrite calls found with what a power cut leaves before each of the disk's writes and syncs.
func cutAtEachWrite(d *disk.Disk, seed uint64, found func(op string, cut func() *disk.Disk)) vfs.FS {
	var mu sync.Mutex
	rnd := rand.New(rand.NewPCG(seed, 1))
	return errorfs.Wrap(d, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			found(fmt.Sprint(op.Kind, " ", op.Path), func() *disk.Disk {
				return d.Crash(disk.Loss{Power: rnd.IntN(5) > 0, Luck: []float64{0, 0.5, 0.9}[rnd.IntN(3)], Seed: rnd.Uint64()})
			})
		}
		return nil
	}))
}

// verify requires the state after one of the steps, and none before synced.
func (c *course) verify(fs vfs.FS, how string, synced, vouched uint64) {
	e, err := Open(fs, "db", Options{MemTableBytes: tornMemTable, Vouched: vouched, Damaged: func(err error) { c.t.Errorf("%s: %v", how, err) }})
	if err != nil {
		c.t.Errorf("%s: %v", how, err)
		return
	}
	n, _ := strconv.Atoi(strings.Trim(metadata(c.t, e, "n"), "n= "))
	state, err := digestOf(e)
	if err = errors.Join(err, e.Close()); err != nil || uint64(n) < synced || state != c.states[n] {
		c.t.Errorf("%s: it is at step %d, and had synced %d; its data is right: %v; %v", how, n, synced, state == c.states[n], err)
	}
}

// verifyTwice leaves Pebble no room to flush what it has recovered, and so needs the old logs again.
func (c *course) verifyTwice(d *disk.Disk, how string, synced, vouched uint64) {
	c.verify(steadyDisk{d, 0}, how, synced, vouched)
	c.verify(steadyDisk{d, 0}, how+", and then a restart", synced, vouched)
}

var (
	tornSeeds = flag.Uint64("torn.seeds", 1, "how many seeds TestPowerCutsThatTearAnyWriteCostNothingSynced plays")
	tornSteps = flag.Int("torn.steps", 10, "how many steps each of them takes")
)

// Any of the sectors that were not synced may outlast a cut. Some cuts are followed by another at each write of the recovery.
func TestPowerCutsThatTearAnyWriteCostNothingSynced(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens hundreds of engines, which is slow under the race detector")
	}
	t.Parallel()
	const secondEvery = 50
	for seed := range *tornSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &course{t: t, seed: seed}
			c.play(vfs.NewMem(), func(e *Engine) { c.states = append(c.states, must(digestOf(e))) })
			c, cuts := &course{t: t, seed: seed, states: c.states}, uint64(0)
			c.play(cutAtEachWrite(disk.New(), seed, func(op string, cut func() *disk.Disk) {
				synced, vouched := c.synced.Load(), c.vouched.Load()
				if cuts++; cuts%secondEvery != 0 {
					c.verifyTwice(cut(), op, synced, vouched)
					return
				}
				c.verify(cutAtEachWrite(cut(), cuts, func(second string, cut func() *disk.Disk) {
					c.verify(cut(), op+", and then "+second, synced, vouched)
				}), op, synced, vouched)
			}), func(*Engine) {})
			t.Log(cuts, "cuts")
		})
	}
}

// A large batch is committed while an ingest is under way, and the power goes before either is flushed.
func TestRecoveryNeedsNoLogOnceItHasBegunAnother(t *testing.T) {
	t.Parallel()
	const memTable = 256 << 10
	install := func(t *testing.T, e *Engine, _ func()) { installWithMeta(t, e, sender(t, sizes["large"]), "n") }
	for name, c := range map[string]struct {
		ingest                 func(t *testing.T, e *Engine, begin func())
		deletions, memTableNow int
	}{
		"after an install":     {install, 1500, memTable},
		"after a cut":          {cutUnderAClear, 1500, memTable},
		"and with less memory": {install, 200, memTable / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wrecks := cutsAfterAnIngest(t, Options{MemTableBytes: memTable}, c.ingest, c.deletions)
			equal(t, len(wrecks) > 0, true)
			for i, wreck := range wrecks {
				e := must(Open(steadyDisk{wreck, 0}, "db", Options{MemTableBytes: int64(c.memTableNow)}))
				if left := e.db.Metrics().MemTable.Count - 1; left > 0 {
					t.Errorf("after cut %d, %d memtables still need their logs", i, left)
				}
				check(t, e.Close())
			}
		})
	}
}

// cutUnderAClear cuts a table where a buffer has a deletion. If that were in a memtable, Pebble would log the cut as it does an ingest.
func cutUnderAClear(t *testing.T, e *Engine, begin func()) {
	for _, prefixes := range []string{"m", "az"} {
		for _, prefix := range prefixes {
			fill(t, e, string(prefix), maxPointClear+1, 1)
		}
		check(t, flush(e))
	}
	b := e.NewBatch()
	check(t, errors.Join(b.Clear(span("l", "n")), b.Commit(), e.Sync()))
	e.space.refused.Store(&removal{upper: []byte{0xff}})
	begin()
	equal(t, e.space.cutRefused(), true)
	check(t, e.Sync())
}

// cutsAfterAnIngest returns what power cuts leave once an ingest has begun, which it has at the latest when it links a table.
// A batch of deletions races it, and nothing is flushed until it has returned.
func cutsAfterAnIngest(t *testing.T, options Options, ingest func(*testing.T, *Engine, func()), deletions int) (wrecks []*disk.Disk) {
	var (
		e         *Engine
		racer     sync.WaitGroup
		begun     atomic.Bool
		race      sync.Once
		flushable = make(chan struct{})
	)
	cutting := cutAtEachWrite(disk.New(), 0, func(_ string, cut func() *disk.Disk) {
		if begun.Load() {
			wrecks = append(wrecks, cut())
		}
	})
	e = must(Open(errorfs.Wrap(cutting, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind == errorfs.OpLink && !strings.Contains(op.Path, newTablePrefix):
			begun.Store(true)
		case begun.Load() && op.Kind == errorfs.OpCreate && isTable(op.Path):
			<-flushable
		case begun.Load() && strings.HasSuffix(op.Path, ".log"):
			race.Do(func() {
				racer.Go(func() {
					b := e.db.NewBatch()
					for i := range deletions {
						_ = b.Delete(numbered("mx", i), nil)
					}
					check(t, errors.Join(e.commit(b), e.syncSteps()))
				})
				time.Sleep(50 * time.Millisecond) // for it to get in line
			})
		}
		return nil
	})), "db", options))
	ingest(t, e, func() { begun.Store(true) })
	close(flushable)
	racer.Wait()
	check(t, e.Close())
	return wrecks
}
