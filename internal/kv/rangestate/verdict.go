package rangestate

import (
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A difference between two replicas is logged as soon as it is seen, so that any leader owes a verdict on it.
// There is one rule (R22): independent replicas that agree, and are a majority of the voters, outvote the rest.
//
// Those are named in the log as diverged. From then on they serve nothing and pass nothing on, whoever leads and
// whatever restarts, and the range neither splits nor merges. They still vote, since their logs are not in doubt.
// Each is replaced once it has written its data to a file, in case the majority was wrong after all.
//
// With no such majority the range is disputed. It serves nothing, and no replica is moved or replaced, until
// there is one or an operator names the replica to keep. The log names the parties, each with its opinion.

// Checkable reports whether a verdict could be given now.
func (s State) Checkable() bool { return !s.Reshaping() && len(s.Diverged) == 0 }

// HasDiverged reports whether the log names a replica's data as wrong.
func (s State) HasDiverged(replica uint64) bool { return slices.Contains(s.GetDiverged(), replica) }

// Doubts reports whether a replica's data is wrong, or may be.
func (s State) Doubts(replica uint64) bool { return s.GetDisputed() || s.HasDiverged(replica) }

// Stopped reports whether the range is disputed, or an objection awaits its verdict. It serves nothing meanwhile.
func (s State) Stopped() bool {
	return s.GetDisputed() || len(s.GetDiffering()) == 2 && s.Differing[1].Opinion == objecting
}

// Contested reports whether the range is disputed, or any difference awaits its verdict.
func (s State) Contested() bool { return s.GetDisputed() || len(s.GetDiffering()) > 0 }

// Contests reports whether a change says that a replica's data may be wrong.
func Contests(c *wire.Change, replica uint64) bool {
	return len(c.Differing) > 0 || c.Dispute == wire.Change_OPEN || slices.Contains(c.Diverged, replica)
}

// UnderVerdict reports whether the log doubts any replica.
func (s State) UnderVerdict() bool { return s.Disputed || len(s.Diverged) > 0 }

func (s State) judge(c *wire.Change) State {
	if !s.expectedBy(c) || !s.Checkable() {
		return s
	}
	next := s.edit()
	next.Diverged, next.Disputed, next.Parties, next.Differing = c.Diverged, c.Dispute == wire.Change_OPEN, c.Parties, nil
	if learner := s.Range.OnStore(s.LearnerStore()); learner != nil && (len(next.Diverged) > 0 || next.Disputed && !s.Disputed) {
		next.Tainted = learner.Replica
		next.AlsoTainted = s.pairedWith(learner)
	}
	return next
}

// pairedWith returns the other learners, if two are joining, two are leaving, or one is a reserve. That is never so before version.Strict.
func (s State) pairedWith(learner *seampb.Member) (others []uint64) {
	paired := false
	for _, m := range s.Range.Members {
		if m.Learner && m != learner {
			others, paired = append(others, m.Replica), paired || m.Leaving == learner.Leaving || m.Reserve || learner.Reserve
		}
	}
	if !paired && len(others) < 2 {
		return nil
	}
	return others
}

// Taints reports whether a replica is a learner that may have been filled from the wrong one.
func (s State) Taints(replica uint64) bool {
	return replica == s.GetTainted() || slices.Contains(s.GetAlsoTainted(), replica)
}

// Verdict returns what follows from the digests that some of the voters took at one entry, which are by
// store, and from the differences that the log has.
func (s State) Verdict(digests map[uint64]*wire.Digest) *wire.Change {
	seen := slices.Concat(s.Differing, s.Parties)
	parties := s.partiesAfter(seen, digests)
	if len(seen) == 0 && !slices.ContainsFunc(parties, func(p *wire.Party) bool { return p.Opinion != parties[0].Opinion }) {
		return s.ending(nil)
	}
	// To a voter that was dropped unheard, the others may all be copies that have since forgotten their source.
	if slices.ContainsFunc(parties, func(p *wire.Party) bool { return s.Range.Replica(p.Replica) == nil }) {
		return s.disputing(parties)
	}
	agreeing := map[uint64][]*wire.Digest{}
	for _, p := range parties {
		if digest := digests[p.Store]; digest != nil {
			agreeing[p.Opinion] = append(agreeing[p.Opinion], digest)
		}
		if mostIndependent(agreeing[p.Opinion]) > len(s.Range.Voters())/2 {
			return s.ending(dissenters(parties, p.Opinion))
		}
	}
	return s.disputing(parties)
}

// partiesAfter returns the replicas that have given a digest, and then the others that were seen before.
// Each of those still agrees with whom it did. An opinion is named for the first that holds it.
func (s State) partiesAfter(seen []*wire.Party, digests map[uint64]*wire.Digest) (parties []*wire.Party) {
	add := func(replica, store uint64, agrees func(*wire.Party) bool) {
		p := &wire.Party{Replica: replica, Store: store, Opinion: replica}
		if i := slices.IndexFunc(parties, agrees); i >= 0 {
			p.Opinion = parties[i].Opinion
		}
		parties = append(parties, p)
	}
	for _, m := range s.Range.Members {
		if own := digests[m.Store]; own != nil {
			add(m.Replica, m.Store, func(other *wire.Party) bool { return digests[other.Store].Sum == own.Sum })
		}
	}
	before := State{&wire.RangeState{Parties: seen}}
	for _, p := range seen {
		if s.Range.Replica(p.Replica) == nil || digests[p.Store] == nil {
			add(p.Replica, p.Store, func(other *wire.Party) bool { return before.Party(other.Replica).GetOpinion() == p.Opinion })
		}
	}
	return parties
}

func dissenters(parties []*wire.Party, opinion uint64) (replicas []uint64) {
	for _, p := range parties {
		if p.Opinion != opinion {
			replicas = append(replicas, p.Replica)
		}
	}
	return replicas
}

// mostIndependent returns how many of the digests can be chosen so that no two have a source in common.
func mostIndependent(digests []*wire.Digest) int {
	if len(digests) == 0 {
		return 0
	}
	first, rest := digests[0], digests[1:]
	unrelated := slices.DeleteFunc(slices.Clone(rest), func(d *wire.Digest) bool { return !independent(first, d) })
	return max(mostIndependent(rest), 1+mostIndependent(unrelated))
}

// Keep returns the change by which an operator ends a dispute in favor of a replica.
// Every member that is not known to agree with it has diverged.
func (s State) Keep(replica uint64) *wire.Change {
	var others []uint64
	for _, m := range s.Range.Members {
		if p := s.Party(m.Replica); m.Replica != replica && (p == nil || p.Opinion != s.Party(replica).GetOpinion()) {
			others = append(others, m.Replica)
		}
	}
	return s.ending(others)
}

// DisputeWith returns the change that makes a store a party, since its data of an earlier generation contradicts the
// range's. If that opens the dispute, the leader is the other party.
func (s State) DisputeWith(leader *seampb.Member, store, generation uint64) *wire.Change {
	objector := s.Range.OnStore(store)
	if objector == nil || s.Range.Unheard > generation {
		objector = &seampb.Member{Replica: formerVoter, Store: store}
	}
	parties := Opposed(leader, objector)
	if s.Disputed {
		parties = slices.Concat(s.Parties, parties[1:])
	}
	return s.disputing(parties)
}

// HasHeard reports whether the log has dealt with the objection of a store whose data is of a generation.
// One that is no voter, and was not dropped unheard, has been outvoted. A voter that has been ruled out
// must wait for nothing more, since the repair may need its vote.
func (s State) HasHeard(store, generation uint64) bool {
	if slices.ContainsFunc(s.Parties, func(p *wire.Party) bool { return p.Store == store }) {
		return true
	}
	if slices.Contains(s.Range.Voters(), store) {
		return s.HasDiverged(s.Range.OnStore(store).Replica)
	}
	return s.Range.Unheard <= generation
}

// MayReplace reports whether one replica's data may replace another's without silencing an opinion.
func (s State) MayReplace(source, target uint64) bool {
	p := s.Party(target)
	return !s.HasDiverged(source) && (p == nil || p.Opinion == s.Party(source).GetOpinion())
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

// Party returns nil unless a replica has an opinion that stands.
func (s State) Party(replica uint64) *wire.Party {
	if i := slices.IndexFunc(s.GetParties(), func(p *wire.Party) bool { return p.Replica == replica }); i >= 0 {
		return s.Parties[i]
	}
	return nil
}

// Vouches reports whether two digests show each other to be right.
func Vouches(a, b *wire.Digest) bool {
	return a != nil && b != nil && a.Sum == b.Sum && independent(a, b)
}

// independent reports whether no one store's fault could be in both answers.
func independent(a, b *wire.Digest) bool {
	return !slices.ContainsFunc(a.Sources, func(store uint64) bool { return slices.Contains(b.Sources, store) })
}

// objecting is the opinion of a party that has contradicted its leader. No replica has that number, and a verdict renames it.
const objecting = formerVoter - 1

// Objection is Opposed, for a member that has contradicted its leader.
func Objection(leader, objector *seampb.Member) []*wire.Party {
	pair := Opposed(leader, objector)
	pair[1].Opinion = objecting
	return pair
}

// IsObjection reports whether a pair is the Objection of one store to another.
func IsObjection(pair []*wire.Party, leader, objector uint64) bool {
	return len(pair) == 2 && pair[0].Store == leader && pair[1].Store == objector && pair[1].Opinion == objecting
}

// ForbidsReplacing reports whether a change is a verdict after which MayReplace would refuse.
func ForbidsReplacing(c *wire.Change, source, target uint64) bool {
	return !State{&wire.RangeState{Diverged: c.Diverged, Parties: c.Parties}}.MayReplace(source, target)
}

// Restates reports whether a verdict would leave the state as it is.
func (s State) Restates(c *wire.Change) bool { return s.judge(c).EqualVT(s.RangeState) }

// ending ends any dispute, and may name replicas as diverged.
func (s State) ending(diverged []uint64) *wire.Change {
	if len(diverged) > 0 {
		return &wire.Change{Generation: s.Range.Generation, Diverged: diverged}
	}
	return &wire.Change{Generation: s.Range.Generation, Dispute: wire.Change_CLOSE}
}

func (s State) disputing(parties []*wire.Party) *wire.Change {
	return &wire.Change{Generation: s.Range.Generation, Dispute: wire.Change_OPEN, Parties: parties}
}
