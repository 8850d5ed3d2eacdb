package sim

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// Node is a machine: a disk, a clock, and at times a process that runs a store.
type Node struct {
	Name string
	// Machine is the name that it gives its machine, if that is not Name.
	Machine string
	// Skew is how far its wall clock is off, besides what its rates have gained.
	Skew  time.Duration
	rates rates
	// Draining and Leaving are what the operator has asked of it.
	Draining, Leaving bool

	c           *Cluster
	zone        string
	region      int
	disk        *disk.Disk
	syncCounter syncCounter
	marks       []*atomic.Uint64
	identity    *identity // of the store that it ran last
	process     *process  // nil while it is down
	links       map[*Node]*link
	everCut     bool
	firewalls   int
	space       storeenv.Space
	// addr and seeds are its --advertise and --join, and refused is set while it
	// will not start on its folder. They matter only with Config.Mistakes.
	addr    string
	seeds   []string
	refused bool
	// build, unless 0, takes the place of Config.Build at its next start.
	build version.Version
	// retired nodes are never started again.
	retired bool
	// damaged is set once its disk has been harmed. No other may set its store aside.
	damaged bool

	// slowDisk and slowLinks are added to each task, and each batch either way.
	slowDisk, slowLinks Delay
	// starved is its wait for a processor, and stutter tells one Stutter from the next.
	starved Delay
	stutter *int
	holds   []*Hold
	evicted []*keys.Span
	// hushed is the range, if any, of which gossip tells it nothing.
	hushed uint64
	// onCrash is told when a trap or a disk error has ended the process.
	onCrash func()
	trap    *trap
	claim   *claim
}

// syncCounter is the shared memory of R19.
type syncCounter struct{ store, incarnation, seq, peak, stop uint64 }

func (c syncCounter) of(store uint64) (incarnation, seq uint64) {
	if c.store != store {
		return 0, 0
	}
	return c.incarnation, c.seq
}

// Crash is a way for a process to end.
type Crash int

const (
	// Kill ends only the process.
	Kill Crash = iota
	// LoseWrites also drops unsynced writes, yet keeps the sync counter. A machine
	// cannot do that, but a network volume can.
	LoseWrites
	// PowerLoss drops unsynced writes and the sync counter.
	PowerLoss
)

func (k Crash) String() string { return [...]string{"kill", "lose-writes", "power-loss"}[k] }

type trap struct {
	crash               Crash
	fails, inEngineSync bool
}

// Store returns the running store, or nil. It is for looking, not for changing.
func (n *Node) Store() *store.Store {
	if n.process == nil {
		return nil
	}
	return n.process.store
}

// ID returns the ID of the store that the node ran last.
func (n *Node) ID() uint64 { return n.identity.id }

// act runs fn now as part of the node's process, if there is one.
func (n *Node) act(fn func(*process)) {
	if p := n.process; p != nil {
		p.run(func() { fn(p) })
	}
}

func (n *Node) loss(kind Crash) disk.Loss {
	return disk.Loss{Power: kind != Kill, Luck: pick(n.c, 0, 0.5, 0.9), Seed: n.c.rnd.Uint64()}
}

// Crash ends the process now.
func (n *Node) Crash(kind Crash) {
	if n.process != nil {
		n.c.Logf("%s: %v", n.Name, kind)
		n.end(kind, n.disk.Crash(n.loss(kind)))
	}
}

func (n *Node) end(kind Crash, left *disk.Disk) {
	n.disk.Set(nil)
	n.process.stop()
	n.process, n.disk, n.trap = nil, left, nil
	if kind == PowerLoss {
		n.syncCounter, n.c.unproven = syncCounter{}, true
	}
	if kind != Kill { // scripts lose writes to have a replica forget what it had applied
		n.marks = nil
	}
}

// CrashAt has the process end at a disk operation, after the given number have
// passed (see disk.Trap). It may be called before Start. Counting the state
// engine's operations too gives up exact replay.
func (n *Node) CrashAt(after int, kind Crash, engineToo bool) {
	n.trap = &trap{crash: kind}
	n.disk.Set(&disk.Trap{After: after, Untimed: engineToo, Loss: n.loss(kind)})
}

// FailAt makes one disk operation outside the state engine return an error. If
// the store gives up over it, the process ends in the given way.
func (n *Node) FailAt(after int, kind Crash) {
	n.trap = &trap{crash: kind, fails: true}
	n.disk.Set(&disk.Trap{After: after, Fail: true})
}

