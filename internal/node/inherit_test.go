package node_test

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeWhoseComparisonHasStalledIsNotReady(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	c.WaitStatus("the node to be ready", func(*seampb.StatusResponse) bool { return c.Node(0).Ready() == nil })
	if c.Node(0).StallComparison(); c.Node(0).Ready() == nil {
		t.Error("the node is ready")
	}
}
