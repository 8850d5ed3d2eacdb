package consistency

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A replica that knows of a difference answers nothing until the verdict (R22). Only the applied state is sure to outlast a term.
// So until that has the difference, the replica keeps it with its data: through terms, restarts, splits and merges.
// Meanwhile it tells whoever leads, who logs it. It forgets it only with the data, when it is refilled.

// Difference returns two stores whose data the replica knows to differ, if its state does not say so yet.
func (c *Checker) Difference() []*wire.Party { return c.differing }

// NoteDifference takes effect on reads at once. One is enough, since a verdict is on all the voters.
func (c *Checker) NoteDifference(pair []*wire.Party) {
	if c.differing != nil || !c.gate.State().HasData() || c.verdictIsOwedOrMoot() {
		return
	}
	c.differing = pair
	c.saveAlone()
	c.host.AfterSync(func() {})
	c.owner.Publish()
	c.owner.WakeIn(0)
}

// noteContradiction is told that the replica's own data contradicts another store's.
func (c *Checker) noteContradiction(store uint64) {
	c.NoteDifference(rangestate.Objection(&seampb.Member{Store: store}, &seampb.Member{Store: c.env.Store}))
}

// HoldLogged takes a difference from the log, since the next leader may replace the entry.
func (c *Checker) HoldLogged() {
	if pair := c.loggedDifference(); pair != nil {
		c.NoteDifference(pair)
	}
}

func (c *Checker) loggedDifference() []*wire.Party {
	for change := range c.owner.LoggedChanges() {
		if len(change.Differing) > 0 {
			return change.CloneVT().Differing
		} else if rangestate.Contests(change, c.raft.ID()) { // a verdict, which names no pair
			return []*wire.Party{{Store: c.env.Store}, {}}
		}
	}
	return nil
}

// verdictIsOwedOrMoot reports whether the state has a difference or its verdict, or has no two voters to compare.
func (c *Checker) verdictIsOwedOrMoot() bool {
	s := c.machine.State
	return s.Contested() || s.UnderVerdict() || len(s.Range.Voters()) < 2
}

// NoteChange follows each change that is applied, since the next may end what this one has begun.
func (c *Checker) NoteChange() {
	if c.differing != nil && c.verdictIsOwedOrMoot() {
		c.differing, c.unsaved = nil, true
	}
}

// Tick tells the leader of a difference, until the log has one. A leader that does not know this message begins a check.
func (c *Checker) Tick() {
	if c.differing == nil {
		return
	}
	if now := c.host.Now(); now >= c.tellAt {
		c.tellAt = now + peers.Interval
		if c.raft.Running() && c.raft.HasLeader() && c.raft.LeaderStore() != c.env.Store && c.loggedDifference() == nil {
			difference := &wire.Change{Generation: c.machine.Desc().Generation, Differing: c.differing}
			c.tell(c.raft.LeaderStore(), c.rangeID, &wire.Control{Difference: difference, DigestAnswer: new(wire.Digest)})
		}
	}
	c.owner.WakeIn(c.tellAt - c.host.Now())
}

// inheritDoubts gives the replica all that is known against the data of some others, whose keys it now has.
func (c *Checker) inheritDoubts(others []*Checker) {
	var contradicted []uint64
	for _, other := range others {
		if contradicted = append(contradicted, other.Contradicted()...); c.differing == nil {
			c.differing = other.differing
		}
	}
	slices.Sort(contradicted)
	if c.contradicted.Store(slices.Compact(contradicted)); c.differing != nil {
		c.owner.WakeIn(0)
	}
}
