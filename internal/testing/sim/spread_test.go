//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

func TestSeveralCoordinatorsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstSpreadSeed, len(spreadMixes))), false)
	if total.Stores[addLocks] < 1000 || total.Stores[sentBack] == 0 {
		t.Errorf("there were only %d %s, and %d %s", total.Stores[addLocks], addLocks, total.Stores[sentBack], sentBack)
	}
}

func TestCoordinatorsThatBeginToShareAmidTheirTransactions(t *testing.T) {
	t.Parallel()
	if total := runSeeds(t, slices.Collect(Seeds(firstSwitchingSeed, 4)), false); total.Stores[addLocks] < 100 {
		t.Errorf("there were only %d %s", total.Stores[addLocks], addLocks)
	}
}

// startSharing returns a cluster whose keys "a", "fee" and "m" each hold 100, and some coordinators. Only the first waits for a contended key.
func startSharing(t *testing.T, names ...string) (c *Cluster, all []*Coordinator) {
	c = startStill("a", "fee", "m", "x")
	t.Cleanup(func() {
		if c.Close(); c.Err() != nil {
			t.Error(c.Err())
		}
	})
	c.LearnRoutes()
	for i, name := range names {
		co := c.NewCoordinator(name)
		co.Home, co.Shares, co.Yields, all = []byte("x"), true, i > 0, append(all, co)
	}
	all[0].Transact(&seampb.Txn{Then: []*seampb.Step{addStep("a", 100), addStep("fee", 100), addStep("m", 100)}}, time.Minute, nil).Wait()
	return c, all
}

func debit(key string, amount int64) *seampb.Txn {
	return &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: []byte(key), Delta: -amount, Floor: new(int64)}}}
}

func holding(c *Cluster, step string) *StepRule {
	return c.HoldSteps(KeepStep, func(text string) bool { return strings.HasPrefix(text, step) })
}

// crowd has each coordinator keep several adds to the fee account under way, out of step with the others. It returns their counts of answers.
func crowd(all []*Coordinator) (answered []*int) {
	for _, co := range all {
		for range 3 {
			answered = append(answered, keepTransacting(co, "fee"))
			co.c.RunFor(time.Millisecond / 3)
		}
	}
	all[0].c.RunFor(50 * time.Millisecond)
	return answered
}

// R62
func TestFeesAreTakenWhileAHoldersHomeIsAway(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	away := c.HoldSteps(KeepStep, func(text string) bool { return strings.HasPrefix(text, "Z commit") || strings.Contains(text, " end ") })
	all[2].Transact(adding("fee"), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	exact := all[0].Transact(debit("fee", 1<<30), time.Minute, nil) // it waits, and must not keep the others out for as long
	c.RunFor(time.Second)
	answered := keepTransacting(all[1], "fee")
	if c.RunFor(2 * time.Second); *answered < 100 || exact.Response != nil {
		t.Errorf("%d fees were taken behind the lock, and the debit has %v", *answered, exact.Response)
	}
	if away.Release(); exact.Wait().Error != nil || exact.Result.Decline == nil {
		t.Errorf("the debit has %v, %v", exact.Response, exact.Result)
	}
}

// R28, R33
func TestWhatNeedsAKeyAloneGetsATurnAmongAddLocks(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "W", "X", "Y", "Z")
	answered := crowd(all[1:])
	for range 5 {
		for name, start := range map[string]func() *Call{
			"get": func() *Call { return c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte("fee")}}, time.Minute, nil) },
			"write": func() *Call {
				w := &seampb.Write{Key: []byte("fee"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}
				return c.Do(&seampb.Request{Write: w}, time.Minute, nil)
			},
			"decline": func() *Call { return all[0].Transact(debit("fee", 1<<30), time.Minute, nil) },
		} {
			began, before := c.now, *answered[0]
			if r := start().Wait(); r.Error != nil || c.now-began > 50*time.Millisecond {
				t.Errorf("a %s took %v: %v", name, c.now-began, r.Error)
			}
			if c.RunFor(100 * time.Millisecond); *answered[0] == before {
				t.Fatalf("no fee was taken after a %s", name)
			}
		}
	}
}

// R33
func TestPaymentThatWaitsForASlowRangeKeepsNoFeeFromOthers(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X")
	c.RunFor(20 * time.Millisecond)
	slow := holding(c, "X lock m")
	waiting, answered := all[0].Transact(adding("fee", "m"), time.Minute, nil), 0
	for range 12 { // it stands back soon after this
		all[0].Transact(adding("fee"), time.Minute, func(*seampb.Response) { answered++ })
		c.RunFor(4 * time.Millisecond)
	}
	if slow.Held() != 1 || answered < 9 {
		t.Errorf("%d fees were taken beside it", answered)
	}
	if slow.Release(); waiting.Wait().Error != nil {
		t.Error(waiting.Response)
	}
}

// R33. If they were sent back, every node's load would move to the first.
func TestCrowdOfCreditsTakesTurnsWithOneWhoNeedsTheTotal(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	declined := 0
	var again func()
	again = func() {
		all[0].Transact(debit("fee", 1<<30), time.Minute, func(*seampb.Response) { declined++ })
		c.After(time.Millisecond, again)
	}
	again()
	for range 5 {
		c.RunFor(20 * time.Millisecond)
		var calls []*Call
		for i := range 40 {
			calls = append(calls, all[1+i%2].Transact(adding("fee"), time.Minute, nil))
		}
		began, before := c.now, declined
		for _, call := range calls {
			if r := call.Wait(); r.Error != nil || c.now-began > 100*time.Millisecond {
				t.Fatalf("a credit took %v: %v", c.now-began, r.Error)
			}
		}
		if c.RunFor(50 * time.Millisecond); declined == before {
			t.Fatal("no debit was judged after the credits")
		}
	}
}

