//go:build knownbugs && system

package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestTwoStoresWithoutEnginesLeaveRangesTheirMajority(t *testing.T) {
	if knownbug.Shows(t, "two-stores-cannot-open") {
		return
	}
	checkTwoDamagedStarts(t, func(dir string, _ []byte) { must(t, os.RemoveAll(filepath.Join(dir, "store", "state"))) })
}
