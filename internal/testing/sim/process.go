package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/testing/sim/disk"
	"github.com/seamkv/seam/internal/txn/recovery"
)

const (
	dataDir    = "data"
	engineDir  = dataDir + "/state"
	stagingDir = dataDir + "/staged"

	parityEvery = 5 * time.Second

	// epoch is the wall clock when a run begins. It is round, so that a timestamp
	// can be read as virtual time.
	epoch = int64(1e18)
)

var otherWork = Work{Loop: -1}

// A process is one start of a store, and that store's Runtime and Network.
type process struct {
	// leapt is how far its monotonic clock has got ahead.
	leapt time.Duration

	c     *Cluster
	node  *Node
	disk  *disk.Disk
	store *store.Store
	born  time.Duration
	ended bool
	// versions are those that its store may use.
	versions storeenv.Versions
	// failure may be set by the state engine's goroutines.
	failure atomic.Pointer[error]
	dying   bool
	halted  []*store.ReplicaError
	// earlierMarks are those of the node's last process.
	earlierMarks []*atomic.Uint64

	// due is when each loop will next run.
	due   map[int]time.Duration
	tasks map[uint64]func()
	// unanswered counts the requests that it has taken.
	unanswered int
	// asked are the calls that were made of it alone, and so end with it.
	asked []*Call

	keeper      *farewell.Keeper
	coordinator *Coordinator
	directory   *directory.Table
	view        view
	// member is nil without Config.Mistakes.
	member *member
}

// Start starts the node's process, unless it has one.
func (n *Node) Start() { n.start(nil) }

// start takes the failures that a real node, which only opens its store again, would remember.
func (n *Node) start(halted []*store.ReplicaError) {
	if n.process != nil || n.retired {
		return
	}
	c := n.c
	defer c.catch()
	proof, mayOpen := n.claimFarewell()
	if !mayOpen {
		return
	}
	p := &process{
		c: c, node: n, disk: n.disk, born: c.now, directory: directory.New(),
		due: make(map[int]time.Duration), tasks: make(map[uint64]func()), view: newView(), halted: halted,
	}
	p.earlierMarks, n.marks = n.marks, nil
	p.disk.Untimed(engineDir, nil)
	p.disk.Watch(func(data []byte) { c.watch.stored(n, data) })
	c.Logf("%s: starting", n.Name)
	if c.config.Damage {
		p.disk.Faithful()
	}
	var err error
	p.coordinator = c.NewCoordinator(n.Name)
	p.coordinator.node = p
	config := store.Config{
		FS: p.disk, Dir: dataDir, Settings: c.config.Settings, Workers: c.config.Workers, Seed: c.rnd.Uint64(),
		Runtime: p, Network: p, Directory: p.directory, Logger: c.trace.logger(n.Name),
		Cluster: func() *placement.Cluster { return p.view.cluster }, ReconcileShare: c.config.ReconcileShare, FeignedReplicas: c.config.FeignedReplicas,
		Recoverer: recovery.New(recovering{p.coordinator}), Halted: p.halted, Uncached: n.uncached(), SystemPolled: c.config.Pins || c.config.Policies || c.config.Expiry,
		SyncCounter: func(id uint64) (store.SyncCounter, error) { return syncCounterOf{p, id}, nil }, Farewell: proof,
	}
	p.versions = storeenv.Versions{Newest: cmp.Or(n.build, c.config.Build, version.Newest), Cluster: p.clusterVersion}
	config.Versions, config.Counted, config.OnEarlyDrop = p.versions, n.folder().Counted, c.noteEarlyDrop
	// The values are tiny. Each start draws the line anew, so a store comes to have them in value files and in tables, side by side.
	config.ApartFrom = [...]int{1, 1, 20, 1 << 20}[config.Seed>>8%4]
	if c.config.UnevenWorkers {
		config.Workers = 1 + int(config.Seed%3)
		config.AlwaysLate = config.Seed%2 == 0
	}
	if c.config.Still {
		config.Settings.NodeSlowFactor = 0
	}
	p.store, err = p.open(config)
	for try := 0; try < 2 && (n.setAside(err) || n.mended(err)); try++ {
		p.failure.Store(nil)
		config.Seed = c.rnd.Uint64()
		p.store, err = p.open(config)
	}
	if n.refused = errors.Is(err, errRefused); n.refused {
		n.Disarm()
		n.disk = n.disk.Crash(disk.Loss{})
		return
	} else if err != nil {
		c.Failf("%s cannot open its store: %w", n.Name, err)
		return
	}
	n.process, p.keeper = p, farewell.NewKeeper(p.store)
	p.resumed(proof)
	p.store.SetSpace(n.space)
	p.disk.Untimed(engineDir, p.store.Engine().Syncs)
	p.run(func() {
		if p.alive() {
			c.register(n, p.store.ID())
			p.hearGossip(true)
		}
		if config.SystemPolled {
			p.after(0, otherWork, p.poll)
		}
		if c.config.Expiry {
			p.after(0, otherWork, (&marker{process: p}).step)
		}
		if c.config.Damage {
			p.after(parityEvery, otherWork, p.saveParity)
		}
		p.startGathering()
		for loop := range p.store.Loops() {
			p.Wake(loop)
		}
	})
}

