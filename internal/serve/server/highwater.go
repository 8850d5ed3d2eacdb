package server

import (
	"context"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
)

// Among more than gatherAbove stores, one gathers the marks for all, and two more stand by (client/gather.go).
const gatherAbove, gatherers = 12, 3

// highWater leaves out the voter sets that the caller knows.
func (s *Server) highWater(ctx context.Context, req *seampb.RoutesRequest, view *membership.View) *seampb.HighWater {
	answer := &seampb.HighWater{Gatherers: gatherersIn(view)}
	if req.Gather {
		if s.cfg.Gather != nil {
			answer.Mark, answer.Covers = s.cfg.Gather(ctx)
		}
		return answer
	}
	s.withStore(func(st Store) {
		var sure bool
		if answer.Mark, sure = st.HighWater(); sure {
			answer.Store, answer.Fellows = st.ID(), st.Fellows()
		}
	})
	if s.cfg.Directory.VoterSets().Digest != *req.HighWater {
		answer.Voters = s.cfg.Directory.VoterSetsBeside(req.KnownParts)
	}
	return answer
}

// gatherersIn picks the live stores with the highest IDs, on which nodes agree without a word. Any other would give as good a mark.
func gatherersIn(view *membership.View) (stores []uint64) {
	if view.Cluster.Staying() <= gatherAbove {
		return nil
	}
	for _, m := range slices.Backward(view.Members) {
		if m.Status == placement.Live && !m.Leaving && !m.Facts.GetDraining() {
			if stores = append(stores, m.Store); len(stores) == gatherers {
				break
			}
		}
	}
	return stores
}
