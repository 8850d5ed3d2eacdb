package raftgroup

import (
	"math"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// newcomer is the replica that store 9 gets.
const newcomer = 99

// pausedInAMove returns replica 1 of three, paused, with a committed move from a store to store 9 in its log.
func pausedInAMove(t *testing.T, from uint64) (*Group, *idle) {
	g, host := ofThree(t)
	g.config.Pause()
	record := &wire.Incarnations{}
	record.Set(newcomer, 1)
	state, at := g.config.state, g.log.applied
	m := &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5}
	for _, c := range []*wire.Change{
		{Members: &wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 9}},
		{Record: record},
		{Members: &wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Store: 9, Outgoing: from}},
		{Members: &wire.MemberChange{Kind: wire.MemberChange_LEAVE_JOINT}},
		{Members: &wire.MemberChange{Kind: wire.MemberChange_REMOVE_LEARNER, Store: from}},
	} {
		c.Generation = state.Range.Generation
		m.Entries = append(m.Entries, wire.EncodeAfter(changeTag, c))
		m.Commit = at.Index + uint64(len(m.Entries))
		state = state.Apply(c, rangestate.Position{Index: m.Commit, Term: 5})
	}
	hear(g, m)
	host.sync(math.MaxInt)
	if g.config.mayCampaign() {
		t.Error("it may campaign before it has followed the move")
	}
	if g.PassOver(); g.config.Summarize().Latest.OnStore(from) != nil {
		t.Fatalf("its latest descriptor is %v", g.config.Summarize().Latest)
	}
	return g, host
}

func TestPausedReplicaIsElectedOnlyByTheLatestVoters(t *testing.T) {
	g, host := pausedInAMove(t, 3)
	if !g.config.mayCampaign() {
		t.Fatal("it may not campaign")
	}
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	if hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 3, Term: 6}); g.Leads() {
		t.Fatal("a voter that was replaced has elected it")
	}
	g.Step(Sender{Store: 9, Incarnation: 1}, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: newcomer, Term: 6, ToIncarnation: 1})
	if !g.Leads() {
		t.Fatal("the new voter has not elected it")
	}
	for replica, wanted := range map[uint64]bool{2: true, newcomer: false} {
		f := g.replicator.follower(replica)
		if f.neededAt = 1; (g.replicator.needsSnapshotSince(f) != 0) != wanted {
			t.Errorf("it sends replica %d a snapshot: %v", replica, !wanted)
		}
	}
}

// Its data is still that of a member, and only a newer descriptor can dismiss it.
func TestPausedReplicaThatWasReplacedStandsNoMore(t *testing.T) {
	g, _ := pausedInAMove(t, 1)
	if g.config.mayCampaign() {
		t.Error("it may campaign")
	}
	g.env.Directory.Learn(&seampb.Route{Range: g.config.desc()})
	if g.Removed() || g.config.Superseded() == nil || g.config.Summarize().Members.Position(newcomer) >= 0 {
		t.Error("it takes what it has passed over for applied")
	}
}
