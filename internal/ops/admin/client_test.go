package admin

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// reusedAddress answers for whichever cluster it was last given.
type reusedAddress struct {
	seampb.UnimplementedAdminServer
	cluster atomic.Value
}

func (a *reusedAddress) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return &seampb.StatusResponse{Cluster: a.cluster.Load().(string)}, nil
}

// serve returns the node's address.
func serve(t *testing.T, node seampb.AdminServer) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	seampb.RegisterAdminServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestEndpointOfAnotherClusterCountsAsSilent(t *testing.T) {
	node := new(reusedAddress)
	c := New([]string{serve(t, node)}, nil)
	defer c.Close()
	for _, step := range []struct {
		cluster string
		want    codes.Code
	}{{"ours", codes.OK}, {"theirs", codes.Unavailable}, {"ours", codes.OK}} {
		node.cluster.Store(step.cluster)
		if _, err := c.Status(t.Context()); Code(err) != step.want {
			t.Errorf("from cluster %q: got %v, want %v", step.cluster, err, step.want)
		}
	}
}

// overtaken is a node that another recovery has taken to a later lineage.
type overtaken struct {
	seampb.UnimplementedAdminServer
	asked atomic.Int64
}

func (n *overtaken) Remove(context.Context, *seampb.RemoveRequest) (*seampb.RemoveResponse, error) {
	if n.asked.Add(1) > 1 {
		return nil, status.Error(codes.Internal, "asked again")
	}
	return nil, status.Error(codes.Aborted, "the node has been through other recoveries than the command knows of")
}

// No number of tries could help, and the command has no timeout.
func TestRecoveryThatAnotherHasOvertakenEnds(t *testing.T) {
	addr := serve(t, new(overtaken))
	c := New([]string{addr}, nil)
	defer c.Close()
	c.side = &side{cluster: "c"}
	err := c.fence(t.Context(), &seampb.StatusResponse{Nodes: []*seampb.NodeStatus{{Store: 1, Addr: addr}}}, []uint64{2})
	if !errors.Is(err, inquiry.ErrPlanChanged) {
		t.Errorf("got %v", err)
	}
}
