package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/node/membership"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/inquiry"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A node that has lost its list of peers has no evidence against anybody.
func TestStrayRecoveryThatPassesItsVettingCostsOnlyTime(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	copied := b.recoverCopy()
	for i := range 3 {
		b.Kill(i)
	}
	for i := 1; i < 3; i++ {
		must(t, os.Remove(filepath.Join(b.Dir(i), "PEERS")))
		cfg := node.Config{Dir: b.Dir(i), Listen: "127.0.0.1:0", Join: []string{copied.Addr()}, Insecure: true, Logger: slog.New(slog.DiscardHandler)}
		n, err := node.Start(cfg)
		must(t, err)
		select {
		case err = <-n.Failed():
		case <-time.After(30 * time.Second):
		}
		n.Close()
		if !errors.Is(err, membership.ErrLeftBehind) {
			t.Fatalf("original %d ended with %v", i, err)
		}
		cfg.Join = nil
		if n, err = node.Start(cfg); err == nil {
			n.Close()
		}
		if !errors.Is(err, membership.ErrLeftBehind) {
			t.Fatalf("original %d started again, with %v", i, err)
		}
		must(t, os.Remove(filepath.Join(b.Dir(i), "FENCED")))
	}
	copied.Close()
	for i := range 3 {
		b.Restart(i)
	}
	b.WaitHealthy()
	b.expectOriginals()
}

func TestRecoveredStoreInItsOriginalsFolderIsNotLoaded(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	b.recoverCopy().Close()
	b.Kill(0)
	store := filepath.Join(b.Dir(0), "store")
	must(t, errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(filepath.Join(b.backups[0], "store")))))
	if b.Restart(0); b.Node(0).StoreID() == b.stores[0] {
		t.Fatal("it runs the recovered store")
	}
	b.WaitHealthy()
	if got, err := connect(t, b.Endpoints(), nil).Get(t.Context(), []byte("k")); err != nil || string(got.Value) != "new" {
		t.Fatalf("got %q, %v", got.Value, err)
	}
}

func TestInterruptedRecoveryLeavesOneLineage(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	check, lineage := write(t, c), []uint64{7}
	step := func(i int, step seampb.RecoverRequest_Step) error {
		_, err := c.Admin(i).Recover(t.Context(), &seampb.RecoverRequest{Store: c.Node(i).StoreID(), Step: step, Lineage: lineage})
		return err
	}
	if step(0, seampb.RecoverRequest_FOLLOW) == nil || step(0, seampb.RecoverRequest_REBUILD) == nil {
		t.Fatal("a store took part uninvited")
	}
	for i := range 3 {
		must(t, step(i, seampb.RecoverRequest_INVITE))
	}
	c.Kill(2)
	eventually(t, "the first store to move", func() bool { return step(0, seampb.RecoverRequest_FOLLOW) == nil })
	c.Restart(2)
	for i := range 3 {
		eventually(t, "the others to follow", func() bool {
			status, _ := c.Admin(i).Status(t.Context(), &seampb.StatusRequest{})
			return slices.Equal(status.GetLineage(), lineage)
		})
	}
	c.WaitHealthy()
	check()
}

func TestClientNeverGoesBackToNodesThatWereLeftBehind(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	before := connect(t, c.Endpoints(), nil)
	_, err := before.Put(t.Context(), []byte("k"), []byte("old"))
	must(t, err)
	lost := []uint64{c.Node(0).StoreID(), c.Node(1).StoreID()}
	c.Kill(0)
	c.Kill(1)
	operator := admin.New(c.Endpoints()[2:], nil)
	defer operator.Close()
	must(t, operator.Recover(t.Context(), lost, nil))
	_, err = before.Put(t.Context(), []byte("k"), []byte("new"))
	must(t, err)

	// The lost nodes are a majority, and nobody tells them.
	c.Kill(2)
	c.Restart(0)
	c.Restart(1)
	_, err = connect(t, c.Endpoints()[:2], nil).Put(t.Context(), []byte("k"), []byte("left behind"))
	must(t, err)
	for _, option := range []client.ReadOption{{}, client.Recent()} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if got, err := before.Get(ctx, []byte("k"), option); err == nil {
			t.Fatalf("got %q", got.Value)
		}
	}
}

