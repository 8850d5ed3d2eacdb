package node_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A restore leaves its work with a node for as long as that answers pings.
func TestNodeThatReachesNoRangeTakesNoPartInARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	var cluster string
	c.WaitStatus("the cluster has a name", func(s *seampb.StatusResponse) bool { cluster = s.Cluster; return cluster != "" })
	answers := func(want codes.Code) func() bool {
		return func() bool {
			_, err := restore.NewRestoreClient(c.Conn(0)).Ping(t.Context(), &restore.Request{Cluster: cluster})
			return status.Code(err) == want
		}
	}
	eventually(t, "the node takes work", answers(codes.OK))
	c.Kill(1)
	c.Kill(2)
	eventually(t, "it gives up its work", answers(codes.Unavailable))
	c.Restart(1)
	eventually(t, "it takes work again", answers(codes.OK))
}
