package rangestate

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A move from store A to store D takes four entries:
//
//	ADD_LEARNER     D takes the log, and does not vote
//	ENTER_JOINT     a quorum is needed both of the voters with A, and of those with D
//	LEAVE_JOINT     A is a learner
//	REMOVE_LEARNER  A is no member
//
// Even one voter is added or removed through a joint configuration (R20). Otherwise a replica
// could be two configurations behind, and take a restored disk for part of a wide quorum (R19).
// Between three voters and five, two may join or leave in the same one.
//
// If A is dropped early, RESERVE takes the place of the last entry. A is then a learner that may vote again (R45).

// Allows reports whether a change of members would take effect.
func (s State) Allows(c *wire.MemberChange) bool {
	desc := s.Range
	if s.Reshaping() || desc.Joint() != (c.Kind == wire.MemberChange_LEAVE_JOINT) {
		return false
	}
	member, outgoing := desc.OnStore(c.Store), desc.OnStore(c.Outgoing)
	switch c.Kind {
	case wire.MemberChange_ADD_LEARNER:
		return member == nil
	case wire.MemberChange_REMOVE_LEARNER:
		return member.GetLearner()
	case wire.MemberChange_RESERVE:
		return member.GetLeaving() && member.Learner
	case wire.MemberChange_ENTER_JOINT: // it names a new learner, a voter or both, and leaves a voter
		joins, leaves := member.GetLearner() && !member.Leaving, outgoing != nil && !outgoing.Learner
		return joins == (c.Store != 0) && leaves == (c.Outgoing != 0) && (joins || leaves && len(desc.Voters()) > 1) && s.allowsSecond(c)
	}
	return c.Kind == wire.MemberChange_LEAVE_JOINT
}

// allowsSecond lets three voters become five, and five three.
func (s State) allowsSecond(c *wire.MemberChange) bool {
	second, voters := s.Range.OnStore(c.Second), len(s.Range.Voters())
	switch {
	case c.Second == 0:
		return true
	case second == nil || c.Second == c.Store || c.Second == c.Outgoing:
		return false
	case c.Outgoing == 0:
		return voters == 3 && second.Learner && !second.Leaving
	}
	return c.Store == 0 && voters == 5 && !second.Learner
}

func (s State) changeMembers(c *wire.Change, at Position) State {
	change := c.Members
	if !s.expectedBy(c) || !s.Allows(change) {
		return s
	}
	next := s.nextGeneration(at)
	desc := next.Range
	desc.Heading = change.Heading
	switch member := desc.OnStore(change.Store); change.Kind {
	case wire.MemberChange_ADD_LEARNER:
		desc.Members = append(desc.Members, &seampb.Member{Store: change.Store, Replica: desc.NextReplica, Learner: true})
		desc.NextReplica++
	case wire.MemberChange_ENTER_JOINT:
		if member != nil {
			member.Learner, member.Joining, member.Reserve = false, true, false
		}
		if outgoing := desc.OnStore(change.Outgoing); outgoing != nil {
			outgoing.Leaving = true
		}
		if change.Unheard {
			desc.Unheard = desc.Generation + 2 // it is a member for two more entries
		}
		if second := desc.OnStore(change.Second); second.GetLearner() {
			second.Learner, second.Joining, second.Reserve = false, true, false
		} else if second != nil {
			if second.Leaving = true; change.Unheard {
				desc.Unheard++ // one of the two is removed an entry later
			}
		}
	case wire.MemberChange_LEAVE_JOINT:
		for _, m := range desc.Members {
			m.Learner, m.Joining = m.Learner || m.Leaving, false
		}
	case wire.MemberChange_RESERVE:
		member.Leaving, member.Reserve = false, true
	case wire.MemberChange_REMOVE_LEARNER:
		next.Diverged = slices.DeleteFunc(next.Diverged, func(id uint64) bool { return id == member.Replica })
		if member.Replica == next.Tainted {
			next.Tainted = 0
		}
		next.AlsoTainted = slices.DeleteFunc(next.AlsoTainted, func(id uint64) bool { return id == member.Replica })
		next.Incarnations.Set(member.Replica, 0)
		desc.Members = slices.DeleteFunc(desc.Members, func(m *seampb.Member) bool { return m == member })
	}
	return next
}

// record leaves the generation alone, so it may come in the midst of any other change (R19).
func (s State) record(record *wire.Incarnations) State {
	next := s.edit()
	for _, m := range record.Members {
		if next.Range.Replica(m.Replica) != nil {
			next.Incarnations.Set(m.Replica, m.Incarnation)
		}
	}
	return next
}

// LearnerStore returns 0 if the range has no learner.
func (s State) LearnerStore() uint64 {
	if i := slices.IndexFunc(s.Range.Members, (*seampb.Member).GetLearner); i >= 0 {
		return s.Range.Members[i].Store
	}
	return 0
}

// FillingStore is LearnerStore, but passes over a reserve.
func (s State) FillingStore() uint64 {
	if i := slices.IndexFunc(s.Range.Members, func(m *seampb.Member) bool { return m.Learner && !m.Reserve }); i >= 0 {
		return s.Range.Members[i].Store
	}
	return 0
}
