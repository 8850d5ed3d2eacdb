package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestRemovalOfANodeThatIsBackSaysThatItsReplicasHaveNowhereToGo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	operator := admin.New([]string{c.Node(0).Addr()}, nil)
	defer operator.Close()
	status, err := operator.Status(t.Context())
	must(t, err)
	leaving, err := admin.Find(status, c.Node(2).Addr())
	must(t, err)
	c.Kill(2)
	eventually(t, "the removal to begin", func() bool { return operator.Leave(t.Context(), leaving) == nil })
	c.Restart(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := operator.Retire(ctx, leaving, func(uint32) {}); err == nil || !strings.Contains(err.Error(), "add a node") {
		t.Errorf("the removal ended with %v", err)
	}
}
