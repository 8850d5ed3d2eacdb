//go:build knownbugs && system

package node_test

import (
	"os"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// Two nodes each find a flipped bit as they start, in the first block of a table. Their
// logs and votes are sound, and so is nearly all of their data.
func TestTwoStoresThatCannotOpenLeaveRangesTheirMajority(t *testing.T) {
	if knownbug.Shows(t, "two-stores-cannot-open") {
		return
	}
	const ranges, perRange, size = 4, 20, 16 << 10
	c := testcluster.Start(t, testcluster.Config{})
	kv := connect(t, c.Endpoints(), nil)
	writeStatements(t, c, kv, ranges, perRange, size)
	for i := range 2 {
		stopFlushed(t, c, i)
		c.Restart(i)
		c.WaitHealthy()
	}
	for i := range 2 {
		c.Stop(i)
		path, content, _ := tableWith(t, c.Dir(i), blobOf(perRange/2, 1, size))
		content[100] ^= 1
		must(t, os.WriteFile(path, content, 0o600))
	}
	for i := range 2 {
		c.Restart(i)
	}
	checkStatements(t, kv, ranges*perRange, size)
}
