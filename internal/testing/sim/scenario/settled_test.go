package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
)

// settle has some nodes' floors close the present time, which no range has reached.
func settle(t *testing.T, s *Script, nodes string) int64 {
	t.Helper()
	do(t, s, "run 100ms")
	now := s.Clock()
	closing{s.Inquire(keys.Span{}, now, now), t, s}.expect(nodes, all)
	return now
}

func askSettled(s *Script, node int, at int64) *sim.Call {
	return s.Nodes[node].Ask(&seampb.Request{Read: &seampb.Read{Shape: seampb.Read_SCAN, Mode: seampb.Read_AT, Timestamp: at, Confirmed: true, Settled: true}})
}

func expectItems(t *testing.T, call *sim.Call, want string) {
	t.Helper()
	response, got := call.Wait(), ""
	for _, item := range response.Items {
		got += fmt.Sprintf("%s=%s ", item.Key, item.Value)
	}
	if response.Error != nil || got != want {
		t.Errorf("it found %q, and not %q: %v", got, want, response.Error)
	}
}

// R70. Not even a range whose timestamp is too old for a current read logs one.
func TestSettledReadLogsNothing(t *testing.T) {
	s := idleCluster(t)
	s.RunFor(Config().Settings.HistoryKeep/2 + time.Second)
	at := settle(t, s, "AB")
	before := s.Nodes[0].Replica(1)
	if expectItems(t, askSettled(s, 0, at), "a=1 p=1 "); s.Nodes[0].Replica(1).Closed != before.Closed {
		t.Error("the range has logged an entry")
	}
}

func TestCurrentReadOfAnyAgeLogsNothing(t *testing.T) {
	s := idleCluster(t)
	s.RunFor(Config().Settings.HistoryKeep/2 + time.Second)
	closed := s.Nodes[0].Replica(1).Closed
	response := s.Nodes[0].Ask(&seampb.Request{Read: &seampb.Read{Shape: seampb.Read_BOUNDS, AnyAge: true}}).Wait()
	if response.Timestamp != closed {
		t.Errorf("the range had closed %d, and answered %v", closed, response)
	}
}

// The range is short of the timestamp when the read arrives, and past it when the read has its turn.
func TestSettledReadShowsNoLaterWrite(t *testing.T) {
	s := idleCluster(t)
	at := settle(t, s, "AB")
	do(t, s, "hold slow ^A>. r1 MsgApp", "begin w put a 2", "until-held slow", "pause b B", "pause c C", "run 700ms")
	read := askSettled(s, 0, at)
	if do(t, s, "run 5ms"); read.Response != nil {
		t.Fatalf("it has not waited: %v", read.Response)
	}
	do(t, s, "stall worker A loop1", "release slow b c", "run 100ms", "release worker", "wait w")
	expectItems(t, read, "a=1 p=1 ")
}

// R2. A does not know that the others have elected a leader, taken a write and closed the timestamp.
func TestDeposedLeaderAnswersNoSettledRead(t *testing.T) {
	s := idleCluster(t, "drop deposed (^A>.|>A) r1", "on B get a", "until [BC] r1 .* leader", "put a 2")
	if response := askSettled(s, 0, settle(t, s, "BC")).Wait(); response.Error == nil {
		t.Errorf("it answered %v", response)
	}
	do(t, s, "heal")
}

func TestSettledReadWaitsForNoLaterLock(t *testing.T) {
	s := idleCluster(t, "split m", "settle", "run 1s")
	at := settle(t, s, "ABC")
	do(t, s, "delay slow X commit", "begin X txn put a 2 put p 2", "until-held slow")
	expectItems(t, askSettled(s, 0, at), "a=1 ")
	do(t, s, "release slow", "wait X")
}
