package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

func TestTransactions(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstTxnSeed, 12)), false)
	for name, n := range map[string]int{transacted: total.Stores[transacted], recovered: total.Stores[recovered], "deaths": total.Faults["caller dies"]} {
		if n == 0 {
			t.Errorf("there were no %s", name)
		}
	}
}

func TestTransactionsReplayExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, slices.Collect(Seeds(FirstTxnSeed+100, 1)), true)
}

// A caller's clock is years ahead, and its Commit is repeated.
func TestACommitBornInTheFutureEnds(t *testing.T) {
	t.Parallel()
	runSeeds(t, []uint64{FirstTxnSeed + 267}, false)
}

func putBoth(id string) *seampb.Txn {
	put := func(key string) *seampb.Step {
		return &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(key), Value: []byte("1")}
	}
	return &seampb.Txn{RequestId: []byte(id), Then: []*seampb.Step{put("a"), put("m")}}
}

// startRivals keeps forty callers queueing for the keys of putBoth.
func startRivals(c *Cluster) {
	for i := range 40 {
		rival := c.NewCoordinator(fmt.Sprint("rival", i))
		var again func(*seampb.Response)
		again = func(*seampb.Response) { rival.Transact(putBoth(""), time.Minute, again) }
		again(nil)
	}
}

// The queue for two hot keys is longer than a call may last, so only a transaction that keeps its age can reach its head.
func TestRepeatThroughAnotherClientKeepsItsAge(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 3 * time.Millisecond}
	startRivals(c)
	c.RunFor(5 * time.Second)
	for calls := 1; calls <= 8; calls++ {
		call := c.NewCoordinator(fmt.Sprint("caller", calls)).Transact(putBoth("a1"), time.Second/2, nil)
		if !c.RunUntil(time.Minute, func() bool { return call.Response != nil }) {
			t.Fatal("a call did not end: ", c.Err())
		}
		if call.Response.Error == nil {
			if calls == 1 {
				t.Error("no repeat was needed")
			}
			return
		}
	}
	t.Error("eight calls went unanswered")
}

// After an outage, the callers that leave the head of a queue are very old, so those behind them give up a minute.
// A repeat that took that over would be behind every newcomer for so long, though the cluster is sound again.
func TestRepeatOfATransactionThatStoodAsideIsNotBehindNewcomers(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 3 * time.Millisecond}
	born := c.Clock()
	send := func(kind seampb.TxnCommand_Kind, nonce uint64) {
		w := &seampb.Write{Key: []byte("m"), Nonce: nonce, Born: born, Mutation: &seampb.Mutation{}, Txn: &seampb.TxnCommand{Kind: kind}}
		if kind == seampb.TxnCommand_PREPARE {
			w.Txn.Legs = []*seampb.Leg{{Key: w.Key, Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT}}}}
			w.Txn.Home, w.Txn.Since, w.Txn.Patience = []byte("a"), born-int64(time.Minute)+int64(nonce), int64(2*time.Second)
			w.Txn.StoodAside = true // so it keeps its place
		}
		c.Do(&seampb.Request{Write: w}, time.Minute, nil)
		c.RunFor(50 * time.Millisecond)
	}
	const deserters = 6
	for nonce := range uint64(deserters) {
		send(seampb.TxnCommand_PREPARE, 1+nonce)
	}
	caller := c.NewCoordinator("caller")
	call := func(limit time.Duration) *Call {
		named := putBoth("a1")
		call := caller.newTxnCall(named, limit, nil)
		caller.logic.Run(named, punctual{call})
		return call.Call
	}
	first := call(time.Second)
	c.RunFor(50 * time.Millisecond)
	for nonce := range uint64(deserters - 1) { // the last keeps the key until the call is over
		send(seampb.TxnCommand_RESOLVE, 1+nonce)
	}
	if first.Wait().Error == nil {
		t.Fatal("no repeat was needed")
	}
	c.RunFor(3 * time.Second)
	startRivals(c)
	c.RunFor(time.Second)
	for range 30 {
		if call(time.Second).Wait().Error == nil {
			return
		}
	}
	t.Error("thirty repeats went unanswered: ", c.Err())
}

