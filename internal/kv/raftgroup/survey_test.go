package raftgroup

import (
	"testing"

	"github.com/seamkv/seam/internal/kv/directory"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Going over all the stores looks each one up, so the lookups count the work.
func TestSurveyOfAThousandStoresNeedsThemAllAndCountsThemOnce(t *testing.T) {
	const size = 1000
	stores := make([]placement.Store, size)
	for i := range stores {
		stores[i] = placement.Store{ID: uint64(1 + i), Status: placement.Live}
	}
	g, _ := runningGroup(t)
	cluster, lookups := placement.NewCluster(stores), 0
	g.env.Directory = directory.New()
	g.env.Cluster = func() *placement.Cluster { lookups++; return cluster }
	g.surveyed([]quorum.Word{{Incarnation: 2}})
	g.survey.asked = aloneRounds + 1
	g.concludeSurvey()

	s := g.survey
	for _, store := range stores[1:] {
		if s.passed {
			t.Fatalf("it passed without store %d", store.ID)
		}
		for range 2 { // a repeat counts for nothing
			g.TakeSurveyAnswer(store.ID, &wire.Survey{Nonce: s.nonce, Roster: cluster.Roster()})
		}
	}
	if !s.passed || lookups > 10*size {
		t.Errorf("passed is %v, after %d lookups", s.passed, lookups)
	}
}
