package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A range is stranded if one of its voters is gone, and it has yet to record the restart of another. It then has no
// safe quorum (R19), and must wait for good. A majority of its disks has survived, so a salvage must lose nothing.
//
// It is also stranded if it has dropped a dead voter early, and then lost one of the two that were left (R45). That is the open
// bug early-drop-strands, and so an expected failure. The other has every commit, so again a salvage must lose nothing.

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

// An earlyDrop is one that a leader has proposed. It may not have taken effect.
type earlyDrop struct {
	from  *seampb.Descriptor
	store uint64
	// calm is for how long nothing has kept the range from a third voter. From regainWithin on, it no longer changes.
	calm time.Duration
}

// regainWithin is how soon a range that has dropped a voter must have three again, once it can. After that the drop excuses nothing.
const regainWithin = 5 * time.Second

func (c *Cluster) noteEarlyDrop(from *seampb.Descriptor, store uint64) {
	c.earlyDrops = append(c.earlyDrops, earlyDrop{from: from, store: store})
}

// ageEarlyDrops counts the time in which a drop's two survivors are untroubled, and so is the dropped store or else every other.
func (c *Cluster) ageEarlyDrops(passed time.Duration) {
	for i, e := range c.earlyDrops {
		if e.calm >= regainWithin {
			continue
		}
		voters := slices.DeleteFunc(slices.Clone(c.stores), func(s *identity) bool { return !slices.Contains(e.from.Voters(), s.id) })
		others := slices.DeleteFunc(slices.Clone(c.stores), func(s *identity) bool { return s.id == e.store || s.gone && !slices.Contains(voters, s) })
		if c.earlyDrops[i].calm += passed; !c.untroubled(voters) && (len(others) < len(voters) || !c.untroubled(others)) {
			c.earlyDrops[i].calm = 0
		}
	}
}

// untroubled reports whether some stores run, and no fault lies on them or between them.
func (c *Cluster) untroubled(stores []*identity) bool {
	return len(c.rules) == 0 && !slices.ContainsFunc(stores, func(s *identity) bool {
		n := s.node
		impaired := func(to *identity) bool { l := n.links[to.node]; return l != nil && (l.cuts > 0 || l.slow != Delay{}) }
		slow := n.slowDisk != Delay{} || n.slowLinks != Delay{} || n.starved != Delay{} || n.stutter != nil || len(n.holds) > 0
		unwanted := s.gone || n.identity != s || n.Draining || n.Leaving || n.space != storeenv.Ample
		return n.process == nil || n.firewalls > 0 || slow || unwanted || slices.ContainsFunc(stores, impaired)
	})
}

// shown returns the descriptors that have been seen here, or in the cluster that this is a copy of, in any order.
func (c *Cluster) shown() []*seampb.Descriptor {
	return slices.AppendSeq(slices.Clone(c.shownBefore), maps.Values(c.watch.descriptors))
}

// settledVoters returns the stores that vote both before and after any change that is under way.
func settledVoters(d *seampb.Descriptor) (stores []uint64) {
	for _, m := range d.Members {
		if m.VotesAfter() && !m.Joining {
			stores = append(stores, m.Store)
		}
	}
	return stores
}

// lostOneOfTwo leaves out a range that has dropped a store which is lost too, since no drop is to blame for that.
func (c *Cluster) lostOneOfTwo(d *seampb.Descriptor) bool {
	lost := func(store uint64) bool {
		s := c.byID[store]
		return s.gone || s.node.retired || s.node.identity != s
	}
	left := settledVoters(d)
	dropped := func(m *seampb.Member) bool { return (m.Leaving || m.Reserve) && lost(m.Store) }
	toBlame := func(e earlyDrop) bool { return e.calm < regainWithin && e.leftShort(d, c.shown()) && !lost(e.store) }
	return len(left) == 2 && lost(left[0]) != lost(left[1]) && !slices.ContainsFunc(d.Members, dropped) && slices.ContainsFunc(c.earlyDrops, toBlame)
}

// leftShort reports whether a range has keys that lost the voter, and have not been shown with three since.
// A key's generation rises through splits and merges, so that follows them.
func (e earlyDrop) leftShort(d *seampb.Descriptor, shown []*seampb.Descriptor) bool {
	if d.Generation <= e.from.Generation || !d.Span().Overlaps(e.from.Span()) || slices.Contains(settledVoters(d), e.store) {
		return false
	}
	both := d.Span().Intersect(e.from.Span())
	return !slices.ContainsFunc(shown, func(o *seampb.Descriptor) bool {
		return e.from.Generation < o.Generation && o.Generation < d.Generation && o.Span().Overlaps(both) && len(settledVoters(o)) > 2
	})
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
	if d := c.Stranded(); d != nil && c.lostOneOfTwo(d) {
		c.counts.fault("expected failures of early-drop-strands")
		if knownbug.Fails() {
			c.Failf("early-drop-strands: %s has two of its three disks, and cannot serve", Describe(d))
			return
		}
	}
	if c.SalvageLosslessly(); c.err == nil {
		c.err = errSalvaged
	}
}
