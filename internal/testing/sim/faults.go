package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// maxNodes is where a storm stops adding nodes, unless to replace one.
const maxNodes = 7

// A fault begins on a node and returns how to end it, or nil if it cannot begin.
type fault struct {
	name   string
	weight int
	begin  func(s *storm, n *Node) (end func())
}

var faults = []fault{
	{"crash", 6, (*storm).crash},
	{"crash at a disk operation", 6, (*storm).trap},
	{"aimed kill", 8, (*storm).aimKill},
	{"blackout", 1, (*storm).blackout},
	{"pause", 4, (*storm).pause},
	{"partition", 4, (*storm).partition},
	{"one-way partition", 3, (*storm).oneWay},
	{"cut link", 2, (*storm).cutLink},
	{"firewall", 1, (*storm).firewall},
	{"slow network", 3, (*storm).slowNetwork},
	{"lossy network", 2, (*storm).lossyNetwork},
	{"deaf to some ranges", 6, (*storm).deaf},
	{"slow disk", 3, (*storm).slowDisk},
	{"slow syncs everywhere", 2, (*storm).slowSyncs},
	{"starved processors", 2, (*storm).starve},
	{"stutter", 2, (*storm).stutter},
	{"stalled tasks", 4, (*storm).stallTasks},
	{"stalled worker", 4, (*storm).stallWorker},
	{"disk error", 2, (*storm).diskError},
	{"full disk", 1, (*storm).fullDisk},
	{"clock jump", 2, (*storm).clockJump},
	{"drain", 1, (*storm).drain},
	{"join", 1, (*storm).join},
	{"leave", 1, (*storm).leave},
	{"removal", 1, (*storm).remove},
	{"impatient operator", 2, (*storm).impatience},
	{"rollback", 3, (*storm).rollback},
	{"rewind", 3, (*storm).rewind},
	{"wipe", 1, (*storm).wipe},
	{"death", 1, (*storm).death},
}

func (s *storm) anyCrash() Crash { return pick(s.c, s.crashes...) }

func (s *storm) crash(n *Node) func() {
	if n.process == nil {
		return nil
	}
	n.Crash(s.anyCrash())
	return func() { s.restart(n) }
}

// restart starts a node, which now and then crashes again as it recovers.
func (s *storm) restart(n *Node) {
	s.resetClock(n)
	if n.process == nil && !n.retired && s.c.chance(0.15) {
		s.restartOnCrash(n)
		n.CrashAt(s.c.rnd.IntN(12), s.anyCrash(), false)
	}
	n.Start()
}

func (s *storm) restartOnCrash(n *Node) {
	n.onCrash = func() { s.after(s.c.between(time.Millisecond, 3*time.Second), func() { s.restart(n) }) }
}

func (s *storm) trap(n *Node) func() {
	if n.process == nil || n.trap != nil {
		return nil
	}
	s.restartOnCrash(n)
	n.CrashAt(s.c.rnd.IntN(30), s.anyCrash(), false)
	return func() {}
}

func (s *storm) diskError(n *Node) func() {
	if n.process == nil || n.trap != nil {
		return nil
	}
	s.restartOnCrash(n)
	if s.c.chance(0.3) {
		n.FailEngineSync(s.anyCrash())
	} else {
		n.FailAt(s.c.rnd.IntN(30), s.anyCrash())
	}
	return func() {}
}

func (s *storm) blackout(*Node) func() {
	kind := s.anyCrash()
	for _, n := range s.c.running() {
		n.Crash(kind)
		s.after(s.c.between(time.Millisecond, 2*time.Second), func() { s.restart(n) })
	}
	return func() {}
}

func (*storm) pause(n *Node) func() { return n.Pause().Release }

func (s *storm) partition(n *Node) func() {
	side := []*Node{n}
	if len(s.members()) > placement.Replication && s.c.chance(0.3) {
		side = append(side, pick(s.c, s.members()...))
	}
	rest := slices.DeleteFunc(s.members(), func(n *Node) bool { return slices.Contains(side, n) })
	out, in := s.c.Partition(side, rest), s.c.Partition(rest, side)
	return func() { out(); in() }
}

func (s *storm) oneWay(n *Node) func() {
	if s.c.chance(0.5) {
		return s.c.Cut([]*Node{n}, s.members())
	}
	return s.c.Cut(s.members(), []*Node{n})
}

func (s *storm) cutLink(n *Node) func() {
	pair := []*Node{n, pick(s.c, s.members()...)}
	return pick(s.c, s.c.Cut, s.c.Partition)(pair, pair[:1+s.c.rnd.IntN(2)])
}

func (s *storm) firewall(n *Node) func() { return s.c.Firewall(n) }

