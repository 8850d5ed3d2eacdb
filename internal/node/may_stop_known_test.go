//go:build knownbugs

package node_test

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRelayOfACutLinkMayNotStop(t *testing.T) {
	if knownbug.Shows(t, "may-stop-the-relay") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	s.awaitAcquainted(all)
	s.cutLink(all[0], all[1])
	eventually(t, "the third node to relay", func() bool { return all[0].node.HasDetour(all[1].addr) && all[1].node.HasDetour(all[0].addr) })
	s.put("new", all...)
	if out, ok := all[2].seam("node", "may-stop", "--wait", "5s"); ok {
		t.Errorf("of the only way between the other two, it says: %s", out)
	}
}

// This is the hook of deploy/containers/kubernetes.yaml, in two pods that are deleted together.
func TestOnlyOneOfTwoNodesThatAskTogetherMayStop(t *testing.T) {
	if knownbug.Shows(t, "two-may-stop-at-once") {
		return
	}
	all := newSite(t).found(3)
	if out, ok := all[0].seam("node", "may-stop", "--wait", "30s"); !ok {
		t.Fatal(out)
	}
	if out, ok := all[1].seam("node", "may-stop"); ok {
		t.Errorf("while the first is about to stop, it says: %s", out)
	}
}
