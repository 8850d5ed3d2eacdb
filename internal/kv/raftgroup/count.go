package raftgroup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// trustRetry is how often a leader asks whether the notes of its trust are safe.
const trustRetry = 20 * time.Millisecond

// enough reports whether words (votes or acknowledgements) that cover an index are a quorum (R19).
func (g *Group) enough(words []quorum.Word, index uint64) bool {
	var gone quorum.Set
	doubtful := slices.ContainsFunc(words, g.unrecorded)
	if doubtful {
		gone, words = g.goneMembers(), g.credible(words) // neither makes a difference to words that count in full
	}
	verdict := g.config.members.Count(words, index, gone)
	enough := verdict == quorum.Enough || verdict == quorum.IfSurveyed && g.surveyed(words)
	if invariant.Thorough && enough {
		g.assertSafe(words, index)
	}
	if enough && doubtful && !g.trust(words, index) && g.leader != nil { // an election cannot be relied on until it commits
		g.leader.recountAt = g.clock.Now() + trustRetry
		g.clock.WakeAt(g.leader.recountAt)
		return false
	}
	return enough
}

// assertSafe states R19 a second time, from the descriptor and the log, and not from the members that were worked out of them.
func (g *Group) assertSafe(words []quorum.Word, index uint64) {
	state, _ := g.config.followed()
	spoke := func(m *seampb.Member, inFull bool) bool {
		records := slices.Compact(g.config.recordsOf(m.Replica))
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
			if voters, wide = voters+1, wide && (spoke(m, false) || g.env.Gone(m.Store)); spoke(m, true) {
				inFull++
			}
		}
		g.assert(2*inFull > voters || wide, "a quorum is neither a majority that counts in full, nor wide (R19)")
	}
}

func (g *Group) unrecorded(w quorum.Word) bool {
	return !g.config.members.Full(w.Replica, w.Incarnation)
}

// trust notes the unrecorded disks in a quorum, unless it would stand without them. Proof against them may yet come.
// It reports whether those notes are safe.
func (g *Group) trust(words []quorum.Word, index uint64) bool {
	if g.env.Disks == nil || g.enoughInFull(words, index) {
		return true
	}
	forgetful, _ := g.suspects(words)
	safe := true
	for _, w := range words {
		if !g.config.isVoter(w.Replica) || !g.unrecorded(w) {
			continue
		}
		how := quorum.Shared
		if forgetful.Has(g.config.members.Position(w.Replica)) {
			how = quorum.Wary
		} else if forgetful|g.goneMembers()&g.config.members.Voters() != 0 {
			how = quorum.Sole
		}
		for _, recorded := range g.config.recordsOf(w.Replica) {
			safe = g.env.Disks.Trust(g.config.memberStore(w.Replica), w.Incarnation, recorded, how) && safe
		}
	}
	return safe
}

// credible leaves out the words for which even a wide quorum cannot make up: a rival's, and those of disks
// that are known to have forgotten, if there is more than one. A voter that is gone has forgotten all.
func (g *Group) credible(words []quorum.Word) []quorum.Word {
	c := g.config.members
	forgetful, excluded := g.suspects(words)
	if forgetful != 0 && (forgetful|g.goneMembers()&c.Voters()).Len() > 1 {
		excluded |= forgetful
	}
	if excluded == 0 {
		return words
	}
	return slices.DeleteFunc(slices.Clone(words), func(w quorum.Word) bool { return !g.config.isVoter(w.Replica) || excluded.Has(c.Position(w.Replica)) })
}

