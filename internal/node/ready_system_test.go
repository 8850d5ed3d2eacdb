//go:build system

package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// All nodes are killed, and only those come back that have nothing of one range. So none that runs has heard of it.
func TestNodesThatServeAreReadyThoughARangeIsUnheardOf(t *testing.T) {
	const nodes = 6
	c := testcluster.Start(t, testcluster.Config{Nodes: nodes})
	splitter := connect(t, c.Endpoints(), nil)
	for i := range 24 {
		must(t, splitter.Split(t.Context(), fmt.Append(nil, "k", i)))
	}
	var stores []uint64
	for i := range nodes {
		status, err := c.Admin(i).Status(t.Context(), &seampb.StatusRequest{})
		must(t, err)
		stores = append(stores, status.Store)
	}
	c.WaitStatus("every node to have its share", func(status *seampb.StatusResponse) bool {
		return status.UnderReplicated == 0 && !slices.ContainsFunc(status.Nodes, func(n *seampb.NodeStatus) bool { return n.Replicas < 11 })
	})
	routes, err := seampb.NewKVClient(c.Conn(0)).Routes(t.Context(), &seampb.RoutesRequest{Limit: 1})
	must(t, err)
	for i := range nodes {
		c.Kill(i)
	}
	var back []int
	for i, store := range stores {
		if routes.Routes[0].Range.OnStore(store) == nil {
			c.Restart(i)
			back = append(back, i)
		}
	}
	for _, i := range back {
		eventually(t, "the node to be ready", func() bool { return isReady(c.Node(i)) })
	}
}