// saveParity ignores an error, as a node does. Only damage has a use for it.
func (p *process) saveParity() {
	_ = p.store.SaveParity()
	p.after(parityEvery, otherWork, p.saveParity)
}

// alive is false from the instant of a crash, which may be in the middle of a
// call into the store. Nothing that the store does from then on has any effect.
func (p *process) alive() bool { return !p.ended && p.disk.Wreck() == nil }

// after schedules a call into the store.
func (p *process) after(d time.Duration, w Work, fn func()) {
	p.c.After(d, func() { p.offer(w, fn) })
}

// offer makes a call into the store now, unless such work is being held.
func (p *process) offer(w Work, fn func()) {
	if h := p.node.holding(w); h != nil && !p.ended {
		h.held = append(h.held, func() { p.run(fn) })
	} else {
		p.run(fn)
	}
}

// run makes a call into the store, and deals with a crash or failure in it.
func (p *process) run(fn func()) {
	if p.ended {
		return
	}
	fn()
	n := p.node
	if wreck := p.disk.Wreck(); wreck != nil {
		p.c.Logf("%s: %v at a disk operation", n.Name, n.trap.crash)
		n.end(n.trap.crash, wreck)
		n.crashed()
	} else if err := p.failure.Load(); err != nil && !p.dying {
		p.dying = true
		p.giveUp(*err)
	} else {
		p.checkMembership()
	}
}

func (n *Node) crashed() {
	if n.onCrash != nil {
		n.onCrash()
	}
}

// giveUp ends a process whose store has failed. It waits a little, to give the
// store the chance to say something that it should not.
func (p *process) giveUp(err error) {
	n := p.node
	if errors.Is(err, seampb.ErrEnded) {
		p.reopenEnded()
		return
	}
	if n.damaged && !errors.Is(err, store.ErrUndecodable) {
		p.replace(err)
		return
	}
	if n.trap == nil || !n.trap.fails || !strings.Contains(err.Error(), disk.ErrInjected.Error()) {
		p.c.Failf("%s failed: %w", n.Name, err)
		return
	}
	kind := n.trap.crash
	p.c.After(p.c.between(time.Millisecond, 300*time.Millisecond), func() {
		if !p.ended {
			n.Crash(kind)
			n.crashed()
		}
	})
}