// suspects returns the voters whose words are known not to follow some record of theirs, applied or logged.
func (g *Group) suspects(words []quorum.Word) (forgetful, rivals quorum.Set) {
	c := g.config.members
	if g.env.Disks == nil || c.Voters().Len() == 1 {
		return 0, 0
	}
	for _, w := range words {
		if !g.config.isVoter(w.Replica) || w.Incarnation == 0 || c.Full(w.Replica, w.Incarnation) {
			continue
		}
		worst := quorum.Unproven
		for _, recorded := range g.config.recordsOf(w.Replica) {
			worst = max(worst, g.env.Disks.Descent(g.config.memberStore(w.Replica), w.Incarnation, recorded))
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
func (g *Group) askReach() (asked []*wire.Reach) {
	if g.env.Disks == nil {
		return nil
	}
	for _, m := range g.config.members.Members {
		for _, recorded := range g.config.recordsOf(m.Replica) {
			asked = append(asked, &wire.Reach{Store: m.Store, Incarnation: recorded})
		}
	}
	return asked
}

// tellReach is for the answer.
func (g *Group) tellReach(asked []*wire.Reach) (told []*wire.Reach) {
	if g.env.Disks == nil {
		return nil
	}
	for _, r := range asked {
		told = append(told, &wire.Reach{Store: r.Store, Incarnation: r.Incarnation, Syncs: g.env.Disks.Reached(r.Store, r.Incarnation)})
	}
	return told
}

// carried reports whether a ballot is won. What the voters told is weighed at each count, since it
// shows nothing about a store until that store's new process has been heard of.
func (g *Group) carried(b ballot) bool {
	for _, r := range b.reach {
		if g.env.Disks != nil {
			g.env.Disks.Witness(r.Store, r.Incarnation, r.Syncs)
		}
	}
	return len(b.words) > 0 && (!g.hollow(b) || g.surveyed(b.words)) && g.enough(b.words, 0)
}

// hollow reports whether a ballot would be won only as a wide quorum, in which no replica but the candidate
// has any data. A store that forgot a range after it had left or been merged away is never recorded in it, and
// gets no tombstone. So it stays forgetful for good, and the candidate may be a second such store (R19).
func (g *Group) hollow(b ballot) bool {
	return !b.seconded && g.config.members.Count(b.words, 0, 0) == quorum.Enough && !g.enoughInFull(b.words, 0)
}

// wonHollow reports whether a campaign lacks nothing but a survey.
func (g *Group) wonHollow() bool { return g.hollow(g.ballots.preVotes) || g.hollow(g.ballots.votes) }

// enoughInFull reports whether words would be a quorum without those that are unrecorded.
func (g *Group) enoughInFull(words []quorum.Word, index uint64) bool {
	return g.config.members.Count(slices.DeleteFunc(slices.Clone(words), g.unrecorded), index, 0) == quorum.Enough
}

func (g *Group) goneMembers() quorum.Set {
	return g.config.members.Where(func(m quorum.Member) bool { return g.env.Gone(m.Store) })
}

// recount is called after anything that may have made a quorum of the words in hand.
func (g *Group) recount() {
	if g.leader == nil {
		g.countBallot()
	} else {
		g.countAcks()
	}
}

// reachable returns a word for each member whose store answers.
func (g *Group) reachable() (words []quorum.Word) {
	for _, m := range g.config.members.Members {
		words = append(words, quorum.Word{Replica: m.Replica, Incarnation: g.env.Peers.Incarnation(m.Store)})
	}
	return slices.DeleteFunc(words, func(w quorum.Word) bool { return w.Incarnation == 0 })
}

func (g *Group) senders(words []quorum.Word) quorum.Set {
	return g.config.members.Where(func(m quorum.Member) bool {
		return slices.ContainsFunc(words, func(w quorum.Word) bool { return w.Replica == m.Replica })
	})
}

// quorumReachable reports whether the stores that answer could elect and commit. If
// they are a majority and could not, it notes whom the range is waiting for.
func (g *Group) quorumReachable() bool {
	c, answering := g.config.members, g.reachable()
	words := g.credible(answering)
	var awaited, old []uint64
	verdict := c.Count(words, 0, g.goneMembers())
	switch {
	case verdict == quorum.Short && c.Majority(g.senders(answering)):
		silent := c.Voters() &^ g.senders(words)
		awaited = slices.DeleteFunc(c.Stores(cmp.Or(silent&^g.goneMembers(), silent)), func(store uint64) bool { return store == g.env.Store })
		forgetful, _ := g.suspects(answering)
		old = c.Stores(forgetful)
	case verdict == quorum.IfSurveyed && !g.surveyed(words):
		verdict, awaited = quorum.Short, g.unsurveyed()
		if g.doubtful() && g.config.votes() {
			awaited = append(awaited, g.env.Store)
		}
	case verdict == quorum.Enough && g.survey != nil && g.wonHollow(): // it asks on, since a voter may yet apply the split
		awaited = g.unsurveyed()
	}
	if !slices.Equal(awaited, g.WaitingFor()) || !slices.Equal(old, g.OldDisks()) {
		g.awaited.Store(&wait{awaited, old, g.explainWait(awaited)})
	}
	return verdict != quorum.Short
}

// A wait is why a range cannot go on, though most of its voters answer.
type wait struct {
	stores, oldDisks []uint64
	why              string
}

// WaitingFor lists the stores that must answer before the range can record a restart and go on. One that is gone
// is listed only if no other could help. A sole voter lists its own if it doubts its disk. It may be called from anywhere.
func (g *Group) WaitingFor() []uint64 {
	if awaited := g.awaited.Load(); awaited != nil {
		return awaited.stores
	}
	return nil
}

// OldDisks lists the voters' stores that are known to have forgotten, while the range waits. It may be called from anywhere.
func (g *Group) OldDisks() []uint64 {
	if awaited := g.awaited.Load(); awaited != nil {
		return awaited.oldDisks
	}
	return nil
}

// WhyWaiting explains WaitingFor to a caller, or returns "" if the range waits for nobody.
func (g *Group) WhyWaiting() string { return g.explainWait(g.WaitingFor()) }

// WhyWaitBegan is WhyWaiting as it was when the wait began. It may be called from anywhere.
func (g *Group) WhyWaitBegan() string {
	if awaited := g.awaited.Load(); awaited != nil {
		return awaited.why
	}
	return ""
}

func (g *Group) explainWait(awaited []uint64) string {
	if len(awaited) == 0 {
		return ""
	}
	restarted := g.config.members.Stores(g.config.members.Voters() & g.senders(slices.DeleteFunc(g.reachable(), func(w quorum.Word) bool { return !g.unrecorded(w) })))
	const salvage = `; see "seam status", and if a disk is lost, "seam salvage"`
	if slices.ContainsFunc(awaited, func(store uint64) bool { return slices.Contains(restarted, store) }) {
		return fmt.Sprintf("%s may run on an old copy of its disk%s", nameStores(awaited), salvage)
	}
	return fmt.Sprintf("%s restarted, so the range waits for %s%s", nameStores(restarted), nameStores(awaited), salvage)
}

func nameStores(stores []uint64) string {
	names := make([]string, len(stores))
	for i, store := range stores {
		names[i] = fmt.Sprint("node ", store)
	}
	return cmp.Or(strings.Join(names, " and "), "a node")
}

// recordable returns the members that answer, less any suspects for which the rest cannot make up. A logged record
// may have committed unheard of, so every later disk of that store is judged by it, and the newest would seem old.
func (g *Group) recordable() []quorum.Word {
	answering := g.reachable()
	forgetful, rivals := g.suspects(answering)
	suspects := forgetful | rivals
	if suspects == 0 || g.config.members.Count(g.credible(answering), 0, g.goneMembers()) != quorum.Short {
		return answering
	}
	return slices.DeleteFunc(answering, func(w quorum.Word) bool { return suspects.Has(g.config.members.Position(w.Replica)) })
}
