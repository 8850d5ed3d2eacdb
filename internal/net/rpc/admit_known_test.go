//go:build knownbugs

package rpc

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A failover has made some calls late. Those that are still open wait for a lost range, and the node is idle.
func TestCallsThatWaitForALostRangeHaveNoOthersRefused(t *testing.T) {
	if knownbug.Shows(t, "refusals-after-a-lost-range") {
		return
	}
	s, now := Shedder{open: 10_000}, time.Now()
	for range lateCalls {
		s.end(now, 0, time.Second, true)
	}
	if s.refuses(now.Add(time.Second), time.Second, queue{}) {
		t.Error("a call is refused a second after the last late one")
	}
}
