package rangestate

import (
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A difference between two replicas is logged as soon as it is seen, so that any leader owes a verdict on it.
// That is one of two (R22).
//
// If two replicas agree independently, the third is named in the log as diverged. From
// then on it serves nothing and passes nothing on, whoever leads and whatever restarts, and
// the range neither splits nor merges. It still votes, since its log is not in doubt. It
// is replaced once it has written its data to a file, in case the two were wrong after all.
//
// Otherwise the range is disputed, and no replica tells what it holds. The log names the parties,
// each with its opinion, and any of them may be the only right one. So an opinion is never outvoted,
// overwritten or outlived: it stands until the replicas come to agree by themselves, or until the store of
// each party that holds it is gone or begins to leave, which is how an operator says whom to doubt.
//
// Replicas whose holds differ would not apply the same writes. So a disputed range takes none until a further
// check has shown that only its keys differ. That stays true, as no new hold or decision can be made meanwhile.

// Checkable reports whether a verdict could be given now.
func (s State) Checkable() bool { return !s.Reshaping() && s.Diverged == 0 }

func (s State) judge(c *wire.Change) State {
	if !s.expectedBy(c) || !s.Checkable() {
		return s
	}
	next := s.edit()
	next.Diverged, next.Disputed, next.Parties = c.Diverged, c.Dispute == wire.Change_OPEN, c.Parties
	next.OnlyKeysDiffer, next.Differing = c.OnlyKeysDiffer, nil
	if learner := s.Range.OnStore(s.LearnerStore()); learner != nil && (next.Diverged != 0 || next.Disputed && !s.Disputed) {
		next.Tainted = learner.Replica
	}
	return next
}

func (s State) noteDifference(c *wire.Change) State {
	if !s.Steady() || !s.expectedBy(c) {
		return s
	}
	next := s.edit()
	next.Differing = c.Differing
	return next
}

// Opposed returns two members as parties that differ.
func Opposed(a, b *seampb.Member) []*wire.Party {
	return []*wire.Party{{Replica: a.Replica, Store: a.Store, Opinion: a.Replica}, {Replica: b.Replica, Store: b.Store, Opinion: b.Replica}}
}

// formerVoter stands for the ID of a party that had left before the dispute, perhaps from another range.
const formerVoter = math.MaxUint64

// DisputeWith returns the change by which a store that was dropped unheard contradicts a member.
// That store clears nothing until it has kept a copy.
func (s State) DisputeWith(m *seampb.Member, store uint64, leaving func(store uint64) bool) *wire.Change {
	parties := Opposed(m, &seampb.Member{Replica: formerVoter, Store: store})
	parties[0].WasLeaving, parties[1].WasLeaving, parties[1].Kept = leaving(m.Store), leaving(store), true
	return s.disputing(parties)
}

// HasHeard reports whether the log has dealt with the objection of a store whose data is of a generation.
// One that is no voter, and was not dropped unheard, has been outvoted.
func (s State) HasHeard(store, generation uint64) bool {
	if slices.ContainsFunc(s.Parties, func(p *wire.Party) bool { return p.Store == store }) {
		return true
	}
	return s.Range.Unheard <= generation && (!slices.Contains(s.Range.Voters(), store) || s.Range.OnStore(store).Replica == s.Diverged)
}

// HoldsInDoubt reports whether the members may have different holds, decisions or thresholds.
func (s State) HoldsInDoubt() bool { return s.GetDisputed() && !s.OnlyKeysDiffer }

// Party returns nil unless a replica has an opinion that stands.
func (s State) Party(replica uint64) *wire.Party {
	if i := slices.IndexFunc(s.GetParties(), func(p *wire.Party) bool { return p.Replica == replica }); i >= 0 {
		return s.Parties[i]
	}
	return nil
}

// Verdict returns what follows from the digests of the range's voters, which are by store, or nil if nothing does.
// Two that differ are enough for a dispute. The third voter is then no party.
func (s State) Verdict(digests map[uint64]*wire.Digest) *wire.Change {
	members := slices.DeleteFunc(slices.Clone(s.Range.Members), func(m *seampb.Member) bool { return digests[m.Store] == nil })
	parties := s.unheard()
	if len(members) < placement.Replication && (s.Disputed || len(members) < 2 || digests[members[0].Store].Sum == digests[members[1].Store].Sum) {
		return s.verdictOfFew(members, digests)
	}
	for i, m := range members {
		own, a, b := digests[m.Store], digests[members[(i+1)%len(members)].Store], digests[members[(i+2)%len(members)].Store]
		switch {
		case len(parties) > 0, a.Sum != b.Sum:
		case own.Sum == a.Sum:
			return s.ending(0)
		case independent(a, b):
			return s.ending(m.Replica)
		}
	}
	for _, m := range members {
		first := slices.IndexFunc(members, func(o *seampb.Member) bool { return digests[o.Store].Sum == digests[m.Store].Sum })
		old := s.Party(m.Replica)
		parties = append(parties, &wire.Party{Replica: m.Replica, Store: m.Store, Opinion: members[first].Replica, Kept: old.GetKept(), WasLeaving: old.GetWasLeaving()})
	}
	verdict, state := s.disputing(parties), digests[members[0].Store].StateSum
	verdict.OnlyKeysDiffer = s.Disputed && state != 0 &&
		!slices.ContainsFunc(members, func(m *seampb.Member) bool { return digests[m.Store].StateSum != state })
	return verdict
}

// verdictOfFew is Verdict for fewer than three digests that show no new difference. Two that vouch for each other
// outvote a third voter that was seen to differ from one of them. Nothing less takes back what was seen.
func (s State) verdictOfFew(heard []*seampb.Member, digests map[uint64]*wire.Digest) *wire.Change {
	if len(heard) == 2 && Vouches(digests[heard[0].Store], digests[heard[1].Store]) && len(s.unheard()) == 0 {
		seen := slices.Concat(s.Differing, s.Parties)
		for _, p := range seen {
			alone := !slices.ContainsFunc(seen, func(o *wire.Party) bool { return o != p && o.Opinion == p.Opinion })
			if digests[p.Store] == nil && alone && len(seen) > 1 && s.Range.Replica(p.Replica) != nil {
				return s.ending(p.Replica)
			}
		}
		if len(s.Differing) > 0 {
			return s.ending(0)
		}
	}
	if len(s.Differing) > 0 {
		return s.disputing(s.edit().Differing)
	}
	return nil
}

// Vouches reports whether two digests show each other to be right.
func Vouches(a, b *wire.Digest) bool {
	return a != nil && b != nil && a.Sum == b.Sum && independent(a, b)
}

// unheard returns the parties whose opinion no member holds. They were replaced while they were away.
func (s State) unheard() (parties []*wire.Party) {
	for _, p := range s.Parties {
		if !slices.ContainsFunc(s.Range.Members, func(m *seampb.Member) bool { return s.Party(m.Replica).GetOpinion() == p.Opinion }) {
			parties = append(parties, &wire.Party{Replica: p.Replica, Store: p.Store, Opinion: p.Replica, Kept: p.Kept, WasLeaving: p.WasLeaving})
		}
	}
	return parties
}

// independent reports whether no one store's fault could be in both answers.
func independent(a, b *wire.Digest) bool {
	return !slices.ContainsFunc(a.Sources, func(store uint64) bool { return slices.Contains(b.Sources, store) })
}

// NoteKept returns the change by which a party is known to have kept a copy of its data.
func (s State) NoteKept(p *wire.Party) *wire.Change {
	next := s.edit()
	next.Party(p.Replica).Kept = true
	return s.disputing(next.Parties)
}

// NoteStaying returns the change by which a party's store is known to be leaving no more.
func (s State) NoteStaying(p *wire.Party) *wire.Change {
	next := s.edit()
	next.Party(p.Replica).WasLeaving = false
	return s.disputing(next.Parties)
}

// Dismiss returns the change that strikes out a party. It ends the dispute if the other members are known
// to agree. A party whose store still runs then counts as diverged, and so stays silent.
func (s State) Dismiss(p *wire.Party, runs bool) *wire.Change {
	rest := slices.DeleteFunc(slices.Clone(s.Parties), func(other *wire.Party) bool { return other == p })
	differ := slices.ContainsFunc(rest, func(other *wire.Party) bool { return other.Opinion != rest[0].Opinion })
	unjudged := slices.ContainsFunc(s.Range.Members, func(m *seampb.Member) bool { return s.Party(m.Replica) == nil })
	switch {
	case differ || unjudged:
		return s.disputing(rest)
	case runs:
		return s.ending(s.Range.Replica(p.Replica).GetReplica())
	}
	return s.ending(0)
}

// MayReplace reports whether one replica's data may replace another's without silencing an opinion.
func (s State) MayReplace(source, target uint64) bool {
	p := s.Party(target)
	return s.Diverged != source && (p == nil || p.Opinion == s.Party(source).GetOpinion())
}

// ForbidsReplacing reports whether a change is a verdict after which MayReplace would refuse.
func ForbidsReplacing(c *wire.Change, source, target uint64) bool {
	return !State{&wire.RangeState{Diverged: c.Diverged, Parties: c.Parties}}.MayReplace(source, target)
}

// Restates reports whether a verdict would leave the state as it is.
func (s State) Restates(c *wire.Change) bool { return s.judge(c).EqualVT(s.RangeState) }

// ending ends any dispute, and may name a replica as diverged.
func (s State) ending(diverged uint64) *wire.Change {
	if diverged != 0 {
		return &wire.Change{Generation: s.Range.Generation, Diverged: diverged}
	}
	return &wire.Change{Generation: s.Range.Generation, Dispute: wire.Change_CLOSE}
}

func (s State) disputing(parties []*wire.Party) *wire.Change {
	return &wire.Change{Generation: s.Range.Generation, Dispute: wire.Change_OPEN, Parties: parties, OnlyKeysDiffer: s.OnlyKeysDiffer}
}