// FailEngineSync is FailAt for the state engine's next sync task.
func (n *Node) FailEngineSync(kind Crash) {
	n.trap = &trap{crash: kind, fails: true, inEngineSync: true}
}

// Disarm cancels CrashAt, FailAt and FailEngineSync.
func (n *Node) Disarm() {
	if p := n.process; p != nil && !p.alive() {
		p.run(func() {}) // the trap has sprung during another node's call, and is yet to be noticed
	}
	n.disk.Set(nil)
	n.trap = nil
}

// SetSpace says how much room the disk has, which a restart does not change.
func (n *Node) SetSpace(space storeenv.Space) {
	n.space = space
	n.act(func(p *process) { p.store.SetSpace(space) })
}

// Corrupt changes the newest value of a key behind the store's back, as a bad
// memory chip might have before any checksum was taken.
func (n *Node) Corrupt(key []byte) error {
	n.c.Logf("%s: %s is corrupted", n.Name, key)
	n.c.corrupted = true
	b := n.Store().Engine().NewBatch()
	v, err := b.Get(key, math.MaxInt64, mvcc.Tombstones{})
	if err != nil {
		return err
	}
	v.Value = append([]byte(n.Name[:1]), v.Value[1:]...) // damage keeps the length
	b.Damage(key, v)
	return errors.Join(b.Commit(), n.Store().Engine().Sync())
}

// Stored returns the newest value that the node's engine has of a key, whether or not it would serve it.
func (n *Node) Stored(key []byte) ([]byte, error) {
	v, err := n.Store().Engine().NewBatch().Get(key, math.MaxInt64, mvcc.Tombstones{})
	return v.Value, err
}

// Backup returns a copy of the node's data folder.
func (n *Node) Backup() *disk.Disk { return n.disk.Crash(disk.Loss{}) }

// Restore replaces the data folder of a node that is down with a backup.
func (n *Node) Restore(backup *disk.Disk) {
	n.c.Logf("%s: restored from a backup", n.Name)
	n.disk, n.c.unproven, n.c.forgot = backup.Crash(disk.Loss{}), true, true
}

// Wipe empties the disk of a node that is down. The operator declares the old
// store gone as the new one starts, or with Config.Mistakes when the storm is over.
func (n *Node) Wipe() {
	n.c.Logf("%s: wiped", n.Name)
	n.disk, n.c.unproven, n.c.forgot = disk.New(), true, true
}

// Retire ends the node for good, and has the operator declare its store Gone.
func (n *Node) Retire() {
	n.Crash(Kill)
	n.c.Logf("%s: declared gone", n.Name)
	n.retired = true
	if n.identity != nil { // or it has refused its folder, and never ran a store
		n.c.declareGone(n.identity)
	}
}

// Staged returns what is in the staging folder, as counted on the disk.
func (n *Node) Staged() (files int, bytes int64) { return n.disk.Usage(stagingDir) }

// Work is something that a process has been asked to do.
type Work struct {
	// Task is the kind of a background task, or "" for anything else.
	Task string
	// Loop is the number of a store's loop, or -1 for anything else.
	Loop int
}

// A Hold keeps some of a node's work from running.
type Hold struct {
	node  *Node
	match func(Work) bool
	held  []func()
}

// Hold stops the work that matches, until Release. It outlasts a restart.
func (n *Node) Hold(match func(Work) bool) *Hold {
	h := &Hold{node: n, match: match}
	n.holds = append(n.holds, h)
	return h
}

// Pause holds everything, as SIGSTOP does.
func (n *Node) Pause() *Hold { return n.Hold(func(Work) bool { return true }) }

// Held returns how many pieces of work are waiting.
func (h *Hold) Held() int { return len(h.held) }

// Step lets the oldest piece of work run now, and reports whether there was one.
func (h *Hold) Step() bool {
	if len(h.held) == 0 {
		return false
	}
	defer h.node.c.catch()
	next := h.held[0]
	h.held = h.held[1:]
	next()
	return true
}

// Release ends the hold. What it held runs at once, in order.
func (h *Hold) Release() {
	h.node.holds = slices.DeleteFunc(h.node.holds, func(o *Hold) bool { return o == h })
	for _, fn := range h.held {
		h.node.c.After(0, fn)
	}
	h.held = nil
}

func (n *Node) holding(w Work) *Hold {
	for _, h := range n.holds {
		if h.match(w) {
			return h
		}
	}
	return nil
}

// responsive reports whether the node would answer a packet.
func (n *Node) responsive() bool { return n.process != nil && n.holding(otherWork) == nil }
