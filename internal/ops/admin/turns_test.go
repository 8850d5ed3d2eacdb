package admin

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
)

func TestANodeThatHasFailedMissesAllItsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		turns := newTurns(t.Context(), []string{"well", "silent"}, func(string) bool { return back.Load() })
		takeAll := func() map[string]int {
			taken := map[string]int{}
			for addr := turns.take(t.Context(), time.Second); addr != ""; addr = turns.take(t.Context(), time.Second) {
				taken[addr]++
			}
			return taken
		}
		turns.bench("silent", 0)
		if got := takeAll(); got["silent"] != 0 || got["well"] != loadsAtOnce {
			t.Errorf("the turns were %v", got)
		}
		back.Store(true)
		if got := takeAll(); got["silent"] != loadsAtOnce {
			t.Errorf("once it was back, the turns were %v", got)
		}
	})
}

// A loadingNode counts its loads, and fails them unless it has the mount.
type loadingNode struct {
	restore.UnimplementedRestoreServer
	mounted bool
	loads   atomic.Int32
}

func (n *loadingNode) Load(context.Context, *restore.Request) (*restore.Response, error) {
	if n.loads.Add(1); !n.mounted {
		return nil, status.Error(codes.FailedPrecondition, "it has no backup")
	}
	return new(restore.Response), nil
}

func TestWorkThatOneNodesFilesFailGoesToAnother(t *testing.T) {
	loadersOf := func(nodes ...*loadingNode) *Loaders {
		l := &Loaders{client: New(nil, nil)}
		t.Cleanup(func() { l.client.Close() })
		for _, n := range nodes {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			server := grpc.NewServer()
			restore.RegisterRestoreServer(server, n)
			go server.Serve(listener)
			t.Cleanup(server.Stop)
			l.Addresses = append(l.Addresses, listener.Addr().String())
		}
		l.turns = newTurns(t.Context(), l.Addresses, func(string) bool { return false })
		return l
	}
	blind := new(loadingNode)
	l := loadersOf(blind, &loadingNode{mounted: true})
	for range 10 {
		if err := l.Load(t.Context(), keys.Span{}); err != nil {
			t.Fatal(err)
		}
	}
	if n := blind.loads.Load(); n != 1 {
		t.Errorf("the node with no mount was asked %d times", n)
	}
	if err := loadersOf(new(loadingNode), new(loadingNode)).Load(t.Context(), keys.Span{}); Code(err) != codes.FailedPrecondition {
		t.Error("with no mount anywhere, it got", err)
	}
}
