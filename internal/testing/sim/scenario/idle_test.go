package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
)

// A closing asks about a period that ends as far ahead of the clock as it may. Only floors keep writes out of that (R70).
type closing struct {
	*sim.Inquiry
	t *testing.T
	s *Script
}

// idleCluster has A lead one range, which was last written a second ago, and then runs some commands.
func idleCluster(t *testing.T, commands ...string) *Script {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "put a 1", "put p 1", "settle", "run 1s")
	do(t, s, commands...)
	return s
}

func beginClosing(t *testing.T, s *Script) closing {
	now := s.Clock()
	return closing{s.Inquire(keys.Span{}, now-int64(500*time.Millisecond), now+seampb.ClockMargin-int64(10*time.Millisecond)), t, s}
}

// ask returns the idle spans, once some more nodes have answered.
func (c closing) ask(nodes string) string {
	c.t.Helper()
	for _, name := range nodes {
		var response *seampb.Response
		c.Ask(c.s.Nodes[name-'A'], func(r *seampb.Response) { response = r })
		if c.s.RunUntil(time.Second, func() bool { return response != nil }); response.GetIdle() == nil {
			c.t.Fatalf("%c answered %v", name, response)
		}
	}
	var spans []string
	for _, run := range c.Runs() {
		spans = append(spans, fmt.Sprintf("[%s,%s)", run.Start, run.End))
	}
	return strings.Join(spans, " ")
}

func (c closing) expect(nodes, idle string) closing {
	c.t.Helper()
	if got := c.ask(nodes); got != idle {
		c.t.Fatalf("after %s, the idle spans are %q, and not %q\n%s", nodes, got, idle, do(c.t, c.s, "status"))
	}
	return c
}

// survives runs commands that write within the period, by the clock, and checks that the idle spans have stayed so.
func (c closing) survives(commands ...string) {
	c.t.Helper()
	if do(c.t, c.s, commands...); c.s.TrueTime() >= c.Through {
		c.t.Fatal("the period was over before the writes")
	}
	left := len(c.Runs())
	c.Verify(c.Runs(), func() { left-- })
	if !c.s.RunUntil(10*time.Second, func() bool { return left == 0 }) {
		c.t.Fatal("the spans were not verified:", c.s.Err())
	}
}

const all, none = "[,)", ""

func TestIdleRangeClosesWithNoEntry(t *testing.T) {
	s := idleCluster(t, "split m", "transfer p B", "settle", "run 1s")
	before := do(t, s, "status")
	last := s.Nodes[0].Replica(1).LastIndex
	c := beginClosing(t, s).expect("AB", all)
	if do(t, s, "status") != before || s.Nodes[0].Replica(1).LastIndex != last {
		t.Error("the ranges have changed")
	}
	c.survives("put a 2", "txn put p 2 put q 2")
}

func TestFloorNeedsAMajorityAndTheLeader(t *testing.T) {
	s := idleCluster(t)
	beginClosing(t, s).expect("A", none).expect("A", none).expect("C", all)
	beginClosing(t, s).expect("BC", none).expect("A", all)
}

func TestWrittenRangeIsBusyUntilThePeriodHasPassedIt(t *testing.T) {
	s := idleCluster(t, "split m", "settle", "run 1s", "put p 2")
	beginClosing(t, s).expect("ABC", "[,m)")
	do(t, s, "run 600ms", "get p recent") // an entry that only closes a timestamp is no write
	beginClosing(t, s).expect("ABC", all)
}

func TestRangeWithAnEntryUnderWayIsBusy(t *testing.T) {
	s := idleCluster(t, "hold slow ^A>. r1 MsgApp", "begin w put a 2", "until-held slow")
	beginClosing(t, s).expect("ABC", none)
	do(t, s, "release slow", "wait w")
}

func TestRangeWithALockIsBusy(t *testing.T) {
	s := idleCluster(t, "split m", "settle", "delay slow X commit", "begin X txn put a 2 put p 2", "until-held slow")
	now := s.Clock() + int64(time.Millisecond)
	closing{s.Inquire(keys.Span{}, now, now+int64(time.Millisecond)), t, s}.expect("ABC", none)
	do(t, s, "release slow", "wait X")
}

