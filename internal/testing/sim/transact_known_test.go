//go:build knownbugs

package sim

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestSomeTransactionsEndInTimeThoughTheirCallersLeaveWithoutWarning(t *testing.T) {
	if knownbug.Shows(t, "hot-keys-without-deadlines") {
		return
	}
	overfillQueue(t, false)
}
