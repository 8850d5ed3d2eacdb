//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// runAhead puts the range of "m" ahead of the others, so that a transaction with that key gets a late timestamp.
func runAhead(c *Cluster) {
	ahead := &seampb.Read{Key: []byte("m"), End: []byte("n"), Shape: seampb.Read_BOUNDS, Confirmed: true,
		Timestamp: c.Clock() + int64(100*time.Millisecond), Fix: &seampb.Fix{Step: seampb.Fix_SEAL}}
	c.Do(&seampb.Request{Read: ahead}, time.Minute, nil).Wait()
}

func inOrder(t *testing.T, c *Cluster, calls ...*Call) {
	t.Helper()
	for i, call := range calls {
		if r := call.Wait(); r.Error != nil || i > 0 && r.Timestamp <= calls[i-1].Response.Timestamp {
			t.Errorf("call %d got %v, after %v", i, r, calls[max(i-1, 0)].Response)
		}
	}
	if err := c.history.Check(); err != nil {
		t.Error(err)
	}
}

// R71. The first add has committed, and shows on another key, before the second is sent.
func TestAddFollowsOneThatHasCommitted(t *testing.T) {
	t.Parallel()
	for scanAt := range 4 {
		c, all := startSharing(t, "X", "Y")
		get := func(key string) *Call {
			return c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}, time.Minute, nil)
		}
		var scanning *Call
		reach := func(stage int) {
			if stage == scanAt {
				scanning = c.Scan(&scan.Scan{Shape: seampb.Read_SCAN, Span: keys.Span{End: []byte("m")}}, time.Minute, nil) // with m, its seal would take the lead away
			}
		}
		runAhead(c)
		unlock := holding(c, "X unlock fee")
		reach(0)
		first := all[0].Transact(adding("fee", "m"), time.Minute, nil)
		c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
		reach(1)
		seen := get("m").Wait()
		reach(2)
		second := all[1].Transact(adding("fee"), time.Minute, nil)
		second.Wait()
		reach(3)
		fee := get("fee")
		if c.RunFor(20 * time.Millisecond); string(seen.Item.GetValue()) != "101" || first.Response != nil || fee.Response != nil {
			t.Errorf("before the Unlock, m is %v, the first add has %v, and the get has %v", seen, first.Response, fee.Response)
		}
		unlock.Release()
		if got := fee.Wait(); string(got.Item.GetValue()) != "102" || scanning.Wait().Error != nil {
			t.Errorf("the get has %v, and the scan %v", got, scanning.Response)
		}
		inOrder(t, c, first, second)
	}
}

// R71. Y's second transaction gets its last lock while the ticket is on its way back. By then X's add has been answered, and a write has followed it.
func TestTicketServesOnlyThoseThatHadTheirLocks(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	runAhead(c)
	all[1].Transact(adding("m"), time.Minute, nil).Wait() // so the tickets are later than any grant on "a"
	lock := holding(c, "Y lock a")
	ticket := c.HoldSteps(KeepAnswer, func(text string) bool { return strings.HasPrefix(text, "Y ticket") })
	all[1].Transact(adding("fee"), time.Minute, nil)
	late := all[1].Transact(adding("fee", "a"), time.Minute, nil)
	c.RunUntil(time.Second, func() bool { return ticket.Held() > 0 })
	first := all[0].Transact(adding("fee"), time.Minute, nil)
	first.Wait()
	c.Do(&seampb.Request{Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}}, time.Minute, nil).Wait()
	lock.Release()
	c.RunFor(10 * time.Millisecond)
	ticket.Release()
	inOrder(t, c, first, late)
}

// R71
func TestAddsOfDifferentSequencersTakeTurns(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	all[1].Sequencer, all[1].Yields = all[1], false
	runAhead(c)
	unlock := holding(c, "X unlock fee")
	first := all[0].Transact(adding("fee", "m"), time.Minute, nil)
	c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
	second := all[1].Transact(adding("fee"), time.Minute, nil)
	c.RunFor(20 * time.Millisecond)
	unlock.Release()
	inOrder(t, c, first, second)
}

