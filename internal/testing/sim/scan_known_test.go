//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/scan"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The fence of a caller that may not write every key lasts a second at most, and it may not lock.
func TestLimitedScanGetsThroughThoughItsSealsTakeOverASecond(t *testing.T) {
	if knownbug.Shows(t, "starved-wide-scans") { // every time
		return
	}
	c := startStill("a", "m")
	defer c.Close()
	keepWriting(c, "a", "m")
	done := false
	c.runScanner(2*time.Minute, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{via, 1200 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Error(err)
		}
		done = true
	})
	if !c.RunUntil(3*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}
