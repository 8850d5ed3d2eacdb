//go:build knownbugs && !race

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// B cannot be elected without A's vote, and A has the put.
func TestPutBeyondTheLeewayDoesNotStopARangeThatAlsoLacksANode(t *testing.T) {
	if knownbug.Shows(t, "full-range-waits-for-writes") {
		return
	}
	spendDisksUnderAPut(t, "crash C kill")
}

// C's vote counts only beside A's until its return is committed, and the record of that is behind the put.
func TestPutBeyondTheLeewayDoesNotStopARangeWhoseFollowerHasRebooted(t *testing.T) {
	if knownbug.Shows(t, "full-range-waits-for-writes") {
		return
	}
	spendDisksUnderAPut(t, "crash C power-loss", "start C")
}
