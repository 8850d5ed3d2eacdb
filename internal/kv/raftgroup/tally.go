package raftgroup

import (
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Tally says what the members' words amount to (R19): whether votes elect, whether acknowledgements commit, and whether
// the stores that answer could do either. It counts by the Config, and changes neither the log nor the replica's role.
type Tally struct {
	*wiring
	config *Config
	// survey is the latest, or nil. It lasts for one run of Raft at most.
	survey *survey
	// awaited is why the range cannot go on, or nil. Any goroutine may read it.
	awaited atomic.Pointer[Wait]
}

func (t *Tally) init(w *wiring, config *Config) { t.wiring, t.config = w, config }

// end forgets what holds for one run of Raft.
func (t *Tally) end() { t.survey = nil }

// enough reports whether words (votes or acknowledgements) that cover an index are a quorum (R19).
// One that needs an unrecorded disk must commit nothing until that is noted where it would outlast this node.
func (t *Tally) enough(words []quorum.Word, index uint64) (enough, noted bool) {
	var gone quorum.Set
	doubtful := slices.ContainsFunc(words, t.unrecorded)
	if doubtful {
		gone, words = t.goneMembers(), t.credible(words) // neither makes a difference to words that count in full
	}
	verdict := t.config.members.Count(words, index, gone)
	enough = verdict == quorum.Enough || verdict == quorum.IfSurveyed && t.surveyed(words)
	if invariant.Thorough && enough {
		t.assertSafe(words, index)
	}
	return enough, !enough || !doubtful || t.trust(words, index)
}

// assertSafe states R19 a second time, from the descriptor and the log, and not from the members that were worked out of them.
func (t *Tally) assertSafe(words []quorum.Word, index uint64) {
	state, _ := t.config.followed()
	spoke := func(m *seampb.Member, inFull bool) bool {
		records := slices.Compact(t.config.recordsOf(m.Replica))
		return slices.ContainsFunc(words, func(w quorum.Word) bool {
			recorded := state.IncarnationOf(m.Replica) == w.Incarnation && len(records) == 1
			return w.Replica == m.Replica && w.Incarnation != 0 && w.Index >= index && (recorded || !inFull)
		})
	}
	for _, votes := range []func(*seampb.Member) bool{(*seampb.Member).VotedBefore, (*seampb.Member).VotesAfter} {
		voters, inFull, wide := 0, 0, true
		for _, m := range state.Range.Members {
			if !votes(m) {
				continue
			}
			if voters, wide = voters+1, wide && (spoke(m, false) || t.env.Gone(m.Store)); spoke(m, true) {
				inFull++
			}
		}
		t.assert(2*inFull > voters || wide, "a quorum is neither a majority that counts in full, nor wide (R19)")
	}
}

func (t *Tally) unrecorded(w quorum.Word) bool {
	return !t.config.members.Full(w.Replica, w.Incarnation)
}

// trust notes the unrecorded disks in a quorum, unless it would stand without them. Proof against them may yet come.
// It reports whether those notes are safe.
func (t *Tally) trust(words []quorum.Word, index uint64) bool {
	if t.env.Disks == nil || t.enoughInFull(words, index) {
		return true
	}
	forgetful, _ := t.suspects(words)
	safe := true
	for _, w := range words {
		if !t.config.isVoter(w.Replica) || !t.unrecorded(w) {
			continue
		}
		how := quorum.Shared
		if forgetful.Has(t.config.members.Position(w.Replica)) {
			how = quorum.Wary
		} else if forgetful|t.goneMembers()&t.config.members.Voters() != 0 {
			how = quorum.Sole
		}
		for _, recorded := range t.config.recordsOf(w.Replica) {
			safe = t.env.Disks.Trust(t.config.memberStore(w.Replica), w.Incarnation, recorded, how) && safe
		}
	}
	return safe
}

// credible leaves out the words for which even a wide quorum cannot make up: a rival's, and those of disks
// that are known to have forgotten, if there is more than one. A voter that is gone has forgotten all.
func (t *Tally) credible(words []quorum.Word) []quorum.Word {
	c := t.config.members
	forgetful, excluded := t.suspects(words)
	if forgetful != 0 && (forgetful|t.goneMembers()&c.Voters()).Len() > 1 {
		excluded |= forgetful
	}
	if excluded == 0 {
		return words
	}
	return slices.DeleteFunc(slices.Clone(words), func(w quorum.Word) bool { return !t.config.isVoter(w.Replica) || excluded.Has(c.Position(w.Replica)) })
}

// suspects returns the voters whose words are known not to follow some record of theirs, applied or logged.
func (t *Tally) suspects(words []quorum.Word) (forgetful, rivals quorum.Set) {
	c := t.config.members
	if t.env.Disks == nil || c.Voters().Len() == 1 {
		return 0, 0
	}
	for _, w := range words {
		if !t.config.isVoter(w.Replica) || w.Incarnation == 0 || c.Full(w.Replica, w.Incarnation) {
			continue
		}
		worst := quorum.Unproven
		for _, recorded := range t.config.recordsOf(w.Replica) {
			worst = max(worst, t.env.Disks.Descent(t.config.memberStore(w.Replica), w.Incarnation, recorded))
		}
		switch at := quorum.At(c.Position(w.Replica)); worst {
		case quorum.Forgetful:
			forgetful |= at
		case quorum.Rival:
			rivals |= at
		}
	}
	return forgetful, rivals
}

// The voter that heard two disks get further need not be the one that counts the votes, and its news may
// come after its vote. So a candidate asks how far each recorded incarnation got, and each grant says.

// askReach is for a request for votes.
func (t *Tally) askReach() (asked []*wire.Reach) {
	if t.env.Disks == nil {
		return nil
	}
	for _, m := range t.config.members.Members {
		for _, recorded := range t.config.recordsOf(m.Replica) {
			asked = append(asked, &wire.Reach{Store: m.Store, Incarnation: recorded})
		}
	}
	return asked
}

// tellReach is for the answer.
func (t *Tally) tellReach(asked []*wire.Reach) (told []*wire.Reach) {
	if t.env.Disks == nil {
		return nil
	}
	for _, r := range asked {
		told = append(told, &wire.Reach{Store: r.Store, Incarnation: r.Incarnation, Syncs: t.env.Disks.Reached(r.Store, r.Incarnation)})
	}
	return told
}

// carried reports whether a ballot is won. What the voters told is weighed at each count, since it
// shows nothing about a store until that store's new process has been heard of.
func (t *Tally) carried(b ballot) bool {
	for _, r := range b.reach {
		if t.env.Disks != nil {
			t.env.Disks.Witness(r.Store, r.Incarnation, r.Syncs)
		}
	}
	if len(b.words) == 0 || t.hollow(b) && !t.surveyed(b.words) {
		return false
	}
	enough, _ := t.enough(b.words, 0) // an election cannot be relied on until it commits
	return enough
}

// hollow reports whether a ballot would be won only as a wide quorum, in which no replica but the candidate
// has any data. A store that forgot a range after it had left or been merged away is never recorded in it, and
// gets no tombstone. So it stays forgetful for good, and the candidate may be a second such store (R19).
func (t *Tally) hollow(b ballot) bool {
	return !b.seconded && t.config.members.Count(b.words, 0, 0) == quorum.Enough && !t.enoughInFull(b.words, 0)
}

// wonHollow reports whether a campaign, which may be nil, lacks nothing but a survey.
func (t *Tally) wonHollow(campaign *ballots) bool {
	return campaign != nil && (t.hollow(campaign.preVotes) || t.hollow(campaign.votes))
}

// enoughInFull reports whether words would be a quorum without those that are unrecorded.
func (t *Tally) enoughInFull(words []quorum.Word, index uint64) bool {
	return t.config.members.Count(slices.DeleteFunc(slices.Clone(words), t.unrecorded), index, 0) == quorum.Enough
}

func (t *Tally) goneMembers() quorum.Set {
	return t.config.members.Where(func(m quorum.Member) bool { return t.env.Gone(m.Store) })
}

// reachable returns a word for each member whose store answers.
func (t *Tally) reachable() []quorum.Word {
	words := make([]quorum.Word, 0, len(t.config.members.Members))
	for _, m := range t.config.members.Members {
		words = append(words, quorum.Word{Replica: m.Replica, Incarnation: t.env.Peers.Incarnation(m.Store)})
	}
	return slices.DeleteFunc(words, func(w quorum.Word) bool { return w.Incarnation == 0 })
}

func (t *Tally) senders(words []quorum.Word) quorum.Set {
	return t.config.members.Where(func(m quorum.Member) bool {
		return slices.ContainsFunc(words, func(w quorum.Word) bool { return w.Replica == m.Replica })
	})
}

// recordable returns the members that answer, less any suspects for which the rest cannot make up. A logged record
// may have committed unheard of, so every later disk of that store is judged by it, and the newest would seem old.
func (t *Tally) recordable() []quorum.Word {
	answering := t.reachable()
	forgetful, rivals := t.suspects(answering)
	suspects := forgetful | rivals
	if suspects == 0 || t.config.members.Count(t.credible(answering), 0, t.goneMembers()) != quorum.Short {
		return answering
	}
	return slices.DeleteFunc(answering, func(w quorum.Word) bool { return suspects.Has(t.config.members.Position(w.Replica)) })
}
