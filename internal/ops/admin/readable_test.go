package admin

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

// refusing is a node of store 2, which drains. It refuses each read, or hangs up if it has no reason.
type refusing struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	addr, why string
	// If takes is set, it answers after that long instead.
	takes time.Duration
}

func (n *refusing) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return &seampb.StatusResponse{Nodes: []*seampb.NodeStatus{{Store: 2, Addr: n.addr, Draining: true}}}, nil
}

func (n *refusing) Stream(stream seampb.KV_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil || n.why == "" && n.takes == 0 {
			return err
		}
		answers := new(seampb.ResponseBatch)
		for _, r := range batch.Requests {
			answer := &seampb.Response{Tag: r.Tag}
			if time.Sleep(n.takes); n.takes == 0 {
				answer.Error = &seampb.Error{Code: seampb.Error_UNAVAILABLE, Message: n.why}
			}
			answers.Responses = append(answers.Responses, answer)
		}
		if err := stream.Send(answers); err != nil {
			return err
		}
	}
}

// serve returns a client of the node, and one range that it shares with store 1.
func (n *refusing) serve(t *testing.T) (*Client, *inquiry.Tiling) {
	tiling := inquiry.NewTiling()
	tiling.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{Id: 1, Generation: 1, Members: []*seampb.Member{{Store: 1}, {Store: 2}}}}}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n.addr = listener.Addr().String()
	server := grpc.NewServer()
	seampb.RegisterAdminServer(server, n)
	seampb.RegisterKVServer(server, n)
	go server.Serve(listener)
	c := New([]string{n.addr}, nil)
	t.Cleanup(func() { c.Close(); server.Stop() })
	return c, tiling
}

func TestSilenceDoesNotShowThatAStoreHasTheLastCopy(t *testing.T) {
	for why, want := range map[string]bool{"": false, "it has no leader": false, seampb.WhyUnreadable: true, "range 1: " + seampb.WhyPaused: true} {
		c, tiling := (&refusing{why: why}).serve(t)
		if got := c.HasLastCopy(t.Context(), 1, []keys.Span{{}}, tiling); got != want {
			t.Errorf("after %q, the store has the last copy: %v", why, got)
		} else if c.Readable(t.Context(), 1, []keys.Span{{}}, tiling, new(Readings)) == nil {
			t.Errorf("after %q, the store may go", why)
		}
	}
}

func TestRangeThatIsSlowToReadDoesNotHoldAStoreForEver(t *testing.T) {
	c, tiling := (&refusing{takes: 100 * time.Millisecond}).serve(t)
	var past Readings
	past.within.Store(int64(10 * time.Millisecond))
	var err error
	for range 15 {
		if err = c.Readable(t.Context(), 1, []keys.Span{{}}, tiling, &past); err == nil {
			return
		}
	}
	t.Error(err)
}
