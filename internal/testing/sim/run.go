package sim

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Err is nil if every check held.
	Err error
	// Hash is the same whenever the seed is run on the same code.
	Hash   uint64
	Counts Counts
}

// One seed in auditedSeeds has the audit, which makes it slower.
const auditedSeeds = 3

// salvagedSeeds is the share of the runs that end in a salvage.
const salvagedSeeds = 0.15

// Run makes a cluster from a seed, and puts it through a few storms, and perhaps a lasting fault or a salvage.
func Run(seed uint64, log Log) Result {
	mix := mixOf(seed)
	config := mix.configure(randomConfig(seed))
	config.Log, config.Audit = log, seed%auditedSeeds == 0 && !config.Mistakes && !config.Damage
	rough := config.Pace
	config.Pace = Calm
	c := New(config)
	c.config.Pace = rough
	c.Logf("%d nodes of %d workers, %+v, %+v", config.Nodes, config.Workers, config.Settings, rough)
	backups := make(map[*identity]*disk.Disk)
	if c.watched, c.floored = mix.feeds, mix.floors; mix.backup {
		c.follower = &follower{c: c, bucket: backup.InMemory()}
	}
	for storms := pick(c, 1, 1, 2); storms > 0 && c.err == nil; storms-- {
		c.Pace = rough
		s := newStorm(c, backups)
		if config.Damage {
			s.addBadDisk()
		}
		c.runStorm(s, c.between(5*time.Second, 16*time.Second))
	}
	if c.err == nil && mix.backup {
		c.follower.restore()
	}
	if c.err == nil && mix.policies && !config.Damage && c.chance(0.5) {
		c.endureTwo()
	} else if c.err == nil && (mix.endures || !config.Damage && c.chance(0.5)) {
		c.endure()
	}
	if c.err == nil && !config.Damage && !config.Mistakes && c.chance(salvagedSeeds) {
		c.Pace = rough
		c.endInSalvage(newStorm(c, backups))
	}
	if c.err == nil && mix.backup {
		c.follower.standBy()
	}
	counts := c.Close()
	return Result{seed, c.Err(), c.Hash(), counts}
}

func (c *Cluster) runStorm(s *storm, length time.Duration) {
	defer c.catch()
	if c.config.Pins || c.config.Expiry { // history is kept for ten seconds at least, and some keys for longer
		length += 20 * time.Second
	}
	w := newWorkload(c)
	if w.start(); c.watched {
		w.startFeeds()
	}
	c.spy, c.young = s.ambush, len(c.Nodes) < placement.Replication
	if c.terms == nil && !c.young && !c.config.Mistakes {
		c.terms = termWatch{}
	}
	if c.young && c.chance(0.7) {
		s.rewind(pick(c, c.Nodes...))
	}
	s.after(s.gap, s.blow)
	s.after(time.Duration(c.rnd.Int64N(int64(length))), s.rehearse)
	if c.follower != nil {
		c.follower.follow(w, c.now+length)
	} else {
		c.RunFor(length)
	}
	w.stopped = true
	if c.Judge(); c.err == nil {
		s.end()
	}
}

// randomConfig makes everything so small that ranges split and merge, logs are
// truncated and history is collected all the time.
func randomConfig(seed uint64) Config {
	c := &Cluster{rnd: rand.New(rand.NewPCG(seed, 1))}
	s := settings.Default()
	s.RangeMaxBytes = pick[int64](c, 1<<10, 3<<10, 16<<10)
	s.RangeMinBytes = s.RangeMaxBytes / pick[int64](c, 3, 8, 1000)
	s.RangeMergeAfter = pick(c, 0, 300*time.Millisecond, 3*time.Second)
	s.RangeSplitLoad = pick[int64](c, 50, s.RangeSplitLoad, s.RangeSplitLoad)
	s.RangeColdLoad = min(s.RangeColdLoad, s.RangeSplitLoad/4)
	s.RangeCheckEvery = time.Second
	s.LogMaxEntries = pick[int64](c, 4, 16, 64, 1000)
	s.LogMaxBytes = pick[int64](c, 64<<10, 1<<20)
	s.HistoryKeep = pick(c, 500*time.Millisecond, 2*time.Second, 10*time.Second)
	s.NodeDeadAfter = pick(c, 2*time.Second, 5*time.Second, time.Minute)
	s.NodeMemory = pick[int64](c, 1<<20, 16<<20)
	s.SnapshotBudget = pick[int64](c, 4<<10, 32<<10, 1<<20)
	s.SnapshotRate = pick[int64](c, 100<<10, s.SnapshotRate)

	pace := Calm
	pace.Wake.Odds, pace.Wake.Worst = pick(c, 0, 0.01, 0.1), pick(c, 5*time.Millisecond, 100*time.Millisecond)
	pace.Task.Odds, pace.Task.Worst = pick(c, 0, 0.02, 0.3), pick(c, 20*time.Millisecond, 400*time.Millisecond)
	pace.Link.Odds, pace.Link.Worst = pick(c, 0, 0.01, 0.1), pick(c, 5*time.Millisecond, 100*time.Millisecond)
	pace.Loss, pace.Repeat, pace.Reorder = pick(c, 0, 0, 0.003, 0.03), pick(c, 0, 0, 0.02), pick(c, 0, 0, 0.003, 0.03)
	pace.Damage = pick(c, 0, 0.1)

	keys := make([]string, pick(c, 24, 100))
	for i := range keys {
		keys[i] = fmt.Sprintf("k%02d", i)
	}
	return Config{
		Seed: seed, Nodes: pick(c, 1, 2, 2, 3, 3, 3, 3, 3, 4, 4, 5, maxNodes), Workers: pick(c, 1, 2, 3), UnevenWorkers: seed%3 == 1, Zones: pick(c, 1, 3),
		Settings: s, Keys: keys, Pace: pace, ReconcileShare: time.Duration(seed%2) * time.Second,
	}
}

// RunAll runs seeds on several goroutines, and calls each with every result, one
// at a time, until it returns false. With twice, a seed fails unless it replays exactly.
func RunAll(seeds iter.Seq[uint64], parallel int, twice bool, each func(Result) bool) {
	var (
		mu      sync.Mutex
		stopped atomic.Bool
		wg      sync.WaitGroup
	)
	slots := make(chan struct{}, parallel)
	for seed := range seeds {
		if slots <- struct{}{}; stopped.Load() {
			break
		}
		wg.Go(func() {
			defer func() { <-slots }()
			result := Run(seed, Log{})
			if twice && !mixOf(seed).damage && result.Err == nil && Run(seed, Log{}).Hash != result.Hash {
				result.Err = errors.New("to replay exactly")
			}
			mu.Lock()
			defer mu.Unlock()
			if !stopped.Load() && !each(result) {
				stopped.Store(true)
			}
		})
	}
	wg.Wait()
}

// Seeds counts up from first.
func Seeds(first uint64, count int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := 0; i < count && yield(first+uint64(i)); i++ {
		}
	}
}