func TestFrozenRangeIsBusy(t *testing.T) {
	s := idleCluster(t, "split m", "settle", "run 1s", `hold reports control.* frozen \{`, "begin M merge m", "until A r.* frozen")
	now := s.Clock() + int64(time.Millisecond)
	if idle := (closing{s.Inquire(keys.Span{Start: []byte("m")}, now, now), t, s}).ask("ABC"); idle != none {
		t.Errorf("%s is idle", idle)
	}
	do(t, s, "release reports", "wait M")
}

func TestRangeThatHasCollectedThePeriodIsNotIdle(t *testing.T) {
	s := idleCluster(t, "delete a", "delete p")
	written := s.Nodes[0].Replica(1).Closed
	for i := 0; s.Nodes[0].Replica(1).GcThreshold <= written; i++ {
		if do(t, s, "run 4s", "get a recent"); i == 200 { // which keeps the closed timestamp ahead of the threshold
			t.Fatal("nothing was collected")
		}
	}
	threshold := s.Nodes[0].Replica(1).GcThreshold
	closing{s.Inquire(keys.Span{}, threshold, s.Clock()), t, s}.expect("ABC", all)
	closing{s.Inquire(keys.Span{}, threshold-1, s.Clock()), t, s}.expect("ABC", none)
}

func TestDeposedLeaderClosesNothing(t *testing.T) {
	s := idleCluster(t, "partition apart A B,C", "until [BC] r1 .* leader", "put a 2")
	now := s.Clock()
	c := closing{s.Inquire(keys.Span{}, now-int64(200*time.Millisecond), now), t, s}
	follower := "B"
	if s.Nodes[1].Replica(1).Route.Leader == s.Nodes[1].ID() {
		follower = "C"
	}
	c.Through = min(now, s.Nodes[0].Store().Now()+seampb.ClockMargin)
	c.Since = min(c.Since, c.Through)
	c.expect("A"+follower, none)
	do(t, s, "release apart")
}

// In these C is elected by B alone, and has been asked for no promise.
var electC = []string{"drop silent ^A>C r1 MsgVoteResp", "transfer a C", "put a 2"}

func TestVoteCarriesTheFloor(t *testing.T) {
	beginClosing(t, idleCluster(t)).expect("AB", all).survives(electC...)
}

func TestFloorOutlivesTheProcess(t *testing.T) {
	s := idleCluster(t)
	c := beginClosing(t, s).expect("AB", all)
	do(t, s, "crash B lose-writes", "start B", "run 100ms")
	c.survives(electC...)
}

func TestRangeLogsTheFloorBeforeItTrustsAnOldDisk(t *testing.T) {
	s := idleCluster(t, "backup B")
	c := beginClosing(t, s).expect("AB", all)
	do(t, s, "crash B kill", "restore B", "start B", "run 150ms")
	c.survives(electC...)
}

func TestPromiseOfADiskThatHasGoneBackDoesNotCount(t *testing.T) {
	s := idleCluster(t, "backup B")
	c := beginClosing(t, s).expect("B", none)
	do(t, s, "crash B kill", "restore B", "start B", "settle")
	c.expect("A", none).expect("C", all)
}

func TestMergeKeepsTheRightRangesPromise(t *testing.T) {
	s := idleCluster(t, "split m", "transfer p B", "settle", "run 1s")
	c := beginClosing(t, s)
	c.Inquiry = s.Inquire(keys.Span{Start: []byte("m")}, c.Since, c.Through)
	c.expect("BC", "[m,)").survives("merge m", "put p 2")
}

func TestFloorIsNeverAheadOfTheClock(t *testing.T) {
	s := idleCluster(t)
	var response *seampb.Response
	s.Inquire(keys.Span{}, 1, s.Clock()+int64(time.Hour)).Ask(s.Nodes[0], func(r *seampb.Response) { response = r })
	if s.RunFor(time.Second); response.GetError() == nil {
		t.Errorf("it answered %v", response)
	}
}
