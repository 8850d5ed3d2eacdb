//go:build knownbugs

package client

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Stores 4 and 5 are cut off, and their clocks are two seconds ahead. They are a range's majority, and have acknowledged a write.
func TestCoveringReadCoversAMajorityThatIsCutOffWithOtherClocks(t *testing.T) {
	if knownbug.Shows(t, "F4") {
		return
	}
	const written = fakeEpoch + int64(2*time.Second)
	both := [][]uint64{{1, 2, 3}, {3, 4, 5}}
	if got := coveringFloor(t, [5]int64{3: written, 4: written}, [5][][]uint64{both, both, both, nil, nil}); got < written {
		t.Errorf("the read's timestamp may be %v before an acknowledged write", time.Duration(written-got))
	}
}
