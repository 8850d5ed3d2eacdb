package node_test

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestStatusNamesAFounderWhoseJoinLeavesOutTheLaterNodes(t *testing.T) {
	t.Parallel()
	var join []string
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.Join = join
		}
	}})
	c.Add()
	c.Add()
	for named, incomplete := range []bool{true, true, false} {
		if named > 0 {
			join = c.Endpoints()[:named+1]
			c.Stop(0)
			c.Restart(0)
		}
		c.WaitHealthy()
		c.WaitStatus("only the founder to be named, and only until it names two others", func(s *seampb.StatusResponse) bool {
			return !slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool {
				return n.Kernel != s.Nodes[0].Kernel || n.JoinIncomplete != (incomplete && n.Store == c.Node(0).StoreID())
			})
		})
	}
}
