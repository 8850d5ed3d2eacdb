package scenario

import (
	"strings"
	"testing"
)

// startWithASpare has the keys from h on in range 2, on A, B and C.
func startWithASpare(t *testing.T) *Script {
	s := start(t, Config())
	do(t, s, "transfer a A", "split h", "put a 10", "put x 10", "join", "settle", "transfer a A", "transfer h A")
	return s
}

// missSplit has C miss a split at p. Only the left half gets a replica on D, and its log moves on.
func missSplit(t *testing.T, s *Script) {
	do(t, s, "partition away C A,B,D", "split p", "drop right >D (r3|snapshot.*r3)", "leave B", "run 20s", "fill i o 10", "run 1s")
}

func recoverFromARemnant(t *testing.T, s *Script) {
	t.Helper()
	if got := do(t, s, "recover A,B D"); !strings.Contains(got, "from a remnant on C") {
		t.Fatalf("no remnant was used:\n%s", got)
	}
}

// The repeat finds the first outcome, though a remnant is no proof that all of that has lasted.
func TestRequestThatARemnantHasAppliedIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	const salary = "txn id x add x 100"
	s := startWithASpare(t)
	do(t, s, salary, "run 200ms")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "release away right", "run 20s")
	recoverFromARemnant(t, s)
	if got := do(t, s, salary, "get x"); !strings.Contains(got, "it was decided") || !strings.HasSuffix(got, "\nx=110\n") {
		t.Errorf("the repeat gave:\n%s", got)
	}
}

// The home has committed the transfer, and no Resolve gets through until after the recovery.
func TestTransferThatARemnantHoldsIsCompleted(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "delay resolve resolve", "begin X txn add a -1 add x 1", "until-held resolve", "run 200ms", "kill X")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "release away right", "run 20s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "release resolve", "run 10s", "get a", "get x"); got != "a=9\nx=11\n" {
		t.Errorf("the balances are:\n%s", got)
	}
}

// C missed the Resolve, and the home has long forgotten its decision, so the remnant's hold is dropped.
func TestTransactionThatARemnantOnlyHeldIsNotConfirmed(t *testing.T) {
	t.Parallel()
	const both = "txn id a put a 11 put x 11"
	s := startWithASpare(t)
	do(t, s, "delay resolve resolve", "begin X "+both, "until-held resolve", "run 50ms", "put y 1", "run 200ms")
	do(t, s, "partition early C A,B,D", "release resolve", "wait X")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "release early away right", "run 20s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "run 2s", "stored C x", both); !strings.HasPrefix(got, "C stores x=10\n") || strings.Contains(got, "committed") {
		t.Errorf("the write must be lost, and the repeat not confirmed:\n%s", got)
	}
}

// B answers heartbeats, but its disk has hung, and it never gives C the right half.
func TestVoterWhoseDiskHasHungDoesNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	missSplit(t, s)
	do(t, s, "stall disk B log", "begin W put y 2", "run 1s", "crash A kill", "run 10s", "release away", "run 20s", "crash B kill", "release right", "run 5s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "get x"); got != "x=10\n" {
		t.Errorf("after the recovery, %s", got)
	}
}

// B is back on a disk from before the split. It and C each have the old replica, and each hears the other.
func TestRestoredVoterDoesNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "backup B")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "restore B", "start B", "run 5s", "release away right", "run 20s", "crash B kill", "run 5s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "get x"); got != "x=10\n" {
		t.Errorf("after the recovery, %s", got)
	}
}

// Both are back on disks from before the split, so each of the three hears two others.
func TestTwoRestoredVotersDoNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "backup A", "backup B")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "restore A", "restore B", "start A,B", "run 5s", "release away right", "run 20s", "crash A,B kill", "run 5s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "get x"); got != "x=10\n" {
		t.Errorf("after the recovery, %s", got)
	}
}

// The right half has moved to E, which C's old replica never knew. E is back on a disk from before that.
func TestRestoredNewcomerDoesNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "drop left >E (r[12]|snapshot.*r[12])", "join", "backup E")
	missSplit(t, s)
	do(t, s, "until ^E r3 .*live", "run 20s", "fill i o 10", "run 1s")
	do(t, s, "crash A,B,E kill", "restore E", "start E", "run 5s", "release away right left", "run 20s", "crash E kill", "run 5s")
	if got := do(t, s, "recover A,B,E D", "get x"); !strings.Contains(got, "from a remnant on C") || !strings.HasSuffix(got, "\nx=10\n") {
		t.Errorf("the recovery gave:\n%s", got)
	}
}

// C returns after splits and merges, and needs snapshots. A and B are in incarnations that it does not know, but they lead the ranges.
func TestNoRemnantIsKeptOfARangeThatHasALeader(t *testing.T) {
	t.Parallel()
	cfg := Config()
	cfg.Settings.LogMaxEntries = 8
	s := start(t, cfg)
	do(t, s, "put x 10", "settle", "partition away C A,B")
	for key := 'f'; key <= 'w'; key++ {
		do(t, s, "split "+string(key))
	}
	do(t, s, "merge g", "merge m", "merge s", "fill a e 20", "run 60s")
	do(t, s, "crash A,B power-loss", "start A,B", "run 5s", "release away", "run 30s")
	if got := do(t, s, "status ^C", "kept C"); !strings.Contains(got, "[w,-) live") || !strings.Contains(got, "C keeps []") {
		t.Errorf("C is left with:\n%s", got)
	}
}

// The left half's snapshot is on its way as they die, so all that C has heard of them is that they are well.
func TestVotersThatHaveJustDiedDoNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	missSplit(t, s)
	do(t, s, "transfer h D", "drop theirs [AB]>C snapshot", "hold chunks D>C snapshot.*CHUNK", "release away", "until-held chunks", "run 500ms")
	do(t, s, "crash A,B kill", "release chunks theirs right", "run 20s")
	recoverFromARemnant(t, s)
	if got := do(t, s, "get x"); got != "x=10\n" {
		t.Errorf("after the recovery, %s", got)
	}
}

// C's disk is too full for a remnant, and the voters of its last keys answer long after those of the rest have fallen silent.
func TestOldWordOfAVoterDoesNotStandInForARemnant(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "space C full", "drop left >C (r[12]|snapshot)", "drop last C>[AB] r4", "split p", "split t")
	do(t, s, "drop right >D (r[34]|snapshot.*r[34])", "leave C", "run 20s", "drop first C>[AB] r3", "run 15s", "release last", "run 15s")
	if got := do(t, s, "stored C x"); got != "C stores x=10\n" {
		t.Errorf("on an old word, %s", got)
	}
	if got := do(t, s, "release first", "run 15s", "status ^C r2"); strings.Contains(got, "live") {
		t.Errorf("on new words, it still has %s", got)
	}
}