// R28. The later add lock was granted since the get came, but the key has never been free.
func TestGetIsNotAnsweredAtTheGrantOfAnAddLockThatJoinedAnother(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	first, second := holding(c, "X commit"), holding(c, "Y commit")
	all[0].Transact(adding("fee"), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	// It is asked once. A caller that had given up on its first attempt would not hear the wrong answer.
	get := c.byID[c.clients.routes.Lookup([]byte("fee")).Leader].node.Ask(&seampb.Request{Read: &seampb.Read{Key: []byte("fee")}})
	c.RunFor(200 * time.Millisecond) // the lock is overdue, so the get's claim has lapsed
	all[1].Transact(adding("fee"), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	first.Release()
	if c.RunFor(20 * time.Millisecond); second.Held() != 1 || get.Response != nil {
		t.Errorf("%d Commits are held back, and the get has %v", second.Held(), get.Response)
	}
	if second.Release(); string(get.Wait().Item.GetValue()) != "102" {
		t.Errorf("the get has %v", get.Response)
	}
}

// R61
func TestDebitThatDoesNotFitIsJudgedOnTheExactBalance(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	unlocks := holding(c, "Y unlock")
	all[1].Transact(debit("a", 60), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	if r := all[2].Transact(debit("a", 60), time.Minute, nil).Wait(); string(r.Error.GetContended()) != "a" {
		t.Errorf("a debit that another's allowance kept out got %v", r)
	}
	short, enough := all[0].Transact(debit("a", 60), time.Minute, nil), all[0].Transact(debit("a", 30), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	unlocks.Release()
	balance := int64(40)
	if enough.Wait().Timestamp < short.Wait().Timestamp { // it fits, if Z has let go by then
		balance -= 30
	}
	if enough.Response.Error != nil || enough.Result.Decline != nil || short.Result.GetDecline().GetCounter() != balance {
		t.Errorf("the debits got %v and %v", short.Result, enough.Result)
	}
}

// R71. The first waits for another range, and keeps its add lock meanwhile.
func TestAddFollowsOneThatWasAcknowledgedBeforeItCame(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	slow := holding(c, "X lock m")
	all[0].Transact(adding("fee", "m"), time.Minute, nil)
	c.RunFor(10 * time.Millisecond)
	earlier := all[1].Transact(adding("fee"), time.Minute, nil).Wait()
	later := all[0].Transact(adding("fee"), time.Minute, nil).Wait()
	if slow.Release(); earlier.Error != nil || later.Timestamp <= earlier.Timestamp {
		t.Errorf("the adds got %v and then %v", earlier, later)
	}
}

// R30, R32
func TestRepeatUnderAnAddLockWaitsForTheFirstCallsPart(t *testing.T) {
	t.Parallel()
	for _, generated := range []bool{false, true} {
		c, all := startSharing(t, "X", "Y")
		payment := adding("fee")
		payment.RequestId, payment.Generated, payment.Date = []byte("m/id"), generated, c.Clock()
		unlock := holding(c, "X unlock fee")
		all[0].TransactUnjudged(payment, time.Minute, nil)
		c.RunFor(20 * time.Millisecond)
		repeat := all[1].TransactUnjudged(payment, time.Minute, nil)
		if c.RunFor(100 * time.Millisecond); unlock.Held() != 1 || repeat.Response != nil {
			t.Errorf("%d Unlocks are held back, and the repeat has %v", unlock.Held(), repeat.Response)
		}
		if unlock.Release(); repeat.Wait().Error != nil || !repeat.Result.Replayed {
			t.Errorf("the repeat has %v", repeat.Response)
		}
		question := c.newCall(&seampb.Request{Write: &seampb.Write{Key: payment.RequestId, Mutation: new(seampb.Mutation), Asks: true}}, nil)
		question.attempt()
		for e := range steps.Effects(question.Wait().Request.GetEffects()) {
			if e.Did != steps.Added || e.Grant == 0 {
				t.Errorf("the record has the effect %+v, which another session's add could pass for", e)
			}
		}
	}
}

// The payments of TestRepeatsAfterASalvageAreAnsweredTruly also add, each a bit of its own, to counters that they share.
func TestRepeatsUnderAddLocksAfterASalvageAreAnsweredTruly(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, *salvageSeeds/2, func(seed uint64) *Cluster {
		d := newDisaster(seed)
		d.shares = true
		d.spread()
		d.strike(seed%4 == 0, seed%3 == 0)
		return d.Cluster
	})
	t.Log(counts.Stores[divided], divided)
}

const bitsInASum = 32

// addBit gives a payment a leg on a counter, and a name for its bit there.
func (d *disaster) addBit(p *payment) {
	n := len(d.payments)
	sum := fmt.Sprintf("%c/sum%d", lanes[n/bitsInASum%len(lanes)], n/bitsInASum)
	p.Then, p.own = append(p.Then, addStep(sum, 1<<(n%bitsInASum))), append(p.own, fmt.Sprint(sum, "#", n%bitsInASum))
}

// showBits adds an item for each bit that is set. A counter that has had more adds than that has had one twice.
func (d *disaster) showBits(items map[string]*seampb.Item) {
	for key, item := range items {
		if !strings.Contains(key, "/sum") || strings.Contains(key, "#") {
			continue
		}
		sum, _ := strconv.ParseInt(string(item.Value), 10, 64)
		left := item.Version
		for bit := range bitsInASum {
			if sum>>bit&1 == 1 {
				items[fmt.Sprint(key, "#", bit)], left = &seampb.Item{Version: 1}, left-1
			}
		}
		if left != 0 {
			d.Failf("%s is %b after %d adds", key, sum, item.Version)
		}
	}
}
