package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

const year = 8760 * time.Hour

// keepWriting puts to a key twice a second, for so long.
func keepWriting(s *Script, d time.Duration) {
	for end := s.Now() + d; s.Now() < end; s.RunFor(500 * time.Millisecond) {
		unjudgedWrite(s, &seampb.Write{Key: []byte("z~"), Born: s.Clock(), Nonce: uint64(s.Now()), Mutation: &seampb.Mutation{}})
	}
}

// expectTrueTime writes, and requires every node to be sure of the true time.
func expectTrueTime(t *testing.T, s *Script) {
	t.Helper()
	keepWriting(s, 5*time.Second)
	for _, n := range s.Nodes {
		if now, sure := n.Store().Time(); !sure || time.Duration(now-s.TrueTime()).Abs() > 2*time.Second {
			t.Errorf("%s is %v ahead, and is sure: %v", n.Name, time.Duration(now-s.TrueTime()), sure)
		}
	}
}

// readOn makes one attempt at one node.
func readOn(s *Script, n *sim.Node, mode seampb.Read_Mode, at int64) (response *seampb.Response) {
	submit(n, &seampb.Request{Read: &seampb.Read{Key: []byte("z~"), Mode: mode, Timestamp: at}}, func(r *seampb.Response) { response = r })
	s.RunUntil(time.Minute, func() bool { return response != nil })
	return response
}

func TestOneFastClockAndAPauseMoveNoTime(t *testing.T) {
	t.Parallel()
	const keep = 2 * time.Minute
	for _, rate := range []int{25, 100} {
		s := keepingRequests(keep)
		do(t, s, "transfer z A")
		s.Nodes[2].SetRates(rate, rate)
		keepWriting(s, 2*time.Minute)
		do(t, s, "pause nap C")
		keepWriting(s, 5*time.Second)
		do(t, s, "release nap")
		expectTrueTime(t, s)

		do(t, s, "transfer z C")
		namedAdd(s, "y~", "rent")
		keepWriting(s, keep*4/5)
		if again := namedAdd(s, "y~", "rent"); again.Total != 70 {
			t.Errorf("%d%% too fast: a repeat after four fifths of request.keep got %v", rate, again)
		}
		finish(t, s)
	}
}

// The wall clocks have no say while ranges are in the future, but two monotonic clocks still have.
func TestFastClockExpiresNoRequestIDWhileRangesAreInTheFuture(t *testing.T) {
	t.Parallel()
	const keep = 2 * time.Minute
	s := keepingRequests(keep)
	defer finish(t, s)
	do(t, s, "crash A,B,C kill", "skew A 1h", "skew B 1h", "skew C 1h", "start A,B,C", "put a 1", "skew A 0s", "skew B 0s", "skew C 0s", "transfer z C")
	s.Nodes[2].SetRates(200, 200)
	keepWriting(s, keep)
	namedAdd(s, "y~", "rent")
	keepWriting(s, keep*4/5)
	if again := namedAdd(s, "y~", "rent"); again.Total != 70 {
		t.Errorf("a repeat after four fifths of request.keep got %v", again)
	}
}

func TestNodeThatWasAloneDoesNotSetTheTime(t *testing.T) {
	t.Parallel()
	for _, rates := range [][2]int{{100, 0}, {8, 8}} {
		s := open(Config())
		do(t, s, "put a 1", "crash A,B kill", "run 5s")
		s.Nodes[2].SetRates(rates[0], rates[1])
		do(t, s, "run 5m", "start A")
		keepWriting(s, 5*time.Second)
		do(t, s, "start B")
		expectTrueTime(t, s)
		finish(t, s)
	}
}

func TestLeaderThatIsAloneLogsNoTimeOfItsOwn(t *testing.T) {
	t.Parallel()
	s := open(Config())
	defer finish(t, s)
	do(t, s, "transfer z C", "put a 1", "partition away C A,B", "partition apart A B")
	s.Nodes[2].SetRates(8, 8)
	do(t, s, "run 5m")
	readOn(s, s.Nodes[2], seampb.Read_RECENT, 0)
	readOn(s, s.Nodes[2], seampb.Read_AT, s.TrueTime()+int64(20*time.Second))
	do(t, s, "release away apart")
	expectTrueTime(t, s)
}

// onMachines has as many nodes as it is given names of machines.
func onMachines(t *testing.T, machines ...string) *Script {
	config := Config()
	config.Nodes = len(machines)
	s := open(config)
	for i, n := range s.Nodes {
		n.Machine = machines[i]
	}
	do(t, s, "run 2s", "crash "+"A,B,C,D,E,F"[:2*len(machines)-1]+" kill", "start "+"A,B,C,D,E,F"[:2*len(machines)-1])
	for key := 'b'; key < 'z'; key += 2 {
		do(t, s, fmt.Sprintf("split %c", key))
	}
	do(t, s, "run 2m", "settle")
	return s
}