// The survivors keep the copy out, but the command reaches both, and would join them in one lineage.
func TestRecoveryDoesNotJoinAStrayCopyToRealSurvivors(t *testing.T) {
	t.Parallel()
	var moving bool
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) {
		if moving {
			cfg.Listen = "127.0.0.1:0"
		}
	}})
	put := func(value string) {
		_, err := connect(t, c.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte(value))
		must(t, err)
	}
	put("old")
	spare := c.Add()
	c.WaitHealthy()
	time.Sleep(time.Second) // for its address to be saved
	b, lost := &backedUp{t: t}, []uint64{c.Node(1).StoreID(), c.Node(2).StoreID()}
	backup := t.TempDir()
	c.Stop(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	moving = true
	c.Restart(0)
	moving = false
	reboot(t, c, 0) // which its peers remember through a restart, and tell the copy by
	c.WaitHealthy()
	put("new")
	time.Sleep(time.Second)
	for i := range 4 {
		c.Kill(i)
	}
	copied := b.startNew(backup)
	b.startNew(t.TempDir(), copied.Addr()) // a copy that has company stops looking for its original
	time.Sleep(2 * time.Second)
	c.Restart(0)
	c.Restart(spare)
	time.Sleep(2 * time.Second)

	operator := admin.New([]string{copied.Addr()}, nil)
	defer operator.Close()
	if err := operator.Recover(t.Context(), lost, nil); !errors.Is(err, admin.ErrSurvivorsDisagree) {
		t.Errorf("the recovery ended with %v", err)
	}
	c.Restart(1)
	c.Restart(2)
	if got, err := connect(t, c.Endpoints()[spare:], nil).Get(t.Context(), []byte("k")); err != nil || string(got.Value) != "new" {
		t.Errorf("got %q, %v", got.Value, err)
	}
	if _, err := os.Stat(filepath.Join(c.Dir(0), "FENCED")); err == nil {
		t.Error("the original was left behind")
	}
}

// fourAfterARecovery returns four nodes whose lineage has one recovery.
func fourAfterARecovery(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Config{Nodes: 4})
	for _, step := range []seampb.RecoverRequest_Step{seampb.RecoverRequest_INVITE, seampb.RecoverRequest_FOLLOW} {
		for i := range 4 {
			req := &seampb.RecoverRequest{Store: c.Node(i).StoreID(), Step: step, Lineage: []uint64{7}}
			eventually(t, "the store to take the step", func() bool {
				_, err := c.Admin(i).Recover(t.Context(), req)
				return err == nil
			})
		}
	}
	c.WaitHealthy()
	return c
}

func TestNodeMayLeaveAfterARecovery(t *testing.T) {
	t.Parallel()
	c := fourAfterARecovery(t)
	operator := admin.New(c.Endpoints(), nil)
	defer operator.Close()
	leaving := &seampb.NodeStatus{Store: c.Node(3).StoreID(), Addr: c.Node(3).Addr()}
	eventually(t, "the node to be let go", func() bool { return operator.Leave(t.Context(), leaving) == nil })
}

func TestRemovalsSeeEachOtherAfterARecovery(t *testing.T) {
	t.Parallel()
	c := fourAfterARecovery(t)
	outcomes := make(chan error)
	for i := range 2 {
		operator := admin.New(c.Endpoints(), nil)
		defer operator.Close()
		leaving := &seampb.NodeStatus{Store: c.Node(i).StoreID(), Addr: c.Node(i).Addr()}
		go func() { outcomes <- operator.Leave(t.Context(), leaving) }()
	}
	if errors.Join(<-outcomes, <-outcomes) == nil {
		t.Error("two of four nodes are leaving")
	}
}

