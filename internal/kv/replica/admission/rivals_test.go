package admission

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A payroll that runs apart gives up without a word. Its turn would then keep a free key from everybody.
func TestTurnOfOneThatSoonGivesUpEndsWithItsAsking(t *testing.T) {
	const soon = 20 * time.Millisecond
	for flags, lasts := range map[steps.Flags]bool{steps.Queues: true, steps.Queues | steps.Yields: false} {
		var all rivals
		step := &seampb.SessionStep{Session: &seampb.Session{Nonce: 1}, Locks: steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: []byte("fee")}, Flags: flags})}
		all.note(step, &seampb.StepReply{Grants: steps.AppendGrant(nil, &steps.Grant{Status: steps.Busy})}, 0, soon)
		before := all.expire(soon / 2)[0].waits
		if after := all.expire(2 * soon); !before || after[0].waits != lasts {
			t.Errorf("with the flags %b it had a turn at first: %v, and later: %v", flags, before, after[0].waits)
		}
	}
}

func TestOneThatWaitsToAddKeepsOutOnlyThoseWhoCouldNotShare(t *testing.T) {
	lock := func(flags steps.Flags, sequencer uint64) steps.Lock {
		return steps.Lock{Extent: steps.Extent{Key: []byte("fee")}, Flags: flags, Escrow: steps.Escrow{Sequencer: sequencer, Floor: steps.NoFloor}}
	}
	adds, debits := lock(steps.Adds, 1), lock(steps.Adds, 1)
	debits.Allowance = 1
	for _, c := range []struct {
		waiting, next steps.Lock
		keptOut       bool
	}{{adds, adds, false}, {debits, adds, false}, {adds, debits, true}, {adds, lock(steps.Adds, 2), true}, {adds, lock(0, 0), true}, {lock(0, 0), adds, true}, {lock(0, 0), lock(0, 0), true}} {
		if r := (rival{Lock: c.waiting}); r.keepsOut(steps.AppendLock(nil, c.next)) != c.keptOut {
			t.Errorf("%+v", c)
		}
	}
}

func TestSpanKeepsItsPlaceThoughItsSessionGetsAKeyInIt(t *testing.T) {
	var all rivals
	answer := func(now time.Duration, e steps.Extent, flags steps.Flags, status steps.Status) {
		step := &seampb.SessionStep{Session: &seampb.Session{Nonce: 1}, Locks: steps.AppendLock(nil, steps.Lock{Extent: e, Flags: flags})}
		all.note(step, &seampb.StepReply{Grants: steps.AppendGrant(nil, &steps.Grant{Status: status})}, now, time.Millisecond)
	}
	const round = 300 * time.Millisecond
	span := steps.Extent{Key: []byte("f/"), End: []byte("f0")}
	answer(0, span, steps.Queues, steps.Busy)
	answer(0, steps.Extent{Key: []byte("f/1")}, steps.Queues, steps.Granted)
	if len(all) != 1 {
		t.Fatalf("the line is %v", all)
	}
	if answer(round, span, steps.Queues, steps.Busy); !all.expire(2 * round)[0].waits {
		t.Error("its place does not outlast one of its rounds")
	}
	if answer(2*round, span, steps.Yields, steps.Busy); len(all) != 0 {
		t.Error("it has a place though it no longer queues")
	}
}
