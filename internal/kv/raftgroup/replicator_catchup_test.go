package raftgroup

import (
	"testing"
)

func TestOnlyWhatIsReadForAFollowerSpendsTheAllowance(t *testing.T) {
	g, host := runningGroup(t)
	host.allowance = 10
	first := g.log.lastIndex() + 1
	for index := first; index < first+100; index++ {
		host.batch.Append(g.log.entries, index, g.log.applied.Term, []byte{writesTag})
	}
	g.env.Log.Write(host.batch, nil)
	g.log.entries.Release(first + 99) // as after a restart, even the unapplied ones are only in the files
	leadWith(g, nil)
	g.log.applied.Index = first + 49

	for _, step := range []struct {
		what         string
		from         uint64
		read, awaits int
	}{
		{"within the allowance", first, 10, 0},
		{"beyond it", first + 10, 0, 1},
		{"while already waiting", first + 10, 0, 1},
		{"to be applied", first + 50, 50, 1},
	} {
		if entries := g.replicator.readFor(&follower{flow: flow{next: step.from}}, nil, first+100); len(entries) != step.read || host.awaits != step.awaits {
			t.Errorf("%s: read %d entries, and has waited %d times", step.what, len(entries), host.awaits)
		}
	}
}
