package node_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cli"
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

func TestRemovalOfOneOfFiveReplicasSaysThatTheyHaveNowhereToGo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(5)
	last, operator := all[4], s.operator(all[0])
	if cli.Main([]string{"config", "set", "replicas=5", "--insecure", "--endpoints", all[0].addr}, io.Discard, io.Discard) != 0 {
		t.Fatal("five replicas were refused")
	}
	eventually(t, "a replica on each node", func() bool {
		nodes := all[0].status().GetNodes()
		for _, n := range nodes {
			if n.Replicas == 0 {
				return false
			}
		}
		return len(nodes) == len(all)
	})
	s.awaitWhole(all...)
	leaving, err := admin.Find(all[0].status(), last.addr)
	must(t, err)
	last.kill()
	eventually(t, "the removal to begin", func() bool { return operator.Leave(t.Context(), leaving) == nil })
	s.start(last)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := operator.Retire(ctx, leaving, func(uint32) {}); err == nil || !strings.Contains(err.Error(), "add a node") {
		t.Errorf("the removal ended with %v", err)
	}
}
