package scenario

import "testing"

// After a reboot a range needs all its voters, even one that is behind and holds other data.

func TestWrongReplicaThatReturnsDuringARebootIsRefilled(t *testing.T) {
	t.Parallel()
	expectRefillDuringAReboot(t, "crash A kill", "run 5s", "start C", "run 5s", "start A")
}

func expectRefillDuringAReboot(t *testing.T, meanwhile ...string) {
	s := startWithAWrongLeader(t)
	do(t, s, "transfer a B", "run 2s", "crash A kill", "fill b e 10", "run 2s", "crash C power-loss", "start A")
	do(t, s, meanwhile...)
	if got := do(t, s, "start C", "run 30s", "get a"); got != "a=1\n" {
		t.Fatalf("all three are up, and a read gives %s%s", got, s.Status())
	}
	expectRightEverywhere(t, s)
}

func TestPartyThatWasAwayCanBeKeptAfterAReboot(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	do(t, s, "run 2s", "crash A kill", "run 4s")
	for range 10 { // each election takes an entry
		do(t, s, "crash B kill", "crash C kill", "start B,C", "run 3s")
	}
	if got := do(t, s, "start A", "run 3s", "crash C power-loss", "start C", "run 5s", "keep a A", "get a"); got != "a=1\n" {
		t.Errorf("got %s%s", got, s.Status())
	}
}

// An operator would choose B by the file that it saves, and so keep whatever had replaced its data.
func TestWrongLeaderDoesNotRefillAnObjectorDuringAReboot(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "crash C power-loss", "start B", "run 5s", "start C", "run 1m")
	if got := do(t, s, "stored B a"); got != "B stores a=1\n" {
		t.Errorf("%s%s", got, s.Status())
	}
}
