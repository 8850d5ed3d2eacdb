//go:build knownbugs && system

package node_test

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// So small a value is in a table.
func TestSalvageKeepsALoggedPutOverABadTableThoughAMergedRangesLogIsFreed(t *testing.T) {
	if knownbug.Shows(t, "salvage-behind-a-merge") {
		return
	}
	salvageBehindAFreedMerge(t, 20).requireWhole(t)
}
