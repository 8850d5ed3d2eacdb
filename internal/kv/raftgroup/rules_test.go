package raftgroup

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// These are the rules that the comparison with the library does not reach.

var addLearner = &wire.Change{Members: &wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 9}}

// ofThree returns replica 1 of three voters, in term 5, with nothing in its log.
func ofThree(t *testing.T) (*Group, *idle) {
	w := newTwins(t, rand.New(rand.NewPCG(0, 0)), voters(3), nil, 5)
	return w.g, w.host
}

func hear(g *Group, m *wire.Message) {
	m.ToIncarnation = 1
	g.Step(Sender{Store: m.From, Incarnation: 1}, m)
}

func applyAll(g *Group) {
	for e, ok := g.Next(); ok; e, ok = g.Next() {
		g.Take(e)
	}
	g.FinishApplying()
}

func TestReplacedEntriesDoNotMakeTheirReplacementsDurable(t *testing.T) {
	g, host := ofThree(t)
	at := g.log.applied
	hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil, nil}})
	hear(g, &wire.Message{From: 3, Term: 6, Index: at.Index, LogTerm: at.Term, EntriesTerm: 6, Entries: [][]byte{nil}, Commit: at.Index + 1})
	if host.sync(2); g.CanApply() { // the first append, and its answer
		t.Error("an entry may be applied before it is durable")
	}
	if host.sync(math.MaxInt); !g.CanApply() {
		t.Error("a durable, committed entry may not be applied")
	}
}

func TestNoCampaignWithAChangeOfMembersUnapplied(t *testing.T) {
	g, host := ofThree(t)
	at, change := g.log.applied, wire.EncodeAfter(changeTag, addLearner)
	hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{change}})
	if !g.config.mayCampaign() {
		t.Error("it may not campaign, though the change is only logged")
	}
	g.elector.seekPreVotes()
	if g.elector.LearnCommitted(g.log.lastEntry()); g.config.mayCampaign() || g.elector.ballots.preVotes.term != 0 {
		t.Error("it campaigns by the old members")
	}
	host.sync(math.MaxInt)
	if applyAll(g); !g.config.mayCampaign() {
		t.Error("it may not campaign, though the change is applied")
	}
}

func TestOneChangeOfMembersAtATime(t *testing.T) {
	g, host := ofThree(t)
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
	for _, when := range []string{"before an entry of its term", "while another is unapplied"} {
		if _, ok := g.ProposeChange(addLearner); ok {
			t.Fatal("it proposed a change", when)
		}
		host.sync(math.MaxInt)
		hear(g, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, From: 2, Term: 6, Index: g.log.lastIndex()})
		applyAll(g)
		if _, ok := g.ProposeChange(addLearner); !ok {
			t.Fatal("it refused a change, though everything is applied")
		}
	}
}

func TestLeaderSendsOnlySoMuchWithoutAnAnswer(t *testing.T) {
	var f flow
	if f.sent(5, 10); !f.blocked() {
		t.Error("a second probe may follow the first")
	}
	f.accepted(5)
	for !f.blocked() {
		f.sent(f.next, maxAppendBytes)
	}
	if sent := f.next - 6; sent != maxInFlightBytes/maxAppendBytes {
		t.Errorf("%d full appends are in flight", sent)
	}
	if f.accepted(6); f.blocked() {
		t.Error("an answer made no room")
	}
	if f.interrupt(); f.next != 7 || f.blocked() || f.flowing {
		t.Errorf("after an interruption it is %+v", f)
	}
}

func TestTransferWaitsUntilTheCommittedIsApplied(t *testing.T) {
	for name, entry := range map[string][]byte{"a change of members": wire.EncodeAfter(changeTag, addLearner), "another entry": nil} {
		g, host := ofThree(t)
		at := g.log.applied
		hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{entry}, Commit: at.Index + 1})
		host.sync(math.MaxInt)
		if hear(g, &wire.Message{Kind: wire.Message_TIMEOUT_NOW, From: 2, Term: 5}); g.log.meta.Term != 5 {
			t.Errorf("it campaigns with %s unapplied", name)
		}
		applyAll(g)
		if g.Settle(false); g.elector.ballots.votes.term != 6 {
			t.Errorf("it forgot the request while it applied %s", name)
		}
	}
}

// The replica may be an old copy of a founder, whose later peers are about to find it (R19).
func TestLeapOfTheClockDoesNotEndASoleVotersWait(t *testing.T) {
	g, host := runningGroup(t)
	g.env.Incarnation, g.env.Peers, g.env.Directory = 2, peers.NewTable(1, 2, 2, host), directory.New()
	for round := 0; !g.tally.quorumReachable(&g.elector.ballots); round++ {
		host.leapt += time.Hour
		if g.tally.tickSurvey(&g.elector.ballots); g.tally.survey.passed && round < aloneRounds || round > aloneRounds {
			t.Fatalf("after %d rounds the survey is %+v", round, g.tally.survey)
		}
	}
}

// A leader learns what is committed only by counting, so it cannot be told of the record that would give it a quorum (R19).
func TestStuckLeaderWithNoQuorumStandsDown(t *testing.T) {
	for _, quorum := range []bool{false, true} {
		g, host := ofThree(t)
		g.env.Directory = directory.New()
		g.elector.seekVotes()
		host.sync(math.MaxInt)
		hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
		g.replicator.quorum = quorum
		if g.elector.StepDownIfStuck(); !g.Leads() {
			t.Fatal("it stood down before a commit was overdue")
		}
		host.leapt += commitOverdue
		if g.elector.StepDownIfStuck(); g.Leads() != quorum {
			t.Errorf("it has a quorum: %v, and leads: %v", quorum, g.Leads())
		}
	}
}

func TestNoEntryIsTooLargeToSend(t *testing.T) {
	g, host := ofThree(t)
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
	if _, ok := g.propose(make([]byte, maxUnapplied+1)); ok {
		t.Error("it logged one")
	} else if _, ok := g.ProposeWrites(new(wire.Writes)); !ok {
		t.Error("it takes no other")
	}
}

func TestLeaderGivesWayAtAnOldEntryThatIsTooLargeToSend(t *testing.T) {
	g, host := ofThree(t)
	before := g.log.lastIndex()
	g.appendToLog(before+1, 5, wire.EncodeChecked(writesTag, &wire.Writes{Writes: []*seampb.Write{{Key: make([]byte, maxSendable)}}}))
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
	hear(g, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, From: 2, Term: 6, Index: before})
	if g.Halted() == "" {
		t.Error("it goes on leading, though it can commit nothing")
	}
}

func TestFollowerThatWasLeftBehindIsNotCaughtUpByWhatItLackedThen(t *testing.T) {
	g, host := leaderOf(t, 3, nil)
	acknowledge := func(from, index uint64) {
		hear(g, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, From: from, Term: g.log.meta.Term, Index: index})
	}
	lacked, _ := write(g, host)
	g.replicator.follower(3).checkedLast = lacked // at the last check before it fell silent
	last := lacked
	for range 2 * caughtUpWithin {
		last, _ = write(g, host)
	}
	acknowledge(2, last)
	g.replicator.watchFollowers()
	host.leapt += followerCheck
	g.replicator.tickFollowers()
	if acknowledge(3, lacked); g.replicator.CaughtUp(3) {
		t.Errorf("it counts as caught up, and lacks %d entries", last-lacked)
	}
	if acknowledge(3, last); !g.replicator.CaughtUp(3) {
		t.Error("it has every entry, and does not count as caught up")
	}
}
