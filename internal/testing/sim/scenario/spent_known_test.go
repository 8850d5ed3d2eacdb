//go:build knownbugs && !race

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A no longer knows that it had not committed the put with C.
func TestPutBeyondTheLeewayDoesNotStopARangeThatLacksANodeAndRestarts(t *testing.T) {
	if knownbug.Shows(t, "full-range-waits-for-writes") {
		return
	}
	spendDisksUnderAPut(t, "crash A,C kill", "start A")
}
