package scenario

import "testing"

// C is a copy of B, so the two cannot outvote A, which is behind the log when it objects.
func TestDisputeWithAnObjectorEndsAfterAReboot(t *testing.T) {
	for rebooted, kept := range map[string]string{"B": "C", "C": "B"} {
		s := startWithAWrongLeader(t)
		do(t, s, "transfer a B", "run 2s", "crash C kill", "fill b e 10", "run 2s", "crash A kill", "start C", "run 15s", "fill b e 10", "run 2s")
		do(t, s, "start A", "until ^B r1 .*disputed", "crash "+rebooted+" power-loss", "start "+rebooted, "run 5s")
		if got := do(t, s, "get a"); got == "a=1\n" {
			t.Errorf("after a reboot of %s, the dispute ended by itself", rebooted)
		}
		if got := do(t, s, "keep a "+kept, "run 10s", "get a"); got != "a=1\n" {
			t.Errorf("after a reboot of %s, got %s%s", rebooted, got, s.Status())
		}
	}
}
