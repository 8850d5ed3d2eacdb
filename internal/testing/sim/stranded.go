package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A range is stranded if one of its voters is gone, and it has yet to record the restart of another. It then has no
// safe quorum (R19), and must wait for good. A majority of its disks has survived, so a salvage must lose nothing.

// strandedAfter is ample for a replica that only lags to learn that its range has gone on.
const strandedAfter = 5 * time.Second

// errSalvaged ends a run, and is no failure.
var errSalvaged = errors.New("the cluster was salvaged")

// Stranded returns a range that is stranded, and says so, or nil.
func (c *Cluster) Stranded() *seampb.Descriptor {
	ranges := c.Ranges()
	for _, d := range ranges {
		newer := func(o *seampb.Descriptor) bool { return o.Generation > d.Generation && o.Span().Contains(d.Start) }
		if !slices.ContainsFunc(ranges, newer) && c.awaitsGoneVoter(d) && c.hasUnrecordedVoter(d) {
			return d
		}
	}
	return nil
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
