package coordinator

import (
	"testing"

	"github.com/seamkv/seam/internal/txn/steps"
)

func TestBacklogTakesAddLocksOnceOtherNodesCoordinate(t *testing.T) {
	g := newGranting(journalKey(0))
	c := New(g)
	for i := range 3 * mostActive {
		g.submit(t, c, transfer(i, int64(2*i), int64(2*i+1)))
	}
	addLocks := map[bool]int{}
	for c.Advance(); len(g.sent) > 0; c.Advance() {
		for _, w := range g.sent {
			for l := range steps.Locks(w.Step.Locks) {
				if l.Flags&steps.Adds != 0 {
					addLocks[c.Shares]++
				}
			}
		}
		c.Shares = c.Shares || c.session.committing != nil
		g.answers()()
	}
	if g.done != 3*mostActive || addLocks[false] > 0 || addLocks[true] < 2*mostActive {
		t.Errorf("%d transactions were answered, with %d add locks before and %d after", g.done, addLocks[false], addLocks[true])
	}
}
