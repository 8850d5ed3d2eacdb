//go:build knownbugs && system

package node_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Two nodes each find a flipped bit in their engine's manifest. Their logs and votes are sound.
func TestTwoStoresThatCannotOpenLeaveRangesTheirMajority(t *testing.T) {
	if knownbug.Shows(t, "two-stores-cannot-open") {
		return
	}
	checkTwoDamagedStarts(t, func(dir string, _ []byte) string {
		paths, _ := filepath.Glob(filepath.Join(dir, "store", "state", "MANIFEST-*"))
		return slices.Max(paths)
	})
}
