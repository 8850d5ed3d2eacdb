package raftgroup

import (
	"math"
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

// Counting from what is applied, the leader has entry 1 from term 5, and entries 2 to 4 from its own term 6.
func TestLeaderVotesAwayOnlyWhatCannotBeCommitted(t *testing.T) {
	for name, c := range map[string]struct {
		committed, heir, last, lastTerm uint64
		deposed, granted                bool
	}{
		"its own tail":             {committed: 3, heir: 2, last: 3, lastTerm: 6, granted: true},
		"its whole term":           {heir: 2, last: 1, lastTerm: 5, granted: true},
		"committed since it asked": {committed: 4, heir: 2, last: 3, lastTerm: 6},
		"an earlier leader's tail": {heir: 2, last: 0, lastTerm: 5},
		"not the one that it asks": {committed: 3, heir: 3, last: 3, lastTerm: 6},
		"no longer the leader":     {committed: 3, heir: 2, last: 3, lastTerm: 6, deposed: true},
	} {
		g, host := ofThree(t)
		at := g.applied
		hear(g, &wire.Message{From: 3, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil}})
		g.seekVotes()
		host.sync(math.MaxInt)
		hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
		g.appendToLog(at.Index+3, 6, nil, nil)
		host.sync(math.MaxInt)
		g.leader.heir = c.heir
		if hear(g, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, From: 3, Term: 6, Index: at.Index + c.committed}); c.deposed {
			g.stepDown()
		}
		hear(g, &wire.Message{Kind: wire.Message_VOTE, From: 2, Term: 7, Index: at.Index + c.last, LogTerm: c.lastTerm})
		if granted := g.meta.Vote == 2; granted != c.granted || g.Leads() {
			t.Errorf("%s: it has voted for %d, and leads: %v", name, g.meta.Vote, g.Leads())
		}
	}
}
