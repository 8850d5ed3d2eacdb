package raftgroup

import (
	"testing"
	"time"
)

func TestLogIsHeldForASlowSnapshotOnlyWithinItsBudget(t *testing.T) {
	g, host := runningGroup(t)
	const last, snapshot = 100, 20
	for index := g.log.LastIndex() + 1; index <= last; index++ {
		host.batch.Append(g.log, index, g.applied.Term, []byte{writesTag})
	}
	g.env.Log.Write(host.batch, nil)
	g.applied.Index, g.durable, g.env.Settings.LogMaxEntries = last, last, 4
	overdue := catchUp{offered: true, hold: snapshot, holdUntil: host.Now() - time.Millisecond}
	g.leader = &leader{followers: []*follower{{catchUp: overdue}}}

	if g.Truncate(); g.log.FirstIndex() != snapshot+1 {
		t.Errorf("within the budget, the log starts at %d", g.log.FirstIndex())
	}
	g.env.Settings.LogMaxBytes = 0
	if g.Truncate(); g.log.FirstIndex() != last+1 {
		t.Errorf("over the budget, the log starts at %d", g.log.FirstIndex())
	}
}
