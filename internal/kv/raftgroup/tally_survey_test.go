package raftgroup

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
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
	g.tally.surveyed([]quorum.Word{{Incarnation: 2}})
	g.tally.survey.asked = aloneRounds + 1
	g.tally.concludeSurvey()

	s := g.tally.survey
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

// surveyingGroup returns a voter in a cluster of two stores, and a function by which the other answers its survey.
func surveyingGroup(t *testing.T) (g *Group, answer func(known *seampb.Descriptor)) {
	g, _ = runningGroup(t)
	cluster := placement.NewCluster([]placement.Store{{ID: 1}, {ID: 2}})
	g.env.Directory, g.env.Cluster = directory.New(), func() *placement.Cluster { return cluster }
	return g, func(known *seampb.Descriptor) {
		g.tally.survey.asked = aloneRounds + 1
		g.TakeSurveyAnswer(2, &wire.Survey{Nonce: g.tally.survey.nonce, Roster: cluster.Roster(), Range: known})
	}
}

func TestSurveyFailsOnANewerDescriptor(t *testing.T) {
	g, answer := surveyingGroup(t)
	words := []quorum.Word{{Replica: 1, Incarnation: 2}}
	g.tally.surveyed(words)
	if answer(&seampb.Descriptor{Id: 7, Generation: g.config.desc().Generation + 1, Members: []*seampb.Member{{Store: 2, Replica: 2}}}); g.tally.surveyed(words) {
		t.Error("it passed")
	}
}

// A replica's last word may be from another incarnation than its store's heartbeats, so the two come by turns.
func TestSurveyHoldsForAllTheIncarnationsBeforeItAndNoOther(t *testing.T) {
	g, answer := surveyingGroup(t)
	covers := func(incarnation uint64) bool {
		return g.tally.surveyed([]quorum.Word{{Replica: 2, Incarnation: incarnation}})
	}
	if covers(2) || covers(3) {
		t.Fatal("it passed with no answer")
	}
	if answer(nil); !covers(2) || !covers(3) {
		t.Error("it does not hold for both incarnations that came before it")
	}
	if covers(4) {
		t.Error("it holds for a later incarnation")
	}
}
