package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A range is stranded if one of its voters is gone, and it has yet to record the restart of another. It then has no
// safe quorum (R19), and must wait for good. A majority of its disks has survived, so a salvage must lose nothing.
//
// It is also stranded if it has dropped a dead voter early, and then lost one of the two that were left (R45). The other has
// every commit, so again a salvage must lose nothing.

const droppedEarly = "voters dropped early"

// strandedAfter is ample for a replica that only lags to learn that its range has gone on.
const strandedAfter = 5 * time.Second

// errSalvaged ends a run, and is no failure.
var errSalvaged = errors.New("the cluster was salvaged")

// Stranded returns a range that is stranded, and says so, or nil.
func (c *Cluster) Stranded() *seampb.Descriptor {
	ranges := c.Ranges()
	for _, d := range ranges {
		newer := func(o *seampb.Descriptor) bool { return o.Generation > d.Generation && o.Span().Contains(d.Start) }
		if !slices.ContainsFunc(ranges, newer) && (c.awaitsGoneVoter(d) && c.hasUnrecordedVoter(d) || c.lostOneOfTwo(d)) {
			return d
		}
	}
	return nil
}

// lostOneOfTwo leaves out a range that has dropped a store which is lost too, since no drop is to blame for that.
func (c *Cluster) lostOneOfTwo(d *seampb.Descriptor) bool {
	lost := func(m *seampb.Member) bool {
		s := c.byID[m.Store]
		return s.gone || s.node.retired || s.node.identity != s
	}
	left := slices.DeleteFunc(slices.Clone(d.Members), func(m *seampb.Member) bool { return !m.VotesAfter() || m.Joining })
	dropped := func(m *seampb.Member) bool { return (m.Leaving || m.Reserve) && lost(m) }
	return len(left) == 2 && lost(left[0]) != lost(left[1]) && !slices.ContainsFunc(d.Members, dropped) && c.hasDroppedEarly()
}

// hasDroppedEarly reports whether any range has, in this cluster or the one that it was copied from.
func (c *Cluster) hasDroppedEarly() bool {
	return c.copiedAfterDrop || c.counts.Stores[droppedEarly] > 0 ||
		slices.ContainsFunc(c.running(), func(n *Node) bool { return n.Store().Stats().DroppedEarly > 0 })
}

func (c *Cluster) awaitsGoneVoter(d *seampb.Descriptor) bool {
	goneVoter := func(store uint64) bool { return c.byID[store].gone && slices.Contains(d.Voters(), store) }
	return slices.ContainsFunc(c.running(), func(n *Node) bool { return slices.ContainsFunc(n.Replica(d.Id).GetWaitingFor(), goneVoter) })
}

// hasUnrecordedVoter takes a replica's own word if it is up to date, and no copy of its store has run.
func (c *Cluster) hasUnrecordedVoter(d *seampb.Descriptor) bool {
	return slices.ContainsFunc(c.running(), func(n *Node) bool {
		info := n.Replica(d.Id)
		recorded := info.GetRoute().GetRange().GetGeneration() == d.Generation && !info.Unrecorded
		return slices.Contains(d.Voters(), n.Store().ID()) && (n.identity.copied || n.Store().Restarted() && !recorded)
	})
}

// salvageOnceStranded watches the cluster until stop is called. If a range stays stranded, it ends the run by a salvage.
func (c *Cluster) salvageOnceStranded() (stop func()) {
	stopped, since := false, c.now
	var look func()
	look = func() {
		if stopped {
			return
		}
		if c.Stranded() == nil {
			since = c.now
		}
		if c.now-since < strandedAfter {
			c.After(strandedAfter/5, look)
		} else {
			c.err = errSalvaged
		}
	}
	c.After(0, look)
	return func() {
		if stopped = true; c.err == errSalvaged {
			c.salvageStranded()
		}
	}
}

func (c *Cluster) salvageStranded() {
	c.err = nil
	c.Logf("%s is stranded", Describe(c.Stranded()))
	c.counts.fault("stranded")
	if c.SalvageLosslessly(); c.err == nil {
		c.err = errSalvaged
	}
}
