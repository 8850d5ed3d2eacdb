package admin

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// refusing is a node of store 2, which drains. It refuses each read, or hangs up if it has no reason.
type refusing struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	addr, why string
}

func (n *refusing) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return &seampb.StatusResponse{Nodes: []*seampb.NodeStatus{{Store: 2, Addr: n.addr, Draining: true}}}, nil
}

func (n *refusing) Stream(stream seampb.KV_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil || n.why == "" {
			return err
		}
		answers := new(seampb.ResponseBatch)
		for _, r := range batch.Requests {
			answers.Responses = append(answers.Responses, &seampb.Response{Tag: r.Tag, Error: &seampb.Error{Code: seampb.Error_UNAVAILABLE, Message: n.why}})
		}
		if err := stream.Send(answers); err != nil {
			return err
		}
	}
}

func TestSilenceDoesNotShowThatAStoreHasTheLastCopy(t *testing.T) {
	tiling := inquiry.NewTiling()
	tiling.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{Id: 1, Generation: 1, Members: []*seampb.Member{{Store: 1}, {Store: 2}}}}}})
	for why, want := range map[string]bool{"": false, "it has no leader": false, seampb.WhyUnreadable: true, "range 1: " + seampb.WhyPaused: true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		node, server := &refusing{addr: listener.Addr().String(), why: why}, grpc.NewServer()
		seampb.RegisterAdminServer(server, node)
		seampb.RegisterKVServer(server, node)
		go server.Serve(listener)
		c := New([]string{node.addr}, nil)
		if got := c.HasLastCopy(t.Context(), 1, []keys.Span{{}}, tiling); got != want {
			t.Errorf("after %q, the store has the last copy: %v", why, got)
		} else if c.Readable(t.Context(), 1, []keys.Span{{}}, tiling, new(Readings)) == nil {
			t.Errorf("after %q, the store may go", why)
		}
		c.Close()
		server.Stop()
	}
}
