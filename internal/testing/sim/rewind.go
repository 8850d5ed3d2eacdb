package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// A rewind tries to put a range's past back together. At one moment a node's disk is
// copied and another node stops. The rest go on, and change members as fast as they can.
// Then the copy is restored and the stopped node returns, while most of those that know
// better go down. Faults drawn one by one almost never line up like this.
type rewind struct {
	*storm
	restored, stale *Node
	backup          *disk.Disk
	// moving are the nodes that have been asked to leave for a while.
	moving []*Node
	ended  bool
}

// rewind begins either at once, or as the next change of members reaches a follower.
func (s *storm) rewind(n *Node) func() {
	if s.lost != nil || n.process == nil {
		return nil
	}
	s.lost = n
	w, c := &rewind{storm: s, restored: n}, s.c
	if other := pick(c, s.members()...); other != n && c.chance(0.5) {
		w.begin(other)
		return func() {}
	}
	c.Drop(func(p Packet) bool {
		if w.backup == nil && !s.over && changesMembers(p) && p.To != n && n.process != nil && c.chance(0.3) {
			w.begin(p.To)
			return false
		}
		return p.To == w.stale && !w.ended
	})
	w.churn()
	return func() {}
}

func changesMembers(p Packet) bool {
	for _, m := range p.Batch.Messages {
		for _, e := range m.Entries {
			if change, _ := raftgroup.ChangeIn(e); change.GetMembers() != nil {
				return true
			}
		}
	}
	return false
}

func (w *rewind) begin(stale *Node) {
	c := w.c
	w.stale, w.backup = stale, w.restored.Backup()
	c.Logf("%s is copied, and %s is to stop", w.restored.Name, stale.Name)
	w.after(c.between(2*time.Millisecond, 20*time.Millisecond), func() { stale.Crash(Kill) })
	w.after(c.between(300*time.Millisecond, 10*time.Second), pick(c, func() { w.reassemble(nil) }, w.awaitEmptyReplica))
	w.churn()
}

// churn has nodes join, and has others leave and think better of it.
func (w *rewind) churn() {
	c, n := w.c, pick(w.c, w.members()...)
	switch {
	case w.ended:
		return
	case c.chance(0.3) && len(w.moving) > 0:
		w.moving[0].Leaving, w.moving = false, w.moving[1:]
	case w.staying() <= c.mostReplicas() && len(w.members()) < maxNodes:
		c.Add()
	case w.staying() > c.mostReplicas() && n != w.restored && !n.Leaving:
		n.Leaving, w.moving = true, append(w.moving, n)
	}
	w.after(c.between(100*time.Millisecond, time.Second), w.churn)
}

// awaitEmptyReplica reassembles the past while a replica waits for its first snapshot,
// and so knows less than its store once did.
func (w *rewind) awaitEmptyReplica() {
	var receiver *Node
	w.c.Drop(func(p Packet) bool {
		if receiver == nil && p.Batch.Transfer.GetHeader() != nil && p.To != w.stale && p.To != w.restored && w.c.chance(0.3) {
			receiver = p.To
			w.after(time.Millisecond, func() { w.reassemble(receiver) })
		}
		return false
	})
}

func (w *rewind) reassemble(bystander *Node) {
	c := w.c
	w.ended = true
	// Nothing can save what a range's only voter has forgotten.
	if slices.ContainsFunc(c.Ranges(), hasSoleVoter) || w.restored.retired || c.young && w.restored.process == nil {
		w.restart(w.stale)
		return
	}
	c.counts.fault("past put back together")
	lasts := c.between(3*time.Second, 8*time.Second)
	for _, n := range w.members() {
		n.Crash(Kill)
		if n == w.restored {
			n.Restore(w.backup)
		}
		if n == w.restored || n == w.stale || n == bystander || c.chance(0.2) {
			n.Start()
		} else {
			w.after(lasts, func() { w.restart(n) })
		}
	}
	if c.config.Mistakes && c.chance(0.5) && len(c.running()) < len(w.members()) {
		w.reuseAddress(w.restored)
	}
	w.after(lasts, c.Drop(func(p Packet) bool { return p.Batch.Transfer != nil }).Release)
}

func hasSoleVoter(d *seampb.Descriptor) bool {
	return len(d.Voters()) == 1 || len(d.Voters()) == 2 && d.Joint()
}