func (s *storm) slowness() Delay {
	return Delay{Usual: s.c.between(2*time.Millisecond, 200*time.Millisecond), Odds: 0.05, Worst: time.Second}
}

func (s *storm) slowNetwork(n *Node) func() {
	n.slowLinks = s.slowness()
	return func() { n.slowLinks = Delay{} }
}

func (s *storm) slowDisk(n *Node) func() {
	n.slowDisk = s.slowness()
	return func() { n.slowDisk = Delay{} }
}

// slowSyncs makes every disk so slow that the stores run far ahead of them, and some pass for sick.
func (s *storm) slowSyncs(*Node) func() {
	nodes, longest := s.members(), s.c.between(100*time.Millisecond, 2*time.Second)
	for _, n := range nodes {
		n.slowDisk = Delay{Usual: s.c.between(longest/4, longest)}
	}
	return func() {
		for _, n := range nodes {
			n.slowDisk = Delay{}
		}
	}
}

func (s *storm) lossyNetwork(*Node) func() {
	s.c.Pace.Loss = pick(s.c, 0.1, 0.3)
	return func() { s.c.Pace.Loss = s.c.config.Pace.Loss }
}

// deaf keeps some ranges' messages from a node. No network would pick so well,
// but it is the shortest way to a store on which neighbors are at different times.
func (s *storm) deaf(n *Node) func() {
	ranges, snapshots := s.c.rnd.Uint64(), s.c.chance(0.3)
	return pick(s.c, s.c.Hold, s.c.Drop)(func(p Packet) bool {
		if b := p.Batch; len(b.Messages) > 0 {
			return p.To == n && ranges>>(b.Messages[0].Range%64)&1 == 1
		}
		return p.To == n && p.Batch.Transfer != nil && snapshots
	}).Release
}

func (s *storm) stallTasks(n *Node) func() {
	task := pick(s.c, store.TaskLog, store.TaskSync, store.TaskRead, store.TaskSnapshot, store.TaskGC, store.TaskDrain).String()
	return n.Hold(func(w Work) bool { return w.Task == task }).Release
}

func (s *storm) stallWorker(n *Node) func() {
	if n.process == nil {
		return nil
	}
	loop := s.c.rnd.IntN(n.Store().Loops())
	return n.Hold(func(w Work) bool { return w.Loop == loop }).Release
}

func (s *storm) fullDisk(n *Node) func() {
	n.SetSpace(pick(s.c, storeenv.Full, storeenv.Exhausted, storeenv.Spent))
	return func() { n.SetSpace(storeenv.Ample) }
}

func (s *storm) clockJump(n *Node) func() {
	if wrong := s.c.clock.node; wrong != nil {
		wrong.Skew = s.c.wrongBy()
		if wrong.process != nil && s.c.clock.rnd.IntN(2) == 0 {
			wrong.Leap(wrong.Skew.Abs()) // with its wall clock, if that is ahead, as a broken oscillator would
		}
		return func() { wrong.Skew = 0 }
	}
	n.Skew = pick[time.Duration](s.c, 1, -1) * s.c.between(10*time.Millisecond, time.Hour)
	return func() { n.Skew = 0 }
}

func (*storm) drain(n *Node) func() {
	n.Draining = true
	return func() { n.Draining = false }
}

// staying counts the nodes that ranges can be placed on.
func (s *storm) staying() int {
	return len(slices.DeleteFunc(s.members(), func(n *Node) bool { return n.Leaving }))
}

func (s *storm) join(*Node) func() {
	if s.staying() >= maxNodes {
		return nil
	}
	s.c.Add()
	return func() {}
}

func (s *storm) leave(n *Node) func() {
	if n.Leaving {
		return nil
	}
	n.Leaving = true
	s.replace()
	return func() {}
}

func (s *storm) replace() {
	for s.staying() < s.c.mostReplicas() {
		s.c.Add()
	}
}

// lose claims the storm's one loss of a disk.
func (s *storm) lose(n *Node) bool {
	if s.lost != nil || s.c.young {
		return false
	}
	s.lost = n
	n.Crash(s.anyCrash())
	return true
}

func (s *storm) rollback(n *Node) func() {
	backup := s.backups[n.identity]
	if backup == nil || !s.lose(n) {
		return nil
	}
	n.Restore(backup)
	return func() { s.restart(n) }
}

func (s *storm) wipe(n *Node) func() {
	if !s.lose(n) {
		return nil
	}
	n.Wipe()
	s.wiped = true
	return func() { s.restart(n) }
}

// death leaves the node to be found dead, until the operator gets to it.
func (s *storm) death(n *Node) func() {
	if !s.lose(n) {
		return nil
	}
	n.retired = true
	s.replace()
	return n.Retire
}