func TestOneMachineHasOneVote(t *testing.T) {
	t.Parallel()
	s := onMachines(t, "a", "b", "wrong", "a", "b", "wrong")
	defer finish(t, s)
	do(t, s, "crash C,F kill", "skew C 8760h", "skew F 8760h", "partition away C,F A,B,D,E", "start C,F", "run 5s")
	if now, sure := s.Nodes[2].Store().Time(); sure || now > s.TrueTime() {
		t.Errorf("its two nodes put the time %v ahead, and are sure: %v", time.Duration(now-s.TrueTime()), sure)
	}
	do(t, s, "release away", "run 10s")
	for key := 'a'; key < 'z'; key++ {
		do(t, s, fmt.Sprintf("put %c 1", key))
	}
	expectTrueTime(t, s)
}

// A machine that has a range's majority must do without the others' clocks, as it does without their disks.
func TestMachineThatServesAloneKeepsTheTime(t *testing.T) {
	t.Parallel()
	s := onMachines(t, "a", "a", "b")
	defer finish(t, s)
	do(t, s, "crash C kill", "run 1m")
	for _, n := range s.Nodes[:2] {
		if r := readOn(s, n, seampb.Read_RECENT, 0); r.Error != nil || r.Timestamp < s.TrueTime()-int64(2*time.Second) {
			t.Errorf("%s: a recent read got %v", n.Name, r)
		}
	}

	one := onMachines(t, "a", "a", "a", "a")
	defer finish(t, one)
	do(t, one, "join")
	one.Nodes[4].Machine = "a"
	expectTrueTime(t, one)
}

func TestReadAtAWakingNodeIsExactOrRetryable(t *testing.T) {
	t.Parallel()
	s := open(Config())
	defer finish(t, s)
	do(t, s, "transfer z A", "partition away C A,B", "pause nap C", "run 8s")
	written := namedAdd(s, "z~", "rent")
	do(t, s, "release nap")
	if r := readOn(s, s.Nodes[2], seampb.Read_AT, written.Timestamp); r.Error == nil || r.Error.Code != seampb.Error_UNAVAILABLE {
		t.Errorf("a read at the timestamp of an acknowledged write got %v", r)
	}
}

func TestRecentReadAtAWakingNodeIsRecent(t *testing.T) {
	t.Parallel()
	s := open(Config())
	defer finish(t, s)
	do(t, s, "transfer z A")
	readOn(s, s.Nodes[2], seampb.Read_AT, s.TrueTime()+int64(400*time.Millisecond))
	do(t, s, "run 400ms")
	readOn(s, s.Nodes[2], seampb.Read_AT, s.TrueTime()+int64(300*time.Millisecond))
	do(t, s, "partition away C A,B", "pause nap C", "run 62s", "release nap")
	if r := readOn(s, s.Nodes[2], seampb.Read_RECENT, 0); r.Error == nil || r.Error.Code != seampb.Error_UNAVAILABLE {
		t.Errorf("a recent read got %v", r)
	}
}

// A range with no majority answers reads of the past, whatever the clock of the replica that is left.
func TestOneWrongClockDoesNotCallThePresentTooOld(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{year, -year} {
		s := open(Config())
		first := namedAdd(s, "z~", "rent")
		namedAdd(s, "z~", "tax")
		do(t, s, "run 3s", "crash C kill", fmt.Sprint("skew C ", skew), "partition away C A,B", "start C", "run 2s")
		if r := readOn(s, s.Nodes[2], seampb.Read_AT, first.Timestamp); r.Error != nil || r.Timestamp != first.Timestamp {
			t.Errorf("off by %v, a read of five seconds ago got %v", skew, r)
		}
		if now, sure := s.Nodes[2].Store().Time(); sure || now > s.TrueTime() {
			t.Errorf("off by %v, it is %v ahead, and is sure: %v", skew, time.Duration(now-s.TrueTime()), sure)
		}
		finish(t, s)
	}
}

// With the third node down nothing outvotes it, and the time may be behind.
func TestOneWrongClockOfTwoCostsNoAvailability(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{year, -year} {
		s := open(Config())
		do(t, s, "put a 1", "crash B,C kill", "run 1m", fmt.Sprint("skew C ", skew), "start C", "put a 2")
		before := namedAdd(s, "z~", "rent")
		do(t, s, "run 1m")
		after := namedAdd(s, "z~", "tax")
		if passed := time.Duration(after.Timestamp - before.Timestamp); (passed - time.Minute).Abs() > 2*time.Second {
			t.Errorf("off by %v, a minute took %v", skew, passed)
		}
		for _, n := range []*sim.Node{s.Nodes[0], s.Nodes[2]} {
			if r := readOn(s, n, seampb.Read_RECENT, 0); r.Error != nil {
				t.Errorf("off by %v, a recent read at %s got %v", skew, n.Name, r)
			}
			if r := readOn(s, n, seampb.Read_AT, s.TrueTime()); r.Error.GetCode() == seampb.Error_FUTURE {
				t.Errorf("off by %v, %s calls the true time the future", skew, n.Name)
			}
		}
		finish(t, s)
	}
}
