package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/arbitrary"
)

// Whole stores get arbitrary steps and writes, among splits, merges and restarts. None may
// fail, and their own consistency checks must find no difference (R26).
func TestRandomStepsLeaveReplicasAlike(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sendArbitrarySteps(t, seed)
		})
	}
}

func sendArbitrarySteps(t *testing.T, seed uint64) {
	c := newStepped(t, func(s *settings.Settings) {
		s.RangeCheckEvery, s.HistoryKeep, s.RequestKeep = time.Second, time.Second, time.Second
	})
	for _, s := range c.stores {
		s.env.Recoverer = noRecovery{}
	}
	for i := range 40 * (seed % 2) { // so many keys that a span delete leaves a tombstone
		c.ask(put(fmt.Sprint("a", i), "v"))
	}
	g, latest := arbitrary.New(seed), c.stores[0].Now()
	for range 200 {
		request := &seampb.Request{Write: g.Next(latest)}
		switch g.IntN(40) {
		case 0:
			request = split(string(g.Key()))
		case 1:
			request = merge("", string(g.Key()))
		case 2:
			c.expectSoundStores()
			c.restart(g.IntN(len(c.stores))).env.Recoverer = noRecovery{}
			c.gossip.announce(c.stores[0].Store, c.stores[1].Store, c.stores[2].Store)
			c.run(3 * time.Second)
		}
		served := false
		for _, s := range c.stores {
			s.Submit([]*seampb.Request{request.CloneVT()}, responder(func(r *seampb.Response) {
				served, latest = served || r.Error == nil, max(latest, r.Timestamp)
				g.Answered(request.Write, r)
			}))
		}
		c.runUntil(20*time.Millisecond, func() bool { return served })
	}
	c.run(10 * time.Second)
	if c.expectSoundStores() == 0 {
		t.Error("the replicas were never compared")
	}
}

// expectSoundStores returns how many comparisons the running stores have made.
func (c *stepped) expectSoundStores() (comparisons uint64) {
	c.t.Helper()
	for i, s := range c.stores {
		stats := s.Stats()
		if comparisons += stats.ConsistencyChecks; s.failure() != nil || stats.Halted > 0 || stats.Disagreements > 0 {
			c.t.Fatalf("store %d has %d halted replicas, %d disagreements and the failure %v", i, stats.Halted, stats.Disagreements, s.failure())
		}
	}
	return comparisons
}
