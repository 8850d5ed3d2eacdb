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
