//go:build knownbugs

package sim

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestLimitedCallersSlowWideScansGetThroughToo(t *testing.T) {
	if knownbug.Shows(t, "limited-wide-scans") {
		return
	}
	scanWidelyAmongStalls(t, false)
}
