package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A range records the incarnation of each member's store, so that package quorum can
// tell a word that may come from an old copy of a disk from one that cannot (R19). This file
// keeps those records, and the Tally counts words by them.

func (c *Config) recount() {
	c.appliedMembers = membersOf(c.state, c.log.changes)
	if c.members = c.appliedMembers; c.passedOver() {
		c.members = membersOf(c.followed())
	}
	if c.env.OnRecord != nil && slices.Contains(c.recordsOf(c.id), c.env.Incarnation) {
		c.env.OnRecord()
	}
}

func membersOf(state rangestate.State, changes []loggedChange) *quorum.Config {
	return quorum.New(state.GetRange(), func(replica uint64) uint64 { return trusted(state, changes, replica) })
}

// trusted returns the incarnation whose words count in full, or 0. One stops counting
// as soon as its replacement is logged: the two may be copies that both still run, and
// the record may be committed without this replica ever hearing so.
func trusted(state rangestate.State, changes []loggedChange, replica uint64) uint64 {
	applied := state.IncarnationOf(replica)
	for _, c := range changes {
		if logged := c.Record.Of(replica); logged != 0 && logged != applied {
			return 0
		}
	}
	return applied
}

// recordsOf returns the incarnations of a replica that are applied or logged.
func (c *Config) recordsOf(replica uint64) []uint64 {
	state, changes := c.followed()
	records := []uint64{state.IncarnationOf(replica)}
	for _, logged := range changes {
		records = append(records, logged.Record.Of(replica))
	}
	return slices.DeleteFunc(records, func(incarnation uint64) bool { return incarnation == 0 })
}

// recorded reports whether this replica has applied the record of its own store's
// incarnation. It then has all that it may have forgotten.
func (c *Config) recorded() bool { return c.appliedMembers.Full(c.id, c.env.Incarnation) }

func (c *Config) noteReloaded() { c.reloaded = true }

// unrecorded reports whether the replica is a voter that is not recorded. A learner from
// before the restart may have become one unawares. It stays so until the next process would
// know of the record too.
func (c *Config) unrecorded() bool {
	return (!c.recorded() || c.unsyncedRecords > 0) && (c.votes() || c.reloaded)
}

// recordApplied follows a record of incarnations that has taken effect.
func (c *Config) recordApplied(record *wire.Incarnations) {
	c.log.saveMeta() // or a restart would not know that it is committed
	if record.Of(c.id) == c.env.Incarnation {
		c.unsyncedRecords++
		c.log.afterSync(func() {
			c.unsyncedRecords--
			c.owner.Publish()
		})
	}
}

// NeverWentBack reports whether a leader's log is sure to have all that the range has ever committed. Only an
// old disk loses entries, and it runs in a later incarnation than its store's first. The range forgets those of
// the members that it drops, and a rebuilt one has none of its old members.
func (c *Config) NeverWentBack() bool {
	desc := c.desc()
	return desc.NextReplica == uint64(len(desc.Members))+1 && !slices.ContainsFunc(desc.Members, func(m *seampb.Member) bool {
		incarnations := append(c.recordsOf(m.Replica), c.env.Peers.Incarnation(m.Store))
		return slices.ContainsFunc(incarnations, func(i uint64) bool { return i != 0 && i != m.Store })
	})
}
