package admin

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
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
			l.Addresses = append(l.Addresses, serveRestore(t, n, new(seampb.StatusResponse)))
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

type statusNode struct {
	seampb.UnimplementedAdminServer
	status *seampb.StatusResponse
}

func (n statusNode) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return n.status, nil
}

// serveRestore returns the node's address.
func serveRestore(t *testing.T, n restore.RestoreServer, status *seampb.StatusResponse) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	restore.RegisterRestoreServer(server, n)
	seampb.RegisterAdminServer(server, statusNode{status: status})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// A viewingNode sees the place as it was at some time.
type viewingNode struct {
	restore.UnimplementedRestoreServer
	latest int64
}

func (n viewingNode) Describe(_ context.Context, req *restore.Request) (*restore.Description, error) {
	if req.At > n.latest {
		return nil, status.Error(codes.FailedPrecondition, "every node must see the same files")
	}
	return &restore.Description{Manifest: &backup.Manifest{Timestamp: cmp.Or(req.At, n.latest)}, Reached: n.latest}, nil
}

func TestRestoreTakesTheLatestTimeThatAnyNodeSees(t *testing.T) {
	cluster := &seampb.StatusResponse{Cluster: "new"}
	for _, latest := range []int64{10, 20} {
		addr := serveRestore(t, viewingNode{latest: latest}, cluster)
		cluster.Nodes = append(cluster.Nodes, &seampb.NodeStatus{Addr: addr, State: seampb.NodeStatus_LIVE})
	}
	c := New([]string{cluster.Nodes[0].Addr}, nil)
	defer c.Close()
	if l, err := c.FindLoaders(t.Context(), "/place", 0); Code(err) != codes.FailedPrecondition {
		t.Errorf("the latest time is %d, %v", l.Manifest.GetTimestamp(), err)
	}
	if _, err := c.FindLoaders(t.Context(), "/place", 10); err != nil {
		t.Error("a time that both have gives", err)
	}
}

// A surveyingNode has nothing new for a round, and gives a survey its answer.
type surveyingNode struct {
	restore.UnimplementedRestoreServer
	fork int64
	err  error
}

func (n surveyingNode) Describe(_ context.Context, req *restore.Request) (*restore.Description, error) {
	if !req.Survey {
		return &restore.Description{Reached: req.Since}, nil
	}
	return &restore.Description{Reached: req.Since, Fork: n.fork}, n.err
}

func TestStandbyHeedsWhatAnyNodesSurveyFinds(t *testing.T) {
	beside := func(n surveyingNode) *Standby {
		cluster := &seampb.StatusResponse{Cluster: "new"}
		for _, n := range []surveyingNode{{}, n} {
			addr := serveRestore(t, n, cluster)
			cluster.Nodes = append(cluster.Nodes, &seampb.NodeStatus{Addr: addr, State: seampb.NodeStatus_LIVE})
		}
		c := New([]string{cluster.Nodes[0].Addr}, nil)
		t.Cleanup(func() { c.Close() })
		s, err := c.Standby(t.Context(), "/place", nil)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	record := &seampb.Standby{Through: 20}
	if _, err := beside(surveyingNode{err: status.Error(codes.DataLoss, "a manifest is missing")}).Survey(t.Context(), record); Code(err) != codes.DataLoss {
		t.Error("beside a loss, the survey got", err)
	}
	if round, err := beside(surveyingNode{fork: 10}).Next(t.Context(), record, restore.Want{Since: 20}); err != nil || round.Fork != 10 {
		t.Errorf("beside an earlier fork, the round is %+v, %v", round, err)
	}
}
