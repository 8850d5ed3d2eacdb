package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A limitedCaller has a certificate that may not write every key.
type limitedCaller struct {
	holder
	answered int
}

func (l *limitedCaller) Unlimited() bool { return false }

func (l *limitedCaller) Respond(r *seampb.Response) {
	l.answered++
	l.holder.Respond(r)
}

func (l *limitedCaller) flood(times int, key string, step func() *seampb.TxnCommand) {
	for range times {
		l.nonce++
		l.s.Submit([]*seampb.Request{{Write: &seampb.Write{Key: []byte(key), Nonce: l.nonce, Born: l.s.Now(), Mutation: &seampb.Mutation{}, Txn: step()}}}, l)
	}
}

func twoLimitedCallers(t *testing.T) (guest, honest *limitedCaller) {
	a, b := twoHolders(t)
	return &limitedCaller{holder: *a}, &limitedCaller{holder: *b}
}

func bareResolve() *seampb.TxnCommand { return &seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE} }

// awaitPut has the caller put a key, and runs the cluster until that is done.
func (l *limitedCaller) awaitPut(t *testing.T) {
	t.Helper()
	before := l.prepared
	l.s.Submit([]*seampb.Request{put("own", "1")}, l)
	if !l.c.runUntil(time.Second, func() bool { return l.prepared > before }) {
		t.Fatal("the put was not done")
	}
}

// No limit refuses a Resolve, and each looks through all of the range's holds.
func TestFloodOfALimitedCallerIsNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	const flood = maxInboxCalls + turnKeys
	guest.flood(flood, "g", bareResolve)
	if honest.awaitPut(t); guest.answered > 2*turnKeys {
		t.Errorf("the put waited for %d of the other's calls", guest.answered)
	}
	if guest.c.run(flood / turnKeys * 2 * turnEvery); guest.prepared != flood {
		t.Errorf("%d of the %d calls were served in the end", guest.prepared, flood)
	}
}

func TestCallsThatAwaitTheirTurnAreAnsweredWhenTheStoreCloses(t *testing.T) {
	t.Parallel()
	guest, _ := twoLimitedCallers(t)
	guest.flood(8*turnKeys, "g", bareResolve)
	guest.c.run(time.Millisecond)
	guest.flood(1, "g", bareResolve)
	if guest.c.close(); guest.answered != 8*turnKeys+1 {
		t.Errorf("%d of %d calls were answered", guest.answered, 8*turnKeys+1)
	}
}

// An entry has time for only a few such writes, and a round for one such entry.
func TestWritesThatHandleLargeValuesAreNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	large := put("g", "large")
	large.Write.Mutation.Value = make([]byte, 1<<20)
	guest.c.ask(large)
	readLarge := func() *seampb.TxnCommand {
		return &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{{Key: []byte("g"), Report: seampb.Leg_VALUE}}}
	}
	guest.flood(8*turnKeys, "g", readLarge)
	guest.c.run(8 * time.Millisecond)
	before := guest.prepared
	if honest.awaitPut(t); before == 0 || guest.prepared-before > 20 { // four entries
		t.Errorf("the put waited for %d reads of a large value, after %d", guest.prepared-before, before)
	}
}

// If more entries followed as fast as those are applied, everyone would wait behind as many for good.
func TestRangeCatchesUpBeforeALimitedCallerAddsToItsLog(t *testing.T) {
	t.Parallel()
	guest, _ := twoLimitedCallers(t)
	guest.flood(6, "g", func() *seampb.TxnCommand { // each has an entry of its own, which takes a round
		return &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{{Key: []byte("g"), End: []byte("h"), Report: seampb.Leg_WHOLE}}}
	})
	r := guest.s.index.holder([]byte("g"))
	if !guest.c.runUntil(time.Second, r.Backlogged) {
		t.Fatal("the range did not fall behind")
	}
	logged := r.Raft().Committed()
	guest.flood(1, "g", bareResolve)
	if guest.c.runUntil(time.Second, func() bool { return !r.Backlogged() }); r.Raft().Committed() != logged {
		t.Error("the log grew meanwhile")
	}
	if guest.c.run(10 * time.Millisecond); guest.prepared != 7 {
		t.Errorf("%d of 7 calls were served", guest.prepared)
	}
}

// The bound on a certificate's work on holds is its own, and lasts no longer than the calls that fill it.
func TestPreparesThatFillTheirCallersBoundCostNobodyElseAndEnd(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	guest.prepare(1, "g\x00")
	guest.c.run(10 * time.Millisecond)
	guest.flood(60, "g\x00", func() *seampb.TxnCommand {
		step := &seampb.TxnCommand{Home: []byte("g\x00"), Since: 2}
		for i := range uint32(128) {
			step.Legs = append(step.Legs, &seampb.Leg{Key: []byte{'g', byte(i)}, Index: i})
		}
		return step
	})
	guest.c.run(50 * time.Millisecond)
	served := guest.prepared
	guest.s.Submit([]*seampb.Request{put("own", "1")}, guest)
	if guest.c.run(20 * time.Millisecond); guest.prepared != served {
		t.Fatal("the Prepares did not fill the bound")
	}
	honest.awaitPut(t)
	guest.c.run(1100 * time.Millisecond) // for which a call waits at most, though the key stays held
	guest.awaitPut(t)
}

// They are compared with the holds after every entry, however few turns their caller has.
func TestLimitedCallersReadsOfManyHoldsAreFewer(t *testing.T) {
	t.Parallel()
	guest, _ := twoLimitedCallers(t)
	guest.flood(2000, "g", func() *seampb.TxnCommand {
		return &seampb.TxnCommand{Home: []byte("g"), Patience: int64(time.Minute), Legs: []*seampb.Leg{{Key: []byte("g"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_ADD}}}}}
	})
	guest.c.run(20 * time.Millisecond)
	guest.answered = 0
	const reads, mostWaiting = 3000, 2200
	for range reads {
		guest.s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("g")}}}, guest)
	}
	if guest.c.run(8 * time.Millisecond); guest.answered == reads || reads-guest.answered > mostWaiting {
		t.Errorf("%d reads wait for 2,000 holds", reads-guest.answered)
	}
}
