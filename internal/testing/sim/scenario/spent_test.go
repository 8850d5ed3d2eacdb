package scenario

import (
	"strings"
	"testing"
)

// Other files fill every disk of 20 GiB while a put is on its way to the followers.
func TestPutInFlightDoesNotStopARangeWhoseDisksAreSpent(t *testing.T) {
	t.Parallel()
	for free, serves := range map[uint64]bool{70 << 20: true, 0: false} {
		s := start(t, Config())
		do(t, s, "put b 1", "transfer a A", "run 2s", "hold late ^A>. r1 MsgApp", "begin w on A put a 1", "run 5ms")
		for _, n := range s.Nodes {
			n.Store().SetFree(free, 20<<30)
			do(t, s, "space "+n.Name+" spent")
		}
		do(t, s, "release late", "run 3s")
		if got := do(t, s, "delete b", "get a"); strings.HasPrefix(got, "a=1\n") != serves {
			t.Errorf("with %d bytes free, a delete and a read give %s%s", free, got, s.Status())
		}
	}
}

// spendDisksUnderAPut leaves A with a put that needs over a quarter of what is free, and then requires a delete and a read to work.
func spendDisksUnderAPut(t *testing.T, faults ...string) {
	s := start(t, Config())
	do(t, s, "put a 1", "put b 1", "transfer a A", "run 2s")
	do(t, s, "hold late ^A>. r1 MsgApp", "begin w on A put c 1", "run 5ms")
	spendDisks(t, s, faults...)
}

// spendDisks is the part that follows the put, whose appends are held as "late".
func spendDisks(t *testing.T, s *Script, faults ...string) {
	for _, n := range s.Nodes {
		n.Store().SetFree(64, 20<<30)
		do(t, s, "space "+n.Name+" spent")
	}
	do(t, s, append(faults, "release late", "run 3s")...)
	if got := do(t, s, "delete b", "get a"); !strings.HasPrefix(got, "a=1\n") {
		t.Errorf("after %q, a delete and a read give %s%s", faults, got, s.Status())
	}
	do(t, s, "heal")
}

func TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent(t *testing.T) {
	t.Parallel()
	spendDisksUnderAPut(t)
	spendDisksUnderAPut(t, "space A ample")
	spendDisksUnderAPut(t, "space A ample", "crash A,B,C kill", "start A", "start B", "start C")
}

// A follower has the whole put, or is asked to stand and never does.
func TestRangeOfFiveShedsItsTailThoughTheLongestFollowerIsNoHeir(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ late, deaf string }{
		"B has the put":  {"[CDE]", "none"},
		"B cannot stand": {".", "B"},
		"C cannot stand": {".", "C"},
		"D cannot stand": {".", "D"},
		"E cannot stand": {".", "E"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config()
			config.Nodes, config.Policies = 5, true
			s := start(t, config)
			do(t, s, "replicas 5", "run 5s", "settle", "put a 1", "put b 1", "transfer a A", "run 2s")
			do(t, s, "hold late ^A>"+fault.late+" r1 MsgApp", "drop deaf >"+fault.deaf+" r1 MsgTimeoutNow", "begin w on A put c 1", "run 50ms")
			spendDisks(t, s)
		})
	}
}
