//go:build knownbugs

package scenario

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// B was away when the value was written, and C has lost its disk, so nothing is left to hold it against.
func TestWrongLeaderThatRefillsBothFollowersIsFoundOut(t *testing.T) {
	if knownbug.Shows(t, "wrong-replica-serves") {
		return
	}
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill", "wipe C")
	do(t, s, "start B", "start C", "run 1m")
	if got := do(t, s, "on B get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

func TestWrongLeaderAnswersNothingBeforeItIsCompared(t *testing.T) {
	if knownbug.Shows(t, "wrong-replica-serves") {
		return
	}
	s := startBeforeAnObjection(t)
	if got := do(t, s, "get a"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