// stop closes the store, which frees the engine's memory and goroutines.
func (p *process) stop() {
	p.ended = true
	p.c.counts.addStore(p.store.Stats())
	for _, call := range p.asked {
		if call.Response == nil {
			call.finish(unanswered())
		}
	}
	p.coordinator.Kill()
	for len(p.tasks) > 0 {
		for _, id := range slices.Sorted(maps.Keys(p.tasks)) {
			p.runTask(id)
		}
	}
	if err := p.store.Close(); err != nil && p.failure.Load() == nil && !p.node.damaged {
		p.c.Failf("closing %s: %w", p.node.Name, err)
	}
}

func (p *process) Wall() int64 {
	r := p.node.rates
	return epoch + int64(p.c.now+p.node.Skew+gained(r.wall, p.c.now-r.since))
}

func (p *process) Mono() time.Duration {
	r := p.node.rates
	return p.c.now - p.born + p.leapt + gained(r.mono, p.c.now-max(r.since, p.born)) + time.Microsecond
}

func (p *process) Fail(err error) { p.failure.CompareAndSwap(nil, &err) }

func (p *process) Wake(loop int) {
	if !p.ended {
		p.runLoopBy(loop, p.c.now)
	}
}

// runLoopBy has a loop run soon after the given time, unless it is due earlier.
func (p *process) runLoopBy(loop int, at time.Duration) {
	if due, ok := p.due[loop]; ok && due <= at {
		return
	}
	p.due[loop] = at
	wait := max(0, at-p.c.now) + p.c.draw(p.c.Pace.Wake) + p.node.turn()
	stands := func() bool { due, ok := p.due[loop]; return ok && due == at }
	p.c.After(wait, func() {
		if !stands() {
			return
		}
		p.offer(Work{Loop: loop}, func() {
			delete(p.due, loop)
			next := min(p.store.Run(loop), p.Mono()+time.Hour)
			p.runLoopBy(loop, p.c.now+max(0, next-p.Mono())*100/time.Duration(100+p.node.rates.mono))
		})
	})
}

func (p *process) Go(task store.Task, fn func()) {
	p.c.seq++
	id := p.c.seq
	p.tasks[id] = fn
	if !p.ended {
		wait := p.c.draw(p.c.Pace.Task) + p.c.draw(p.node.slowDisk) + p.node.turn()
		if task == store.TaskFetch {
			wait += p.c.draw(p.c.Pace.Fetch)
		}
		p.after(wait, Work{Task: task.String(), Loop: -1}, func() {
			if t := p.node.trap; t != nil && t.inEngineSync && task == store.TaskSync {
				t.inEngineSync = false
				p.disk.Set(&disk.Trap{Fail: true, Untimed: true, Suffix: ".log"})
			}
			p.runTask(id)
		})
	}
}

func (p *process) runTask(id uint64) {
	fn := p.tasks[id]
	delete(p.tasks, id)
	fn()
}

// syncCounterOf is a process's mapping of its node's sync counter.
type syncCounterOf struct {
	p     *process
	store uint64
}

func (w syncCounterOf) Load() (incarnation, seq uint64) {
	return w.p.node.syncCounter.of(w.store)
}

func (w syncCounterOf) Store(incarnation, seq uint64) {
	if w.p.alive() {
		w.p.node.syncCounter = syncCounter{w.store, incarnation, seq, w.Peak(), 0}
		w.p.c.reached[incarnation] = max(w.p.c.reached[incarnation], seq)
	}
}

func (w syncCounterOf) Peak() uint64 {
	if c := w.p.node.syncCounter; c.store == w.store {
		return c.peak
	}
	return 0
}

func (w syncCounterOf) SetPeak(peak uint64) {
	if c := &w.p.node.syncCounter; w.p.alive() && c.store == w.store {
		c.peak = peak
	}
}

var _ store.PeakCounter = syncCounterOf{}

// clusterVersion is that of the build, unless the process runs the membership protocol.
func (p *process) clusterVersion() version.Version {
	if p.member == nil {
		return p.versions.Newest
	}
	return p.member.View(p.c.time()).Version
}
