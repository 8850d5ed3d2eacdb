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

// Superseded returns a committed descriptor that covers the range's first key, and is newer than any
// that is known to list this replica (R7). It returns nil if the store has heard of none.
func (c *Config) Superseded() *seampb.Descriptor {
	return c.env.Superseded(c.log.meta.Start, max(c.log.meta.Generation, c.state.GetRange().GetGeneration()))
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

// A Summary is what a replica publishes of its Config.
type Summary struct {
	// Start is the range's first key, which even an uninitialized replica knows.
	Start []byte
	// Members is the configuration by which reads count.
	Members *quorum.Config
	// Recorded is set once the replica has applied the record of its own store's incarnation, and Unrecorded
	// while it is a voter that has not, or whose next process would not know that (R19).
	Recorded, Unrecorded bool
	// Latest is the descriptor as of the index Followed. That is the applied one, unless the replica is paused.
	// SplitOff are the ranges that were split off by entries that it has only passed over.
	Latest   *seampb.Descriptor
	Followed uint64
	SplitOff []*seampb.Descriptor
	// LoggedMemberChanges counts those that are not yet applied. If there are any, LoggedRange is the descriptor that they would leave.
	LoggedMemberChanges uint32
	LoggedRange         *seampb.Descriptor
}

// Summarize shares nothing that the Config will change.
func (c *Config) Summarize() Summary {
	s := Summary{
		Start: c.log.meta.Start, Members: c.appliedMembers, Recorded: c.recorded(), Unrecorded: c.unrecorded(),
		Latest: c.desc(), Followed: c.log.applied.Index,
	}
	if c.passedOver() {
		s.Followed, s.SplitOff = c.paused.index, c.paused.splitOff
	}
	for _, logged := range c.log.changes {
		if logged.Members != nil {
			s.LoggedMemberChanges++
		}
	}
	if s.LoggedMemberChanges > 0 {
		s.LoggedRange = c.loggedRange()
	}
	return s
}

// loggedRange returns the descriptor that the changes in the log would leave.
func (c *Config) loggedRange() *seampb.Descriptor {
	state, changes := c.followed()
	for _, logged := range changes {
		term, _ := c.log.term(logged.index)
		state = state.Apply(logged.Change, rangestate.Position{Index: logged.index, Term: term})
	}
	return state.GetRange()
}
