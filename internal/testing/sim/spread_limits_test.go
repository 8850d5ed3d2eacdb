//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// R60. Between regions every lock is held for longer than a leader waits before it reminds the coordinator.
func TestWhatNeedsAKeyAloneGetsATurnAmongSlowAddLocks(t *testing.T) {
	t.Parallel()
	const link, limit = 35 * time.Millisecond, 3 * time.Second
	c, all := startSharing(t, "W", "A", "B", "C", "D", "E", "F")
	c.Pace.Link = Delay{Usual: link}
	var answered *int
	for _, co := range all[1:] {
		for range 3 {
			answered = keepTransacting(co, "fee")
			c.RunFor(link)
		}
	}
	c.RunFor(2 * time.Second)
	fee := []byte("fee")
	for range 2 {
		for _, request := range []*seampb.Request{
			{Read: &seampb.Read{Key: fee}},
			{Read: &seampb.Read{Key: fee, End: []byte("g"), Shape: seampb.Read_SCAN}},
			{Write: &seampb.Write{Key: fee, Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}},
			nil,
		} {
			var call *Call
			began, before := c.now, *answered
			if request != nil {
				call = c.Do(request, limit, nil)
			} else {
				call = all[0].Transact(debit("fee", 1<<30), limit, nil)
			}
			if r := call.Wait(); r.Error != nil || c.now-began > limit {
				t.Fatalf("%v took %v: %v", request, c.now-began, r.Error)
			}
			if c.RunFor(time.Second); *answered == before {
				t.Fatalf("no fee was taken after %v", request)
			}
		}
	}
}

// R62. Deferred adds count towards the memory of locks, which other keys need too.
func TestAddsBehindAStrandedLockLeaveRoomForOtherKeys(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	var fees []string
	for i := range 64 {
		fees = append(fees, fmt.Sprint("fee", i))
	}
	all[0].TransactUnjudged(adding(fees...), time.Minute, nil).Wait()
	away := homeAway(c, "Z")
	all[2].TransactUnjudged(adding(fees...), time.Minute, nil)
	c.RunFor(time.Second)
	taken := 0
	for refused := false; !refused; {
		var calls []*Call
		for range 100 {
			payment := adding(fees...)
			payment.Checks = []*seampb.Check{{Condition: &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_GREATER, Number: 1}}} // so that it shares no timestamp
			calls = append(calls, all[1].TransactUnjudged(payment, time.Second, nil))
		}
		for _, call := range calls {
			if call.Wait().Error != nil {
				refused = true
			} else {
				taken++
			}
		}
	}
	if r := all[0].TransactUnjudged(adding("fee"), 5*time.Second, nil).Wait(); r.Error != nil || taken < 500 {
		t.Errorf("after %d payments behind the locks, one on another key of their range got %v", taken, r.Error)
	}
	away.Release()
	if r := c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte(fees[0])}}, time.Minute, nil).Wait(); r.Item.GetVersion() <= int64(taken) {
		t.Errorf("after %d payments the account is %v", taken, r)
	}
}

// R44. Under add locks, two sessions could each choose the same time for a line of one account.
func TestLinesOfOneAccountNeverShareACommitTime(t *testing.T) {
	t.Parallel()
	c, all := startSharing(t, "X", "Y", "Z")
	seen := map[int64]bool{}
	for round := range 20 {
		var calls []*Call
		for i, co := range all {
			payment := adding("fee")
			payment.Then = append(payment.Then, &seampb.Step{
				Kind: seampb.Step_PUT, Key: fmt.Appendf(nil, "m/line//%d", i), Placeholders: []*seampb.Placeholder{{InKey: true, Offset: 7}},
			})
			co.Yields = false
			calls = append(calls, co.TransactUnjudged(payment, time.Minute, nil))
		}
		for _, call := range calls {
			if r := call.Wait(); r.Error != nil || call.Result.Decline != nil || seen[r.Timestamp] {
				t.Fatalf("in round %d a line got %v, and its time was taken: %v", round, r, seen[r.Timestamp])
			}
			seen[call.Response.Timestamp] = true
		}
		c.RunFor(time.Millisecond)
	}
}

// homeAway keeps a coordinator's Commits from its home, and the Ends of every session.
func homeAway(c *Cluster, name string) *StepRule {
	return c.HoldSteps(KeepStep, func(text string) bool {
		return strings.HasPrefix(text, name+" commit") || strings.Contains(text, " end ")
	})
}
