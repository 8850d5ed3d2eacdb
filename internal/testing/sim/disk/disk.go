// Package disk is a file system in memory that loses, in a crash, what a real
// one may lose, and loses the same for the same seed.
//
// Pebble's own crashable MemFS cannot serve: it draws random numbers in map
// order, and what it keeps depends on how far Pebble's goroutines have got.
package disk

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// ErrInjected is the error of an operation that was made to fail.
var ErrInjected = errors.New("injected disk error")

// Disk implements vfs.FS. It is safe for concurrent use.
type Disk struct {
	mu   sync.Mutex
	root *inode

	// See Untimed.
	untimed  string
	barriers func() uint64
	passed   uint64
	deferred []func()
	// faithful is set by Faithful.
	faithful bool
	recent   []written
	deleted  map[string][]byte

	trap    *Trap
	wreck   atomic.Pointer[Disk]
	watcher func(data []byte)
}

// New returns an empty disk.
func New() *Disk { return &Disk{root: newDir()} }

// Untimed names a folder that is written by goroutines which the simulator
// does not schedule. So that their timing cannot show, a crash rewinds the
// folder to what had been fsynced when barriers last changed. That is a state
// which a real crash could leave, if nobody relies on a write to the folder
// before barriers has counted it. With nil barriers every fsync counts at once.
func (d *Disk) Untimed(dir string, barriers func() uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.untimed, d.barriers = dir, barriers
	if barriers != nil {
		d.passed = barriers()
	}
}

// Faithful has a crash treat the untimed folder like any other, at the price of exact
// replay. It outlasts crashes.
func (d *Disk) Faithful() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faithful = true
	d.runDeferred()
}

func (d *Disk) isUntimed(path string) bool {
	rest, ok := strings.CutPrefix(path, d.untimed)
	return ok && d.untimed != "" && (rest == "" || rest[0] == '/')
}

// persist carries out an fsync of path, or defers it to the next barrier.
func (d *Disk) persist(path string, effect func()) {
	if d.barriers == nil || d.faithful || !d.isUntimed(path) {
		effect()
		return
	}
	d.passBarriers()
	d.deferred = append(d.deferred, effect)
}

func (d *Disk) passBarriers() {
	if d.barriers == nil {
		return
	}
	if n := d.barriers(); n != d.passed {
		d.passed = n
		d.runDeferred()
	}
}

func (d *Disk) runDeferred() {
	for _, effect := range d.deferred {
		effect()
	}
	d.deferred = nil
}

// Watch has fn called with each write outside the untimed folder, when an
// fsync makes it durable.
func (d *Disk) Watch(fn func(data []byte)) { d.watcher = fn }

// Loss says what a crash does to writes that were not fsynced.
type Loss struct {
	// Power is false if only the process dies. Its writes then stay, and stay
	// as exposed to a later power loss as they were.
	Power bool
	// Luck is the chance that each sector, and each further change to a
	// folder, outlives a power loss.
	Luck float64
	Seed uint64
}

// Crash returns the disk as it would be found after a crash at this moment.
// The original is not affected.
func (d *Disk) Crash(loss Loss) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.crash(loss)
}

func (d *Disk) crash(loss Loss) *Disk {
	d.passBarriers()
	c := copier{disk: d, copies: make(map[*inode]*inode)}
	return &Disk{root: c.copy(d.root, "", loss), untimed: d.untimed, faithful: d.faithful, recent: slices.Clone(d.recent), deleted: maps.Clone(d.deleted)}
}

// A Trap springs at one operation. The operations that count are those that
// change a folder, and the moments just before and just after each fsync. A
// crash before a write needs no trap of its own: it is a crash that loses it.
type Trap struct {
	// After is the number of operations to let pass.
	After int
	// Untimed counts operations in the untimed folder too, at the price of
	// exact replay.
	Untimed bool
	// Suffix leaves out the files whose names end otherwise.
	Suffix string
	// Fail makes the operation return ErrInjected. Otherwise the disk crashes
	// with Loss, and Wreck returns what is left.
	Fail bool
	Loss Loss
}

// Set replaces the disk's trap. Nil removes it.
func (d *Disk) Set(t *Trap) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trap = t
}

// Wreck returns what a trap's crash left, or nil if there was none. The disk
// itself goes on working, so that its user can be shut down in good order.
func (d *Disk) Wreck() *Disk { return d.wreck.Load() }

// step counts one operation against the trap.
func (d *Disk) step(path string) error {
	t, untimed := d.trap, d.isUntimed(path)
	if t == nil || untimed && !t.Untimed || !strings.HasSuffix(path, t.Suffix) {
		return nil
	}
	if t.After--; t.After >= 0 {
		return nil
	}
	d.trap = nil
	if t.Fail {
		return ErrInjected
	}
	if t.Untimed {
		d.runDeferred()
	}
	d.wreck.CompareAndSwap(nil, d.crash(t.Loss))
	return nil
}

// Usage returns the number of files under dir, and the sum of their sizes.
func (d *Disk) Usage(dir string) (files int, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var visit func(*inode)
	visit = func(n *inode) {
		if !n.isDir() {
			files++
			bytes += int64(len(n.data))
		}
		for _, child := range n.entries {
			visit(child)
		}
	}
	if n := d.find(dir); n != nil {
		visit(n)
	}
	return files, bytes
}

// A copier builds what a crash leaves.
type copier struct {
	disk   *Disk
	copies map[*inode]*inode // keeps hard links linked
}

func (c *copier) copy(n *inode, path string, loss Loss) *inode {
	if n == nil {
		return nil
	}
	if done := c.copies[n]; done != nil {
		return done
	}
	if c.disk.isUntimed(path) && !c.disk.faithful {
		loss = Loss{Power: true}
	}
	// Each file has its own stream, so that none depends on the others.
	stream := uint64(0)
	for _, b := range []byte(path) {
		stream = stream*131 + uint64(b)
	}
	rnd := rand.New(rand.NewPCG(loss.Seed, stream))
	lucky := func() bool { return rnd.Float64() < loss.Luck }

	out := &inode{bad: slices.Clone(n.bad)}
	c.copies[n] = out
	switch {
	case n.isDir():
		c.copyDir(out, n, path, loss, lucky)
	case loss.Power:
		out.durable = n.afterPowerLoss(lucky)
		out.data = slices.Clone(out.durable)
	default:
		out.data, out.durable = slices.Clone(n.data), slices.Clone(n.durable)
		out.writes = slices.Clone(n.writes)
	}
	return out
}

func (c *copier) copyDir(out, n *inode, path string, loss Loss, lucky func() bool) {
	child := func(name string, of *inode) *inode {
		return c.copy(of, strings.TrimPrefix(path+"/"+name, "/"), loss)
	}
	out.durableEntries = make(map[string]*inode)
	for _, name := range slices.Sorted(maps.Keys(n.durableEntries)) {
		out.durableEntries[name] = child(name, n.durableEntries[name])
	}
	out.entries = maps.Clone(out.durableEntries)
	for _, ch := range n.changes {
		if loss.Power && !lucky() {
			break
		}
		ch.inode = child(ch.add, ch.inode)
		out.change(ch)
	}
	if loss.Power {
		out.sync(len(out.changes))
	}
}