// In repeatWithin, a commit crosses four links, which each take up to half more than usual, and waits for a quick disk.
const repeatLink, longestCommit = 20 * time.Millisecond, 130 * time.Millisecond

// repeatWithin has a transaction answered, and then repeats it up to twenty times. Each call has the same limit.
// It returns how many repeats went unanswered.
func repeatWithin(t *testing.T, named *seampb.Txn, limit time.Duration) (unanswered int) {
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: repeatLink}
	caller := c.NewCoordinator("caller")
	answered := func(what *seampb.Txn, limit time.Duration) bool {
		call := caller.newTxnCall(what, limit, nil)
		caller.logic.Run(what, punctual{call})
		if c.RunFor(limit + time.Second); call.Response == nil || c.Err() != nil {
			t.Fatal("a call did not end: ", c.Err())
		}
		return call.Response.Error == nil
	}
	if !answered(putBoth(""), 5*time.Second) || !answered(named, limit) { // the one finds the leaders for the other
		t.Fatal("a first call went unanswered")
	}
	for unanswered < 20 && !answered(named, limit) {
		unanswered++
	}
	return unanswered
}

// The request ID is in the home's range, so the repeat prepares and commits before it finds the outcome, and then asks twice.
func TestRepeatIsAnsweredInTheTimeOfFourCommits(t *testing.T) {
	t.Parallel()
	if n := repeatWithin(t, putBoth("a1"), 4*longestCommit); n > 0 {
		t.Errorf("%d repeats went unanswered", n)
	}
}

// Callers share an age if they read a coarse clock, or are told when to be born. Unless the range gives a key to the
// one that it would not have recovered for the others' sake, they bar each other's attempts.
func TestTransactionsOfOneAgeDoNotBarEachOther(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 20 * time.Millisecond}
	const callers = 40
	committed := 0
	for i := range callers {
		c.NewCoordinator(fmt.Sprint("caller", i)).Transact(putBoth(""), 20*time.Second, func(r *seampb.Response) {
			if r.Error == nil {
				committed++
			}
		})
	}
	if !c.RunUntil(time.Minute, func() bool { return committed == callers }) {
		t.Errorf("%d of %d committed: %v", committed, callers, c.Err())
	}
}

func TestSomeTransactionsEndInTimeThoughTheQueueOutlastsTheirCallers(t *testing.T) {
	t.Parallel()
	overfillQueue(t, func(caller *Coordinator, limit time.Duration, then func(*seampb.Response)) {
		both := putBoth("")
		caller.logic.Run(both, punctual{caller.newTxnCall(both, limit, then)})
	})
}

func TestSomeTransactionsEndInTimeThoughTheirCallersLeaveWithoutWarning(t *testing.T) {
	t.Parallel()
	overfillQueue(t, func(caller *Coordinator, limit time.Duration, then func(*seampb.Response)) {
		caller.c.After(limit, caller.Kill)
		caller.Transact(putBoth(""), time.Minute, then)
	})
}

// A punctual caller ends its steps at its deadline, as the Go client does then or when it is cancelled.
// The simulator's others let an attempt that has begun go on.
type punctual struct{ *txnCall }

func (p punctual) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	over, late := false, p.Expired()
	end := func(response *seampb.Response, err error) {
		if !over {
			over = true
			then(response, err)
		}
	}
	if late == nil {
		if late = errOver; w.Txn.Kind != seampb.TxnCommand_PREPARE {
			late = txn.ErrUnknownOutcome
		}
		p.txnCall.Send(w, end)
	}
	p.co.After(max(0, p.deadline-p.c.now), func() { end(nil, late) })
}

