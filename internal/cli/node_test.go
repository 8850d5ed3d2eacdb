package cli

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
)

// A loneNode is one side of a recovery. It has the only replica of the only range.
type loneNode struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	store   uint64
	addr    string
	lineage []uint64
	// statuses is how many more it gives.
	statuses atomic.Int64
}

func startLoneNode(t *testing.T, store uint64, lineage ...uint64) *loneNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n, server := &loneNode{store: store, addr: listener.Addr().String(), lineage: lineage}, grpc.NewServer()
	seampb.RegisterAdminServer(server, n)
	seampb.RegisterKVServer(server, n)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return n
}

func (n *loneNode) route() *seampb.Route {
	return &seampb.Route{Leader: n.store, Range: &seampb.Descriptor{Id: 1, Generation: 1, Members: []*seampb.Member{{Store: n.store}}}}
}

func (n *loneNode) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	if n.statuses.Add(-1) < 0 {
		return nil, status.Error(codes.Unavailable, "the node is busy")
	}
	return &seampb.StatusResponse{Cluster: "c", Lineage: n.lineage, Nodes: []*seampb.NodeStatus{{Store: n.store, Addr: n.addr}}}, nil
}

func (n *loneNode) Inspect(context.Context, *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	return &seampb.InspectResponse{Store: n.store, Lineage: n.lineage}, nil
}

func (*loneNode) Drain(context.Context, *seampb.DrainRequest) (*seampb.DrainResponse, error) {
	return new(seampb.DrainResponse), nil
}

func (n *loneNode) Routes(context.Context, *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	return &seampb.RoutesResponse{
		Cluster: "c", Process: &seampb.Process{Lineage: n.lineage},
		Routes: []*seampb.Route{n.route()}, Addresses: []*seampb.Address{{Store: n.store, Addr: n.addr}},
	}, nil
}

func (n *loneNode) Stream(stream seampb.KV_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		answer := &seampb.ResponseBatch{Cluster: "c", Process: &seampb.Process{Lineage: n.lineage}}
		for _, r := range batch.Requests {
			answer.Responses = append(answer.Responses, &seampb.Response{Tag: r.Tag, Replica: &seampb.ReplicaInfo{Route: n.route()}})
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

// The nodes that a recovery left behind have never heard of one that joined since, and so need nothing of it.
func TestNodeIsJudgedOnlyByTheSideOnWhichItWasFound(t *testing.T) {
	t.Parallel()
	joined, leftBehind := startLoneNode(t, 1, 7), startLoneNode(t, 2)
	joined.statuses.Store(1)
	leftBehind.statuses.Store(1000)
	var out strings.Builder
	if Main([]string{"node", "drain", joined.addr, "--insecure", "--endpoints", joined.addr + "," + leftBehind.addr}, &out, &out) == 0 {
		t.Errorf("it has the only replica, and the command said %q", out.String())
	}
}
