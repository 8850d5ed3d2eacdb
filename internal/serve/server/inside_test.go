package server

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// Calls of the etcd and public APIs reach the store this way.
func TestFewRequestsFromInsideAreServedThoughStreamsHaveTheBudget(t *testing.T) {
	f := newFixture(t, 0)
	ctx, leave := f.seat(1)
	defer leave()
	f.budget.take(f.callerIn(ctx), 1, testBudget, false)
	for round := range 2 {
		const sent = 1000
		answers := make(responses, sent)
		for _, req := range batchOf(sent, true).Requests {
			f.Submit(ctx, []*seampb.Request{req}, answers)
		}
		if over := f.budget.used.Load() - testBudget; over < testBudget/modestShare/2 || over > testBudget/modestShare {
			t.Errorf("in round %d, %d were admitted, with %d bytes", round, len(f.fake.writes), over)
		}
		for len(f.fake.writes) > 0 {
			(<-f.fake.writes)()
		}
	}
}
