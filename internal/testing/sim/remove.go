package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

// The operator here removes nodes whenever package inquiry allows it, however bad the
// moment. The cluster must then heal without them.

// canvass asks every store that can be reached from a running node.
func (c *Cluster) canvass(via *Node) *inquiry.Canvass {
	canvass := &inquiry.Canvass{Hints: via.process.directory.Span(keys.Span{}, 0), Answers: map[uint64]*seampb.InspectResponse{}}
	for _, s := range c.stores {
		status := &seampb.NodeStatus{Store: s.id, Addr: s.node.Name}
		if s.gone {
			status.State = seampb.NodeStatus_GONE
		} else if n := s.node; n.responsive() && n.Store().ID() == s.id && !n.cutFrom(via) {
			canvass.Answers[s.id] = &seampb.InspectResponse{Store: s.id, Replicas: n.Store().Replicas()}
		}
		canvass.Nodes = append(canvass.Nodes, status)
	}
	return canvass
}

// Force is "seam node remove --force", through a running node.
func (n *Node) Force(via *Node) error {
	err := inquiry.MayDeclareGone(n.ID(), n.c.canvass(via))
	if err == nil {
		n.Retire()
	}
	return err
}

// confirm asks the ranges for their descriptors, from left to right until one does not answer.
func (c *Cluster) confirm(t *inquiry.Tiling, then func(*inquiry.Tiling)) {
	gaps := t.Gaps(keys.Span{})
	if len(gaps) == 0 {
		then(t)
		return
	}
	c.Do(inquiry.Question(gaps[0].Start), 3*time.Second, func(response *seampb.Response) {
		if t.Take(response); response.Error != nil {
			then(t)
		} else {
			c.confirm(t, then)
		}
	})
}

// Remove is one try at the end of "seam node remove". If the ranges confirm that they have
// no use for a leaving node, it is shut down for good. done is told why not, or nil.
func (n *Node) Remove(done func(error)) {
	n.c.confirm(inquiry.NewTiling(), func(t *inquiry.Tiling) {
		err := inquiry.MayRetire(n.ID(), t)
		if err == nil && !n.retired {
			n.Retire()
		}
		done(err)
	})
}

// remove makes a node leave, and shuts it down at the first moment that it may.
func (s *storm) remove(n *Node) func() {
	if s.leave(n) == nil {
		return nil
	}
	var try func()
	try = func() {
		if !n.knowsLeaving() || n.retired || n == s.lost {
			s.after(gossipInterval, try)
			return
		}
		n.Remove(func(err error) {
			if err != nil {
				s.after(s.c.between(10*time.Millisecond, time.Second), try)
			}
		})
	}
	s.after(gossipInterval, try)
	return func() {}
}

// knowsLeaving reports whether the node runs, and knows that it is leaving.
func (n *Node) knowsLeaving() bool {
	if !n.responsive() {
		return false
	}
	self, _ := n.process.view.cluster.Store(n.ID())
	return self.Leaving
}

// impatience restarts the whole cluster, and declares gone whichever nodes are slow to return.
func (s *storm) impatience(first *Node) func() {
	if s.lost != nil {
		return nil
	}
	c, kind := s.c, s.anyCrash()
	var late []*Node
	for _, n := range c.running() {
		if n.Crash(kind); n == first || c.chance(0.3) {
			n.Start()
		} else {
			late = append(late, n)
		}
	}
	s.after(c.between(10*time.Millisecond, time.Second), func() {
		for _, n := range late {
			// Gone and forgetful disks together could be a majority, which nothing survives.
			if s.lost != nil && !s.lost.retired || !first.responsive() || n.process != nil || n.retired || n.identity == nil || n.Force(first) != nil {
				continue
			}
			s.lost = n
			s.replace()
		}
	})
	return func() {
		for _, n := range slices.Backward(late) {
			s.restart(n)
		}
	}
}
