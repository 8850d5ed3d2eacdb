//go:build knownbugs

package baselines

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A node compares only the current values with its peers'.
func TestOldVersionThatWasSwappedBeforeTheUpgradeIsNeverServed(t *testing.T) {
	if !knownbug.Shows(t, "table-of-a-copy") {
		upgradeWithAForeignValue(t, true)
	}
}
