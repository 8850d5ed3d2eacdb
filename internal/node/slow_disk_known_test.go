//go:build knownbugs && system

package node_test

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Every node is up, and every disk takes 2 s over a sync. Each store is thus sick and well by turns,
// and leaders are handed to whichever is well. It shows in about one run in eight.
func TestThreeSlowDisksAcknowledgeWrites(t *testing.T) {
	if knownbug.Shows(t, "equally-slow-disks") {
		return
	}
	_, kv, slow := slowLogCluster(t, 0, 0, 1, 2)
	slow()
	writeEachRange(t, kv, 3)
}