// The copy is of a node that has been off ever since, so it passes its vetting.
func TestSpareNodeLeadsNoClientToAStrayRecovery(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	put := func(value string) {
		_, err := connect(t, c.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte(value))
		must(t, err)
	}
	put("old")
	b, lost := &backedUp{t: t}, []uint64{c.Node(1).StoreID(), c.Node(2).StoreID()}
	backup := t.TempDir()
	c.Kill(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	put("new")
	spare := c.Add()
	c.WaitStatus("the spare to join", func(s *seampb.StatusResponse) bool { return len(s.Nodes) == 4 })
	time.Sleep(time.Second) // for it to save its peers
	for i := 1; i <= spare; i++ {
		c.Kill(i)
	}
	copied := b.startNew(backup, c.Endpoints()...)
	operator := admin.New([]string{copied.Addr()}, nil)
	defer operator.Close()
	must(t, operator.Recover(t.Context(), lost, nil))

	c.Restart(spare)
	select {
	case <-c.Node(spare).Failed():
	case <-time.After(10 * time.Second):
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if got, err := connect(t, c.Endpoints(), nil).Get(ctx, []byte("k")); err == nil {
		t.Fatalf("got %q", got.Value)
	}
}

// The plan says that nothing is rebuilt. A second node is lost while the operator reads it.
func TestRecoveryRebuildsOnlyWhatItShowed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	lost := []uint64{c.Node(0).StoreID(), c.Node(1).StoreID()}
	operator := admin.New(c.Endpoints()[2:], nil)
	defer operator.Close()
	c.Kill(0)
	var shown *inquiry.Recovery
	eventually(t, "a plan that rebuilds nothing", func() bool {
		var err error
		shown, _, err = operator.PlanRecovery(t.Context(), lost[:1])
		return err == nil && len(shown.Losses) == 0
	})
	c.Kill(1)
	if err := operator.Recover(t.Context(), lost, shown); !errors.Is(err, inquiry.ErrPlanChanged) {
		t.Errorf("the recovery ended with %v", err)
	}
	c.Restart(0)
	c.Restart(1)
	c.WaitHealthy()
}

// A stray copy is the endpoint, and the real node does not hear it. Its store has no replica, so no range names it.
func TestRecoveryFindsAStrayCopyOfAStoreWithNoReplica(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	spare := c.Add()
	c.WaitHealthy()
	lost := []uint64{c.Node(1).StoreID(), c.Node(2).StoreID()}
	c.Kill(1)
	c.Kill(2)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	conn, err := grpc.NewClient(c.Node(spare).Addr(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	stray, server := strayCopy{original: conn, store: c.Node(spare).StoreID(), addr: listener.Addr().String()}, grpc.NewServer()
	seampb.RegisterAdminServer(server, stray)
	seampb.RegisterKVServer(server, stray)
	go server.Serve(listener)
	defer server.Stop()

	operator := admin.New([]string{stray.addr}, nil)
	defer operator.Close()
	if err := operator.Recover(t.Context(), lost, nil); !errors.Is(err, admin.ErrSurvivorsDisagree) {
		t.Errorf("the recovery ended with %v", err)
	}
}

// strayCopy answers a command's questions as its original does, but for its own address.
type strayCopy struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	original *grpc.ClientConn
	store    uint64
	addr     string
}

func (s strayCopy) Status(ctx context.Context, req *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	resp, err := seampb.NewAdminClient(s.original).Status(ctx, req)
	for _, n := range resp.GetNodes() {
		if n.Store == s.store {
			n.Addr = s.addr
		}
	}
	return resp, err
}

func (s strayCopy) Inspect(ctx context.Context, req *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	return seampb.NewAdminClient(s.original).Inspect(ctx, req)
}

func (s strayCopy) Routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	resp, err := seampb.NewKVClient(s.original).Routes(ctx, req)
	for _, a := range resp.GetAddresses() {
		if a.Store == s.store {
			a.Addr = s.addr
		}
	}
	return resp, err
}
