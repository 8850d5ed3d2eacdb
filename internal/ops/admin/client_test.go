package admin

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership/inquiry"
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
	if kv, ok := node.(seampb.KVServer); ok {
		seampb.RegisterKVServer(server, kv)
	}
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

// recording is a node that takes any write-off, while the only range is where the test has put it.
type recording struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	store  uint64
	status *seampb.StatusResponse
	route  *seampb.Route
}

func (n *recording) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return n.status, nil
}

func (n *recording) Routes(context.Context, *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	return &seampb.RoutesResponse{Cluster: n.status.Cluster, Routes: []*seampb.Route{n.route}}, nil
}

func (n *recording) Inspect(context.Context, *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	answer := &seampb.InspectResponse{Store: n.store}
	if n.route.Range.OnStore(n.store) != nil {
		answer.Replicas = []*seampb.ReplicaInfo{{Route: n.route}}
	}
	return answer, nil
}

func (n *recording) Remove(context.Context, *seampb.RemoveRequest) (*seampb.RemoveResponse, error) {
	return new(seampb.RemoveResponse), nil
}

// Stores 1 and 2 had the range, with 3, when they agreed to its removal. Stores 4 and 5 did not answer then.
func TestWriteOffCountsTheVotersThatARangeHasAfterIt(t *testing.T) {
	t.Parallel()
	on := func(generation uint64, stores ...uint64) *seampb.Route {
		d := &seampb.Descriptor{Id: 1, Generation: generation}
		for _, store := range stores {
			d.Members = append(d.Members, &seampb.Member{Store: store, Replica: store})
		}
		return &seampb.Route{Range: d}
	}
	before := on(1, 1, 2, 3)
	for after, enough := range map[*seampb.Route]bool{before: true, on(9, 3, 4, 5): false} {
		status := &seampb.StatusResponse{Cluster: "c", Store: 1, Nodes: []*seampb.NodeStatus{{Store: 3}}}
		for _, store := range []uint64{1, 2, 4, 5} {
			status.Nodes = append(status.Nodes, &seampb.NodeStatus{Store: store, Addr: serve(t, &recording{store: store, status: status, route: after})})
		}
		holds := &seampb.InspectResponse{Replicas: []*seampb.ReplicaInfo{{Route: before}}}
		canvass := &inquiry.Canvass{Nodes: status.Nodes, Answers: map[uint64]*seampb.InspectResponse{1: holds, 2: holds}}
		c := New([]string{Addr(status, 1)}, nil)
		defer c.Close()
		if err := c.writeOff(t.Context(), 3, status, canvass); (err == nil) != enough {
			t.Errorf("with the range on %v, the write-off ends with %v", after.Range.Voters(), err)
		}
	}
}
