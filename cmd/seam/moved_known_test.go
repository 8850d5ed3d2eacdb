//go:build knownbugs

package main

import (
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestLoneNodeServesFromAnotherDisk(t *testing.T) {
	if knownbug.Shows(t, "lone-node-moved-waits") {
		return
	}
	c, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "k", "v")
	n := c.Node(0)
	must(t, n.Stop(t.Context()))
	copied, err := n.Copy()
	must(t, err)
	must(t, n.Restore(copied))
	must(t, n.ForgetSyncCounter()) // as a reboot does
	must(t, n.Start(t.Context()))
	if out, why, _ := s.run("get", "k", "--timeout", "10s"); out != "v\n" {
		t.Errorf("it answered %q: %s", out, why)
	}
}
