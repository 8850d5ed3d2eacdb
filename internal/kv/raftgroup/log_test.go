package raftgroup

import (
	"math"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

func TestLogIsHeldForASlowSnapshotOnlyWithinItsBudget(t *testing.T) {
	g, host := runningGroup(t)
	const last, snapshot = 100, 20
	for index := g.log.lastIndex() + 1; index <= last; index++ {
		host.batch.Append(g.log.entries, index, g.log.applied.Term, []byte{writesTag})
	}
	g.env.Log.Write(host.batch, nil)
	g.log.applied.Index, g.log.durable, g.env.Settings().LogMaxEntries = last, last, 4
	overdue := catchUp{offered: true, logHold: logHold{hold: snapshot, holdUntil: host.Now() - time.Millisecond}}
	leadWith(g, []*follower{{catchUp: overdue}})

	if g.Truncate(); g.log.firstIndex() != snapshot+1 {
		t.Errorf("within the budget, the log starts at %d", g.log.firstIndex())
	}
	g.env.Settings().LogMaxBytes = 0
	if g.Truncate(); g.log.firstIndex() != last+1 {
		t.Errorf("over the budget, the log starts at %d", g.log.firstIndex())
	}
}

func TestLogKeepsWhatIsNotDurablyApplied(t *testing.T) {
	g, host := runningGroup(t)
	const last = 100
	for index := g.log.lastIndex() + 1; index <= last; index++ {
		host.batch.Append(g.log.entries, index, g.log.applied.Term, []byte{writesTag})
	}
	g.env.Log.Write(host.batch, nil)
	g.log.applied.Index, g.env.Settings().LogMaxBytes = last, 0
	for _, durable := range []uint64{g.log.durable, last / 2, last} {
		g.log.MadeDurable(durable)
		if g.Truncate(); g.log.firstIndex() != durable+1 {
			t.Errorf("with %d durable, the log starts at %d", durable, g.log.firstIndex())
		}
	}
}

func TestFollowerThatIsBehindInApplyingTakesNoMoreEntries(t *testing.T) {
	g, host := ofThree(t)
	g.env.Settings().NodeMemory = 16 << 20
	large := make([]byte, memory.PlanFor(g.env.Settings().NodeMemory).Unapplied+1)
	large[0] = writesTag
	takes := func(entry ...byte) bool {
		last := g.log.lastIndex()
		numbered(g, 0, entry)
		g.env.Log.Write(host.batch, nil)
		return g.log.lastIndex() > last
	}
	if !takes(large...) || !takes(writesTag) {
		t.Fatal("it refuses entries, though it has none that it could apply")
	}
	if g.log.meta.Commit = g.log.lastIndex(); takes(writesTag) {
		t.Error("it takes more")
	}
}

func TestLogThatServesNobodyGoesFirst(t *testing.T) {
	const last, first = 100, 21
	for match, want := range map[uint64]uint64{first - 1: first, first - 2: last + 1} {
		g, host := runningGroup(t)
		for index := g.log.lastIndex() + 1; index <= last; index++ {
			host.batch.Append(g.log.entries, index, g.log.applied.Term, []byte{writesTag})
		}
		g.env.Log.Write(host.batch, nil)
		g.log.entries.Truncate(first - 1)
		g.log.applied.Index, g.log.durable, g.log.meta.Commit, g.env.Settings().LogMaxBytes = last, last, last, 3*g.env.Log.LiveBytes()
		leadWith(g, []*follower{{flow: flow{match: match}}})
		if g.Truncate(); g.log.firstIndex() != want {
			t.Errorf("for a follower at %d, the log starts at %d", match, g.log.firstIndex())
		}
	}
}

// A crash between an install and the reset of the log leaves the old log under the new state (R18).
func TestLoadResetsALogThatAnInstallLeftBehind(t *testing.T) {
	for name, ahead := range map[string]uint64{"ends before the state": 10, "has another entry in its place": 1} {
		old, host := ofThree(t)
		at := old.log.applied
		hear(old, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil, nil}})
		host.sync(math.MaxInt)

		g, installed := &Group{}, rangestate.Position{Index: at.Index + ahead, Term: 7}
		g.Init(old.env, host, host, old.clock, old.rangeID)
		g.config.SetState(old.config.state)
		if err := g.Load(installed); err != nil {
			t.Fatal(err)
		}
		if last := g.log.lastEntry(); last.Index != installed.Index || last.Term != installed.Term || g.log.meta.Term != installed.Term {
			t.Errorf("a log that %s now ends at %v, in term %d", name, last, g.log.meta.Term)
		}
	}
}

func TestReplicaTellsTheMembersThatItHasLogged(t *testing.T) {
	g, _ := ofThree(t)
	change := &wire.Change{Generation: g.config.desc().Generation, Members: &wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 9}}
	hear(g, &wire.Message{From: 2, Term: 5, Index: g.log.applied.Index, LogTerm: g.log.applied.Term, EntriesTerm: 5, Entries: [][]byte{wire.EncodeAfter(changeTag, change)}})
	if g.config.desc().OnStore(9) != nil || g.config.loggedRange().OnStore(9) == nil {
		t.Errorf("it has applied %v, and logged %v", g.config.desc(), g.config.loggedRange())
	}
}
