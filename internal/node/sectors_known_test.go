//go:build knownbugs && system

package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Two nodes each find a flipped bit in their Raft log, at different entries.
func TestTwoStoresWithBadLogsLeaveRangesTheirMajority(t *testing.T) {
	if knownbug.Shows(t, "two-stores-cannot-open") {
		return
	}
	key := 0
	checkTwoDamagedStarts(t, func(dir string, _ []byte) {
		key += 10
		paths, _ := filepath.Glob(filepath.Join(dir, "store", "log", "*.log"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			must(t, err)
			if at := bytes.Index(content, blobOf(key, 1, 1<<10)); at >= 0 {
				flipBitAt(t, path, at)
			}
		}
	})
}
