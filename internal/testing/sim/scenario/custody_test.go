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

func expectLastCopyOnC(t *testing.T, s *Script) {
	t.Helper()
	if got := do(t, s, "stored C x", "status ^C r2"); !strings.HasPrefix(got, "C stores x=10\nC r2 [h,-) live") {
		t.Errorf("C had the last copy of x, and now %s", got)
	}
}

// B answers heartbeats, but its disk has hung, and it never gives C the right half.
func TestVoterWhoseDiskHasHungDoesNotStandInForTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	missSplit(t, s)
	do(t, s, "stall disk B log", "begin W put y 2", "run 1s", "crash A kill", "run 10s", "release away", "run 20s", "crash B kill", "release right", "run 5s")
	expectLastCopyOnC(t, s)
}

// B is back on a disk from before the split. It and C each have the old replica, and each hears the other.
func TestRestoredVoterDoesNotStandInForTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "backup B")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "restore B", "start B", "run 5s", "release away right", "run 20s", "crash B kill", "run 5s")
	expectLastCopyOnC(t, s)
}

// Both are back on disks from before the split, so each of the three hears two others. D shows that all their logs are old.
func TestTwoRestoredVotersDoNotStandInForTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "backup A", "backup B")
	missSplit(t, s)
	do(t, s, "crash A,B kill", "restore A", "restore B", "start A,B", "run 5s", "release away right", "run 20s", "crash A,B kill", "run 5s")
	expectLastCopyOnC(t, s)
}

// The right half has moved to E, which C's old replica never knew. E is back on a disk from before that.
func TestRestoredNewcomerDoesNotStandInForTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	do(t, s, "drop left >E (r[12]|snapshot.*r[12])", "join", "backup E")
	missSplit(t, s)
	do(t, s, "until ^E r3 .*live", "run 20s", "fill i o 10", "run 1s")
	do(t, s, "crash A,B,E kill", "restore E", "start E", "run 5s", "release away right left", "run 20s", "crash E kill", "run 5s")
	expectLastCopyOnC(t, s)
}

// C returns after splits and merges, and needs snapshots. A and B are in incarnations that it does not know, but they lead the ranges.
func TestKeysAreHandedToRangesThatHaveALeader(t *testing.T) {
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
func TestVotersThatHaveJustDiedDoNotStandInForTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startWithASpare(t)
	missSplit(t, s)
	do(t, s, "transfer h D", "drop theirs [AB]>C snapshot", "hold chunks D>C snapshot.*CHUNK", "release away", "until-held chunks", "run 500ms")
	do(t, s, "crash A,B kill", "release chunks theirs right", "run 20s")
	expectLastCopyOnC(t, s)
}

// The voters of C's last keys answer long after those of the rest have fallen silent.
func TestOldWordOfAVoterDoesNotStandInForTheLastCopy(t *testing.T) {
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

// B and C have each missed a split that only the other can speak for, and every range needs them both.
func TestReplicasThatWaitForEachOtherAreBothAnswered(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 8)
	do(t, s, "split m", "put h 1", "put y 1", "settle", "transfer a A", "transfer m A")
	do(t, s, "drop b >B (r[13]|snapshot)", "drop c >C (r[24]|snapshot)", "split g", "split t", "fill a c 10", "fill m o 10", "run 2s")
	if got := do(t, s, "crash A kill", "release b c", "run 20s", "add h 1", "add y 1", "put a 1", "put m 1", "get h", "get y"); got != "h=2\ny=2\n" {
		t.Errorf("two voters of every range run, and %s%s", got, s.Status())
	}
}
