package raftgroup

import (
	"math"
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

// If both of two replicas whose pre-votes crossed went on, each would vote for itself.
func TestOneOfTwoCrossingCampaignsGivesWay(t *testing.T) {
	for _, rivalIsBehind := range []bool{false, true} {
		g, host := ofThree(t)
		g.elector.campaigns++
		g.elector.seekPreVotes()
		host.sync(math.MaxInt)
		last := g.log.lastEntry()
		request := &wire.Message{Kind: wire.Message_PRE_VOTE, From: 2, Term: 6, Index: last.Index, LogTerm: last.Term}
		if rivalIsBehind {
			request.Index--
		}
		hear(g, request)
		hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, From: 2, Term: 6, Commit: 1})
		if stood := g.log.meta.Term == 6; stood != rivalIsBehind {
			t.Errorf("its rival is behind: %v; it stood for election: %v", rivalIsBehind, stood)
		}
	}
}

// On slow disks a pre-vote stays open for seconds, and is asked for again and again.
func TestCampaignGivesWayOnceInATermHoweverLongItHasLasted(t *testing.T) {
	g, host := ofThree(t)
	last := g.log.lastEntry()
	for _, stands := range []bool{false, true} {
		g.elector.campaigns += 3
		g.elector.seekPreVotes()
		host.sync(math.MaxInt)
		hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE, From: 2, Term: 6, Index: last.Index, LogTerm: last.Term})
		hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, From: 2, Term: 6, Commit: 1})
		if stood := g.log.meta.Term == 6; stood != stands {
			t.Fatalf("it had given way before: %v; it stood for election: %v", stands, stood)
		}
	}
}

// The rival has granted this replica's pre-vote, which waits only for its own log, and has then run out of patience.
func TestCampaignGivesWayToARivalThatNoLongerWill(t *testing.T) {
	g, host := ofThree(t)
	g.id = 3
	g.elector.seekPreVotes()
	last := g.log.lastEntry()
	hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, From: 2, Term: 6, Commit: 1})
	hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE, From: 2, Term: 6, Index: last.Index, LogTerm: last.Term})
	if host.sync(math.MaxInt); g.log.meta.Term == 6 {
		t.Error("it stood for election")
	}
}

// A right half may have voted before its split is applied, and may then have a leader that a later term would depose.
func TestOnlyAFirstTermNeedsNoPreVote(t *testing.T) {
	for term, next := range map[uint64]uint64{1: 2, 2: 2} {
		g := newTwins(t, nil, voters(1), nil, term).g
		g.elector.first = true
		if g.elector.campaign(); g.log.meta.Term != next || (g.elector.ballots.preVotes.term != 0) != (term == next) {
			t.Errorf("from term %d it went to %d, and sought pre-votes for %d", term, g.log.meta.Term, g.elector.ballots.preVotes.term)
		}
	}
}
