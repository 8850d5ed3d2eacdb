//go:build knownbugs

package main

import (
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The old cluster never looks at the place again, as if its region were cut off from that.
func TestOldClusterThatMissesItsMarkTakesNoWrite(t *testing.T) {
	if knownbug.Shows(t, "old-cluster-serves") {
		return
	}
	dir := t.TempDir()
	_, old := startCluster(t, local.Config{Nodes: 1})
	next := standBy(t, dir, old.backup(dir).Timestamp, func(shell) {})
	next.warns("mark", "open", "--stop-old-cluster")
	if _, _, code := old.run("put", "lost", "1"); code == 0 {
		t.Error("the old cluster has acknowledged a write that the new one lacks")
	}
}
