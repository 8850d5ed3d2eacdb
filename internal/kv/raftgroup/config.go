package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Config is who the range's members are, as far as this replica has followed its log, and whose words count in full (R19).
// It decides nothing: it is worked out from the applied state and the log's changes, and recount must follow a change in either.
type Config struct {
	*wiring
	log *Log
	// state is as of the log's applied entry.
	state rangestate.State
	// Reads count by appliedMembers, and Raft by members. They differ only if the replica is paused.
	members, appliedMembers *quorum.Config
	// paused is nil unless it is.
	paused *pause
	// unlisted are the stores of senders that the descriptor does not list.
	unlisted map[uint64]uint64
	// unsyncedRecords counts the applied records of this incarnation that the log does not yet show to be committed.
	unsyncedRecords int32
	// reloaded is set if the replica had data when the store started.
	reloaded bool
}

func (c *Config) init(w *wiring, log *Log) {
	c.wiring, c.log = w, log
	c.recount()
}

// end forgets what holds for one run of Raft.
func (c *Config) end() { c.unlisted, c.unsyncedRecords = nil, 0 }

// SetState must be called after every change to the range's replicated state.
func (c *Config) SetState(state rangestate.State) {
	c.state = state
	c.recount()
}

// membersApplied follows a change of members that has taken effect.
func (c *Config) membersApplied() {
	c.unlisted = nil
	c.log.saveMeta() // or a restart would count votes by the old members
}

// desc is the descriptor by which Raft runs.
func (c *Config) desc() *seampb.Descriptor {
	state, _ := c.followed()
	return state.GetRange()
}

// Members returns the configuration by which this replica's reads count.
func (c *Config) Members() *quorum.Config { return c.appliedMembers }

// Generation is that of the newest descriptor known to list the replica.
func (c *Config) Generation() uint64 {
	return max(c.log.meta.Generation, c.state.GetRange().GetGeneration())
}

// newerChange returns the position of the committed entry that made a newer descriptor of the range, or nil.
func (c *Config) newerChange() *wire.Position {
	newer := c.env.Superseded(c.log.meta.Start, c.desc().GetGeneration())
	if newer.GetId() != c.rangeID {
		return nil
	}
	return &wire.Position{Index: newer.ChangeIndex, Term: newer.ChangeTerm}
}

// votes reports whether the replica is a voter.
func (c *Config) votes() bool { return c.isVoter(c.id) }

func (c *Config) isVoter(replica uint64) bool {
	position := c.members.Position(replica)
	return position >= 0 && c.members.Voters().Has(position)
}

// mayCampaign reports whether the replica is a voter that knows who the voters are. Had it yet to
// follow a committed change of members, it could be two configurations behind.
func (c *Config) mayCampaign() bool {
	_, changes := c.followed()
	return c.votes() && !slices.ContainsFunc(changes, func(logged loggedChange) bool { return logged.Members != nil && logged.index <= c.log.meta.Commit })
}

// mayReplace reports whether no verdict, applied or logged, keeps one replica's data from replacing another's (R22).
func (c *Config) mayReplace(source, target uint64) bool {
	return c.state.MayReplace(source, target) &&
		!slices.ContainsFunc(c.log.changes, func(logged loggedChange) bool { return rangestate.ForbidsReplacing(logged.Change, source, target) })
}

// LoggedMemberChanges counts the changes of members that are in the log and not yet applied.
func (c *Config) LoggedMemberChanges() (n uint32) {
	for _, logged := range c.log.changes {
		if logged.GetMembers() != nil {
			n++
		}
	}
	return n
}

// LoggedRange returns the descriptor that the changes in the log would leave.
func (c *Config) LoggedRange() *seampb.Descriptor {
	state, changes := c.followed()
	for _, logged := range changes {
		term, _ := c.log.term(logged.index)
		state = state.Apply(logged.Change, rangestate.Position{Index: logged.index, Term: term})
	}
	return state.GetRange()
}