// R71. Y's lock names the first sequencer, and its ticket comes from another, which knows nothing of X's.
func TestAddsGoOnInOrderOnceTheirSequencerIsLost(t *testing.T) {
	t.Parallel()
	for _, lose := range []func(*Coordinator){(*Coordinator).Kill, func(z *Coordinator) { z.pausedUntil = z.c.now + time.Hour }} {
		c, all := startSharing(t, "X", "Y", "Z")
		for _, co := range all[:2] {
			co.Sequencer, co.Yields = all[2], false
			co.Transact(adding("fee"), time.Minute, nil).Wait()
		}
		runAhead(c)
		unlock := holding(c, "X unlock fee")
		first := all[0].Transact(adding("fee", "m"), time.Minute, nil)
		c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
		lose(all[2])
		began := c.now
		second := all[1].Transact(adding("fee"), time.Minute, nil)
		c.RunFor(120 * time.Millisecond)
		unlock.Release()
		if inOrder(t, c, first, second); c.now-began > 400*time.Millisecond {
			t.Errorf("the add took %v", c.now-began)
		}
	}
}

// R71. Each of X's transactions tests the time, and so takes a timestamp of its own.
func TestBatchKeepsWithinItsTicket(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	runAhead(c)
	all[0].Transact(adding("m"), time.Minute, nil).Wait()
	unlock := holding(c, "X unlock fee")
	var calls []*Call
	for range 20 {
		calls = append(calls, all[0].TransactUnjudged(addingInTime(c, "fee"), time.Minute, nil))
	}
	c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
	second := all[1].TransactUnjudged(adding("fee"), time.Minute, nil).Wait()
	requireAllBefore(t, calls, second, unlock)
}

// requireAllBefore looks at those calls that have been decided, and then lets the rest finish.
func requireAllBefore(t *testing.T, calls []*Call, second *seampb.Response, unlock *StepRule) {
	t.Helper()
	decided := 0
	for _, call := range calls {
		if call.Decision != nil {
			if decided++; call.Decision.Timestamp >= second.Timestamp {
				t.Errorf("an add at %d follows one at %d", second.Timestamp, call.Decision.Timestamp)
			}
		}
	}
	if unlock.Release(); decided == 0 || calls[len(calls)-1].Wait().Error != nil {
		t.Errorf("%d were in the first batch, and the last got %v", decided, calls[len(calls)-1].Response)
	}
}

// R71. Y was idle while the sequencer changed, and the others never leave the key free. So no Lock that names the old one can be granted.
func TestIdleCoordinatorLearnsOfANewSequencer(t *testing.T) {
	t.Parallel()
	_, all := startSharing(t, "X", "Y", "Z", "W")
	for _, co := range all {
		co.Sequencer = all[3]
	}
	all[1].Transact(adding("fee"), time.Minute, nil).Wait()
	for _, co := range all {
		co.Sequencer = all[0]
	}
	crowd([]*Coordinator{all[0], all[2], all[3]})
	for i := range 5 {
		if r := all[1].Transact(adding("fee"), time.Minute, nil).Wait(); r.Error != nil {
			t.Errorf("add %d got %v", i, r.Error)
		}
	}
}

func addingInTime(c *Cluster, keys ...string) *seampb.Txn {
	txn := adding(keys...)
	txn.Checks = []*seampb.Check{{Condition: &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_LESS, Number: c.Clock() + int64(time.Hour)}}}
	return txn
}

// R71. All coordinators share 156,000 timestamps a second. If they took many more than they use, the ranges' time would run ahead of the clock.
func TestDeadlinesWasteFewTimestamps(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	var lead time.Duration
	var calls []*Call
	for range 100 {
		for range 120 {
			calls = append(calls, pick(c, all...).TransactUnjudged(addingInTime(c, "fee"), time.Minute, func(r *seampb.Response) {
				lead = max(lead, time.Duration(r.Timestamp-c.Clock()))
			}))
		}
		c.RunFor(time.Millisecond)
	}
	for _, call := range calls {
		if r := call.Wait(); r.Error != nil {
			t.Fatal(r.Error)
		}
	}
	if lead > 5*time.Millisecond {
		t.Errorf("at 120,000 a second, a commit time was %v ahead of the clock", lead)
	}
}

// R71. Nobody can foresee a decline, which takes a timestamp of its own. So X has more than its ticket allows for.
func TestDeclinesKeepABatchWithinItsTicket(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y")
	runAhead(c)
	all[0].Transact(adding("m"), time.Minute, nil).Wait()
	unlock := holding(c, "X unlock fee")
	var calls []*Call
	for range 20 {
		declined := adding("fee")
		declined.Then = append(declined.Then, &seampb.Step{Kind: seampb.Step_FAIL})
		all[0].TransactUnjudged(declined, time.Minute, nil)
		calls = append(calls, all[0].TransactUnjudged(adding("fee"), time.Minute, nil))
	}
	c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
	second := all[1].TransactUnjudged(adding("fee"), time.Minute, nil).Wait()
	requireAllBefore(t, calls, second, unlock)
}
