package raftgroup

import (
	"sort"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
)

// A replica that cannot read the data which its next entry needs is paused. Its log is sound, and it
// understands every entry, so it goes on logging and voting. To its range it is a follower that is
// slow to apply, which no rule depends on. It may be elected, since its log may be the longest, and
// then leads only until another voter has that log.
//
// Changes need no data, so it follows the committed ones, and counts votes and acknowledgements as a replica
// would that had applied them. Whatever concerns its data goes by the applied state: reads, snapshots and its removal.

// pause is the range's state as of the entry up to which the log has been passed over.
type pause struct {
	state rangestate.State
	index uint64
	// splitOff are the right halves of the splits among those entries.
	splitOff []*seampb.Descriptor
}

// Pause has the replica apply nothing more, for as long as the store runs.
func (c *Config) Pause() { c.paused = new(pause) }

// passedOver reports whether the replica has followed its log further than it has applied it.
func (c *Config) passedOver() bool { return c.paused != nil && c.paused.index > c.log.applied.Index }

// followed returns the state by which Raft runs, and the changes that are logged after it.
// Unless the replica is paused, that is the applied state.
func (c *Config) followed() (rangestate.State, []loggedChange) {
	if !c.passedOver() {
		return c.state, c.log.changes
	}
	passed := sort.Search(len(c.log.changes), func(i int) bool { return c.log.changes[i].index > c.paused.index })
	return c.paused.state, c.log.changes[passed:]
}

// beginPass returns the index up to which a paused replica has followed its log.
func (c *Config) beginPass() uint64 {
	if !c.passedOver() {
		*c.paused = pause{state: c.state, index: c.log.applied.Index}
	}
	return c.paused.index
}

// passOver follows a committed change, and reports whether it took effect.
func (c *Config) passOver(logged loggedChange) bool {
	term, _ := c.log.term(logged.index)
	p, old := c.paused, c.paused.state
	p.state, p.index = old.Apply(logged.Change, rangestate.Position{Index: logged.index, Term: term}), logged.index
	if c.recount(); len(p.state.Splits) > len(old.Splits) {
		p.splitOff = append(p.splitOff, p.state.RightHalf().Range)
	}
	return p.state != old
}

// endPass follows the entries after the last change.
func (c *Config) endPass(through uint64) { c.paused.index = max(c.paused.index, through) }
