package admin

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// slowExporter takes an hour over a file. If it is paused, it answers nothing else meanwhile.
type slowExporter struct {
	seampb.UnimplementedAdminServer
	salvage.UnimplementedSalvageServer
	paused bool
}

func (n *slowExporter) Status(ctx context.Context, _ *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	if n.paused {
		<-ctx.Done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return nil, status.Error(codes.Unavailable, "the cluster has ended")
}

func (n *slowExporter) Export(stream grpc.ClientStreamingServer[salvage.Piece, salvage.Response]) error {
	select {
	case <-stream.Context().Done():
	case <-time.After(time.Hour):
	}
	return stream.SendAndClose(&salvage.Response{})
}

func TestSalvageWaitsForASlowNodeAndGivesUpOnAPausedOne(t *testing.T) {
	for paused, want := range map[bool]codes.Code{false: codes.OK, true: codes.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			node, server, listener := &slowExporter{paused: paused}, grpc.NewServer(), bufconn.Listen(1<<20)
			seampb.RegisterAdminServer(server, node)
			salvage.RegisterSalvageServer(server, node)
			go server.Serve(listener)
			defer server.Stop()
			c := New([]string{"node"}, nil).Through(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
			defer c.Close()

			s := &Salvage{client: c, reachedAt: map[uint64]string{1: "node"}}
			if _, err := s.send(t.Context(), 1, salvage.SalvageClient.Export, &salvage.Request{}); Code(err) != want {
				t.Errorf("paused is %v: got %v", paused, err)
			}
		})
	}
}
