package scenario

import (
	"testing"
	"time"
)

// Rebooting machines in turn, each once the last is ready, stops no range. Here a snapshot had carried C past a split
// before its reboot, so it is a voter of a right half that it holds nothing of, and must wait for that to record it.
// testdata/ready_without_a_right_half has the same events, with the snapshot after the reboot.
func TestRebootAfterReadyStopsNoRange(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, `
		transfer a A
		put m 1
		crash C kill
		split m
		transfer m A
		fill a c 10
		run 5s
		hold right ^.>C r2\b
		start C
		until C r1 \[-,m\) live
		run 1s

		crash C power-loss
		hold late ^A>B r2 MsgApp
		start C`)
	ready := func() bool { return s.Nodes[2].Store().Unrecorded() == 0 }
	if !s.RunUntil(time.Second, ready) {
		do(t, s, "release right late", "hold right nothing", "hold late nothing")
		if !s.RunUntil(time.Minute, ready) {
			t.Fatal("C does not become ready")
		}
	}
	do(t, s, "crash B power-loss", "release right late", "run 30s")
	if waiting := do(t, s, "status waiting"); waiting != "" {
		t.Fatalf("C was ready, and 30 s into B's reboot a range is still stopped:\n%s", waiting)
	}
	if got := do(t, s, "put m 2", "get m"); got != "m=2\n" {
		t.Fatal(got)
	}
}

// The same, where the process is killed before it is ready. The next finds every replica that it holds recorded.
func TestKillAfterARebootDoesNotMakeANodeReady(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, `
		transfer a A
		put m 1
		crash C power-loss
		split m
		transfer m A
		fill a c 10
		run 5s
		hold right ^.>C r2\b
		hold late ^A>B r2 MsgApp
		start C
		until C r1 \[-,m\) live
		run 1s`)
	ready := func() bool { return s.Nodes[2].Store().Unrecorded() == 0 }
	if ready() {
		t.Fatal("C is ready before the kill")
	}
	do(t, s, "crash C kill", "start C")
	if !s.RunUntil(time.Second, ready) {
		do(t, s, "release right late", "hold right nothing", "hold late nothing")
		if !s.RunUntil(time.Minute, ready) {
			t.Fatal("C does not become ready")
		}
	}
	do(t, s, "crash B power-loss", "release right late", "run 30s")
	if waiting := do(t, s, "status waiting"); waiting != "" {
		t.Fatalf("C was ready, and 30 s into B's reboot a range is still stopped:\n%s", waiting)
	}
}

// A node must not be ready before its log says that the record of its reboot is committed.
// If it were killed then, and the leader died, nobody would be left who knew.
func TestReadyOutlastsAKill(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, `
		transfer a B
		put a 1
		run 200ms
		crash A power-loss
		hold acks ^C>B r1 MsgAppResp
		watch logged ^A>B r1 MsgAppResp
		start A
		until-held acks 1
		until-held logged 1
		run 100ms
		stall log A log
		drop news ^B>C r1
		release acks`)
	ready := func() bool { return s.Nodes[0].Store().Unrecorded() == 0 }
	if s.RunUntil(100*time.Millisecond, ready) {
		t.Fatal("A is ready before its log has the commit")
	}
	if do(t, s, "release log", "stall log A nothing"); !s.RunUntil(time.Minute, ready) {
		t.Fatal("A does not become ready")
	}
	do(t, s, "crash B kill", "crash A kill", "release log news", "start A", "run 30s")
	if waiting := do(t, s, "status waiting"); waiting != "" {
		t.Fatalf("A was ready, and was only killed, but the range is stopped until B returns:\n%s", waiting)
	}
	if got := do(t, s, "put a 2", "get a"); got != "a=2\n" {
		t.Fatal(got)
	}
}

// The same, where a range that has not recorded the reboot is merged away. Until the merge is durable,
// a kill brings the right range back, and the merge needs it.
func TestReadyByAMergeOutlastsAKill(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, `
		split m
		transfer a B
		transfer m B
		put m 1
		run 200ms
		drop deaf ^.>C r2\b
		hold commit ^B>A r1 MsgApp .*change commit
		drop reports ^A>B r1 control .*frozen
		begin M merge m
		until-held reports 1
		crash A power-loss
		start A
		run 500ms
		release reports
		until-held commit 1
		stall sync A sync
		release commit`)
	ready := func() bool { return s.Nodes[0].Store().Unrecorded() == 0 }
	if s.RunUntil(100*time.Millisecond, ready) {
		t.Fatal("A is ready before the merge is durable")
	}
	if do(t, s, "release sync", "stall sync A nothing"); !s.RunUntil(time.Minute, ready) {
		t.Fatal("A does not become ready")
	}
	do(t, s, "crash B kill", "crash A kill", "release sync deaf", "start A", "run 30s")
	if waiting := do(t, s, "status waiting"); waiting != "" {
		t.Fatalf("A was ready, and was only killed, but a range is stopped until B returns:\n%s", waiting)
	}
	if got := do(t, s, "put m 2", "get m"); got != "m=2\n" {
		t.Fatal(got)
	}
}

// A, B and C have all of the left range, and none of the right. No node that runs has heard of the right one.
func TestNodesAreReadyAfterAWholeRestartWhileARangeIsAway(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "split m", "settle", `drop left ^.>[DEF] r1\b`, "join", "join", "join", "leave A", "leave B", "leave C", "until-no ^[ABC] r2")
	do(t, s, "stay A", "stay B", "stay C", "run 1m", "crash A,B,C,D,E,F kill", "start A,B,C", "run 1m")
	if got := do(t, s, "put a 1", "get a"); got != "a=1\n" {
		t.Fatalf("the left range does not serve: %s", got)
	}
	for _, n := range s.Nodes[:3] {
		if n.Store().UnrecordedAsFarAsKnown() > 0 {
			t.Errorf("every range on %s serves, and it is not ready", n.Name)
		}
		if _, sure := n.Store().HighWater(); sure {
			t.Errorf("%s vouches for its mark, though it cannot know that it has no vote in the right range", n.Name)
		}
	}
}
