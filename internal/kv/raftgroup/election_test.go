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
		g.campaigns++
		g.seekPreVotes()
		host.sync(math.MaxInt)
		last := g.lastEntry()
		request := &wire.Message{Kind: wire.Message_PRE_VOTE, From: 2, Term: 6, Index: last.Index, LogTerm: last.Term}
		if rivalIsBehind {
			request.Index--
		}
		hear(g, request)
		hear(g, &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, From: 2, Term: 6, Commit: 1})
		if stood := g.meta.Term == 6; stood != rivalIsBehind {
			t.Errorf("its rival is behind: %v; it stood for election: %v", rivalIsBehind, stood)
		}
	}
}
