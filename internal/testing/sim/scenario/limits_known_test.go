//go:build knownbugs

package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The leader gives up on each attempt before its disk has answered, though nobody else could answer sooner.
func TestWriteIsAcknowledgedThoughSyncsTakeSixSeconds(t *testing.T) {
	if knownbug.Shows(t, "slowest-disks") {
		return
	}
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s")
	slowSyncs(s, s.Nodes[0], 6*time.Second)
	if got := do(t, s, "on A put a 1"); got != "" {
		t.Errorf("%s%s", got, do(t, s, "run 10s", "stored A a"))
	}
}

// A, B and C have all of the left range, and none of the right. No node that runs has heard of the right one.
func TestNodesAreReadyAfterAWholeRestartWhileARangeIsAway(t *testing.T) {
	if knownbug.Shows(t, "never-ready") {
		return
	}
	s := start(t, Config())
	do(t, s, "split m", "settle", `drop left ^.>[DEF] r1\b`, "join", "join", "join", "leave A", "leave B", "leave C", "until-no ^[ABC] r2")
	do(t, s, "stay A", "stay B", "stay C", "run 1m", "crash A,B,C,D,E,F kill", "start A,B,C", "run 1m")
	if got := do(t, s, "put a 1", "get a"); got != "a=1\n" {
		t.Fatalf("the left range does not serve: %s", got)
	}
	for _, n := range s.Nodes[:3] {
		if n.Store().Unrecorded() > 0 {
			t.Errorf("every range on %s serves, and it is not ready", n.Name)
		}
	}
}