// overfillQueue asks for two keys twice as often as they can be had, so the oldest caller that waits is always about to leave.
// A few of the early ones have all the time that they need, and must get through while that lasts.
func overfillQueue(t *testing.T, call func(caller *Coordinator, limit time.Duration, then func(*seampb.Response))) {
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 20 * time.Millisecond}
	const callers, limit = 300, 3 * time.Second
	inTime := 0
	var patient []*Call
	for i := range callers {
		began := c.Now()
		call(c.NewCoordinator(fmt.Sprint("caller", i)), limit, func(r *seampb.Response) {
			if r.Error == nil && c.Now() <= began+limit && i >= callers/2 {
				inTime++
			}
		})
		if i%30 == 0 && i < callers/2 {
			patient = append(patient, c.NewCoordinator(fmt.Sprint("patient", i)).Transact(putBoth(""), time.Minute, nil))
		}
		c.RunFor(100 * time.Millisecond)
	}
	if inTime < callers/20 || c.Err() != nil {
		t.Errorf("%d of the last %d ended in time: %v", inTime, callers/2, c.Err())
	}
	for i, call := range patient {
		if call.Response == nil || call.Response.Error != nil {
			t.Errorf("patient caller %d got %v", i, call.Response)
		}
	}
}

// Each caller waits for more than half of its time, and still has enough left. One that gave up its place so early would not get it back.
func TestQueueThatItsCallersOutlastFailsNone(t *testing.T) {
	t.Parallel()
	if inTime, late := queueInTurn(t, 1); late > 0 {
		t.Errorf("%d ended in time, and %d did not", inTime, late)
	}
}

// With other seeds, the longest waits are just over the limit. Giving up places early made one call in five late.
func TestQueueThatItsCallersOutlastFailsFewWhateverTheSeed(t *testing.T) {
	t.Parallel()
	inTime, late := 0, 0
	for seed := range uint64(6) {
		some, others := queueInTurn(t, 2+seed)
		inTime, late = inTime+some, late+others
	}
	if late > inTime/20 {
		t.Errorf("%d ended in time, and %d did not", inTime, late)
	}
}

// queueInTurn has ten callers write the same two keys, again and again.
func queueInTurn(t *testing.T, seed uint64) (inTime, late int) {
	c := startStillFrom(seed, "a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 20 * time.Millisecond}
	const callers, limit = 10, 3 * time.Second
	for i := range callers {
		caller := c.NewCoordinator(fmt.Sprint("caller", i))
		var call func()
		call = func() {
			began := c.Now()
			caller.Transact(putBoth(""), limit, func(r *seampb.Response) {
				if r.Error == nil && c.Now() <= began+limit {
					inTime++
				} else {
					late++
				}
				call()
			})
		}
		call()
		c.RunFor(200 * time.Millisecond)
	}
	if c.RunFor(20 * time.Second); inTime < 5*callers {
		t.Errorf("with seed %d, only %d ended in time: %v", seed, inTime, c.Err())
	}
	return inTime, late
}

// A caller that cancels aborts its attempt. If its Prepare took the key afterwards, the others would wait out its patience.
func TestWaitingPrepareOfAnAbortedAttemptTakesNoHold(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	born := c.Clock()
	send := func(kind seampb.TxnCommand_Kind, nonce uint64) *Call {
		w := &seampb.Write{Key: []byte("m"), Nonce: nonce, Born: born, Mutation: &seampb.Mutation{}, Txn: &seampb.TxnCommand{Kind: kind}}
		if kind == seampb.TxnCommand_PREPARE {
			w.Txn.Legs = []*seampb.Leg{{Key: w.Key, Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT}}}}
			w.Txn.Home, w.Txn.Since, w.Txn.Patience = []byte("a"), born+int64(nonce), int64(time.Second)
		}
		call := c.Do(&seampb.Request{Write: w}, time.Minute, nil)
		c.RunFor(20 * time.Millisecond)
		return call
	}
	const holder, aborted, next = 1, 2, 3
	send(seampb.TxnCommand_PREPARE, holder).Wait()
	left, stayed := send(seampb.TxnCommand_PREPARE, aborted), send(seampb.TxnCommand_PREPARE, next)
	send(seampb.TxnCommand_RESOLVE, aborted).Wait()
	send(seampb.TxnCommand_RESOLVE, holder).Wait()
	if left.Wait().Txn.GetOutcome() != nil || stayed.Wait().Txn.GetOutcome() == nil {
		t.Errorf("the aborted attempt got %v, and the next %v", left.Response, stayed.Response)
	}
}
