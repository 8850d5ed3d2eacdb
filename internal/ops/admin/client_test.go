package admin

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
)

// reusedAddress answers for whichever cluster it was last given.
type reusedAddress struct {
	seampb.UnimplementedAdminServer
	cluster atomic.Value
}

func (a *reusedAddress) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return &seampb.StatusResponse{Cluster: a.cluster.Load().(string)}, nil
}

func TestEndpointOfAnotherClusterCountsAsSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node, server := new(reusedAddress), grpc.NewServer()
	seampb.RegisterAdminServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	c := New([]string{listener.Addr().String()}, nil)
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
