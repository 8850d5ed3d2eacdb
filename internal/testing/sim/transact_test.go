package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestTransactions(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstTxnSeed, 12)), false)
	for name, n := range map[string]int{transacted: total.Stores[transacted], batched: total.Stores[batched], recovered: total.Stores[recovered], "deaths": total.Faults["caller dies"]} {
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

// Forty sessions keep asking for two hot keys, which is the worst that a cluster's clients could do by disagreeing on the coordinator.
// The queue is longer than a call may last, so its repeats must keep their session's place.
func TestTransactionGetsPastRivalSessions(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 3 * time.Millisecond}
	startRivals(c)
	c.RunFor(5 * time.Second)
	caller := c.NewCoordinator("caller")
	for range 8 {
		if caller.Transact(putBoth("a1"), time.Second/2, nil).Wait().Error == nil {
			return
		}
	}
	t.Error("eight calls went unanswered: ", c.Err())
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
		call := caller.Transact(what, limit, nil)
		if c.RunFor(limit + time.Second); call.Response == nil || c.Err() != nil {
			t.Fatal("a call did not end: ", c.Err())
		}
		return call.Response.Error == nil
	}
	if !answered(putBoth(""), 5*time.Second) || !answered(named, 4*longestCommit) { // the one finds the leaders for the other
		t.Fatal("a first call went unanswered")
	}
	for unanswered < 20 && !answered(named, limit) {
		unanswered++
	}
	return unanswered
}

// A first call takes three commits in a row. A repeat takes one, so a deadline that sufficed for the first does for it.
func TestRepeatIsAnsweredInTheTimeOfOneCommit(t *testing.T) {
	t.Parallel()
	inOneRange := putBoth("a1")
	inOneRange.Then = inOneRange.Then[:1]
	for _, named := range []*seampb.Txn{inOneRange, putBoth("a1")} {
		if n := repeatWithin(t, named, longestCommit); n > 0 {
			t.Errorf("%d repeats went unanswered", n)
		}
	}
}

// Sessions that begin at one moment must not refuse each other for ever.
func TestSessionsThatBeginTogetherAllCommit(t *testing.T) {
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
		caller.Transact(putBoth(""), limit, then)
	})
}

func TestSomeTransactionsEndInTimeThoughTheirCallersLeaveWithoutWarning(t *testing.T) {
	t.Parallel()
	overfillQueue(t, func(caller *Coordinator, limit time.Duration, then func(*seampb.Response)) {
		caller.c.After(limit, caller.Transact(putBoth(""), time.Minute, then).HangUp)
	})
}

func threeCoordinators(c *Cluster) []*Coordinator {
	return []*Coordinator{c.NewCoordinator("X"), c.NewCoordinator("Y"), c.NewCoordinator("Z")}
}

// overfillQueue asks for two keys twice as often as they could be had one call at a time, and of three nodes that each coordinate.
// A few of the early ones have all the time that they need, and must get through while that lasts.
func overfillQueue(t *testing.T, call func(caller *Coordinator, limit time.Duration, then func(*seampb.Response))) {
	c := startStill("a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 20 * time.Millisecond}
	const callers, limit = 300, 3 * time.Second
	inTime, rivals := 0, threeCoordinators(c)
	var patient []*Call
	for i := range callers {
		began := c.Now()
		call(rivals[i%len(rivals)], limit, func(r *seampb.Response) {
			if r.Error == nil && c.Now() <= began+limit && i >= callers/2 {
				inTime++
			}
		})
		if i%30 == 0 && i < callers/2 {
			patient = append(patient, rivals[i/30%len(rivals)].Transact(putBoth(""), time.Minute, nil))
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

// queueInTurn has ten callers write the same two keys, again and again, through three nodes that each coordinate.
func queueInTurn(t *testing.T, seed uint64) (inTime, late int) {
	c := startStillFrom(seed, "a", "m")
	defer c.Close()
	c.Pace.Link = Delay{Usual: 20 * time.Millisecond}
	const callers, limit = 10, 3 * time.Second
	rivals := threeCoordinators(c)
	for i := range callers {
		caller := rivals[i%len(rivals)]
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

// A caller leaves while its Lock is busy. If its session took the key afterwards and kept it, the others would wait for a leader to end that.
func TestTransactionThatExpiresLeavesNoLock(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	commits := c.HoldSteps(KeepStep, func(text string) bool { return text == "holder commit a" })
	holder := c.NewCoordinator("holder").Transact(putBoth(""), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	left := c.NewCoordinator("leaver").Transact(putBoth(""), 50*time.Millisecond, nil)
	c.RunFor(100 * time.Millisecond)
	commits.Release()
	if holder.Wait().Error != nil || left.Wait().Error.GetCode() != seampb.Error_UNAVAILABLE || left.Response.Error == nil {
		t.Fatalf("the holder got %v, and the leaver %v", holder.Response, left.Response)
	}
	if next := c.NewCoordinator("next").Transact(putBoth(""), 50*time.Millisecond, nil); next.Wait().Error != nil {
		t.Errorf("the next got %v", next.Response)
	}
}

// The time falls into doubt while a capture waits for its lock. A repeat needs no time.
func TestDeadlineIsNotJudgedByATimeThatIsInDoubt(t *testing.T) {
	t.Parallel()
	c := startStill("a", "x")
	defer c.Close()
	c.LearnRoutes()
	co, doubt, sure := c.NewCoordinator("X"), time.Duration(0), true
	co.Home, co.logic.LatestTime = []byte("x"), func() (int64, bool) { return c.TrueTime() + int64(doubt), sure }
	capture := func(id string, within time.Duration) *seampb.Txn {
		txn := adding("a")
		txn.RequestId = []byte("a/" + id)
		txn.Checks = []*seampb.Check{{Condition: &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_LESS, Number: c.TrueTime() + int64(within)}}}
		return txn
	}
	first := capture("first", 10*time.Second)
	co.TransactUnjudged(first, time.Minute, nil).Wait()
	for _, then := range []struct {
		txn             *seampb.Txn
		sure            bool
		refused, passes bool
	}{
		{capture("between", 10*time.Second), true, true, false}, {capture("later", time.Minute), true, false, true}, {capture("past", -time.Second), true, false, false},
		{capture("unsure", time.Hour), false, true, false}, {capture("long past", -time.Second), false, false, false}, {first, false, false, true},
	} {
		doubt, sure = 0, true
		call := co.TransactUnjudged(then.txn, time.Minute, nil)
		c.RunFor(time.Microsecond)
		doubt, sure = 20*time.Second, then.sure
		if e := call.Wait().Error; (e != nil) != then.refused || e != nil && e.Class() != seampb.Transient || call.Result.GetBranch().GetSucceeded() != then.passes {
			t.Errorf("%s got %v and %v", then.txn.RequestId, e, call.Result)
		}
	}
}
