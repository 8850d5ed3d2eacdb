package main

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A storm that inherited a filler's priority would be starved by its neighbors.
func TestOnlyAFillerGivesWay(t *testing.T) {
	cores, err := usableCores()
	must(t, err)
	own, err := unix.SchedGetAttr(0, 0)
	must(t, err)
	for i := range 20 {
		b, want := berth{cores, slot}, int(own.Policy)
		if i%2 == 0 {
			b, want = berth{cores: cores}, unix.SCHED_IDLE
		}
		var policy strings.Builder
		cmd, ended := exec.Command("cut", "-d ", "-f41", "/proc/self/stat"), make(chan error)
		cmd.Stdout = &policy
		go func() { ended <- runOn(b, cmd) }()
		if must(t, <-ended); strings.TrimSpace(policy.String()) != strconv.Itoa(want) {
			t.Fatalf("job %d ran under policy %q, not %d", i, &policy, want)
		}
	}
}
