package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestStoreFromAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := testcluster.Start(t, testcluster.Config{Nodes: 1}), testcluster.Start(t, testcluster.Config{Nodes: 1})
	ours.Stop(0)
	theirs.Stop(0)
	path := filepath.Join(ours.Dir(0), "store")
	must(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(theirs.Dir(0), "store"), path)))
	n, err := node.Start(node.Config{Dir: ours.Dir(0), Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	if err == nil {
		n.Close()
	}
	if !errors.Is(err, store.ErrForeign) {
		t.Errorf("got %v", err)
	}
}

// growPastABackup returns a copy of a lone node's folder in which k is "old". The cluster
// then has three nodes, and k is "new".
func growPastABackup(t *testing.T, c *testcluster.Cluster) string {
	put := func(value string) {
		_, err := connect(t, c.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte(value))
		must(t, err)
	}
	put("old")
	c.Kill(0)
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	c.Restart(0)
	c.Add()
	c.Add()
	c.WaitHealthy()
	put("new")
	return backup
}

// restoredFounder grows a cluster from one node to three, stops them all, and starts the
// first on a copy from when it was alone, with the given --join list.
func restoredFounder(t *testing.T, join func(c *testcluster.Cluster) []string) *testcluster.Cluster {
	var seeds atomic.Pointer[[]string]
	seeds.Store(new([]string))
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.Join = *seeds.Load()
		}
	}})
	backup := growPastABackup(t, c)
	seeds.Store(new(join(c)))
	c.Kill(1)
	c.Kill(2)
	c.Wipe(0)
	must(t, os.CopyFS(c.Dir(0), os.DirFS(backup)))
	c.Restart(0)
	return c
}

func TestFounderThatWasToldOfOneOtherNodeDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	c := restoredFounder(t, func(c *testcluster.Cluster) []string { return c.Endpoints()[1:2] })
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	if got, err := connect(t, c.Endpoints()[:1], nil).Get(ctx, []byte("k")); err == nil {
		t.Errorf("it answered %q", got.Value)
	}
}

func TestHistoryOfAFounderThatServedAloneReplacesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.found(1)[0]
	founder.kill()
	image := founder.image()
	s.start(founder)
	all := s.outgrow(founder, s.add(2, founder))
	s.startOn([]string{image}, founder)
	alone, copied := s.client(founder), founder.node.StoreID()
	for _, key := range "zyxwvutsrqponm" { // its generations overtake the cluster's
		must(t, alone.Split(t.Context(), []byte{byte(key)}))
	}
	s.start(all[1:]...)
	eventually(t, "the copy to be set aside", func() bool { return founder.node.StoreID() != copied })
	s.awaitWhole(all...)
	for _, m := range all {
		s.expect("new", m)
	}
}

func TestCopyIsRefusedThoughItsOriginalHasMoved(t *testing.T) {
	t.Parallel()
	var moved bool
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) {
		if moved {
			cfg.Listen = "127.0.0.1:0"
		}
	}})
	original, backup := c.Node(0).StoreID(), t.TempDir()
	c.Kill(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	moved = true
	c.Restart(0)
	for i := range 3 {
		eventually(t, "the move to be known", func() bool {
			s, err := c.Admin(i).Status(t.Context(), &seampb.StatusRequest{})
			return err == nil && admin.Addr(s, c.Node(0).StoreID()) == c.Node(0).Addr()
		})
	}
	// A start waits only half a second for an answer. If it has, the refusal may come later, and another copy is tried.
	eventually(t, "a start to be refused", func() bool {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(backup)))
		began := time.Now()
		n, err := node.Start(node.Config{Dir: dir, Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)})
		refused := err != nil
		if !refused {
			defer n.Close()
			if took := time.Since(began); took < 500*time.Millisecond {
				t.Errorf("it started after %v", took)
			}
			eventually(t, "the copy to give up", func() bool { return len(n.Failed()) > 0 })
			err = <-n.Failed()
		}
		if !strings.Contains(err.Error(), "is a copy") {
			t.Errorf("got %v", err)
		}
		return refused
	})
	if c.Node(0).StoreID() != original {
		t.Error("the original was set aside")
	}
}

func TestCopiesOfAFolderThatNeverJoinedAreDifferentStores(t *testing.T) {
	t.Parallel()
	image := testcluster.Start(t, testcluster.Config{Nodes: 1, NoInit: true})
	image.Kill(0)
	c := testcluster.Start(t, testcluster.Config{NoInit: true, Prepare: func(_ int, cfg *node.Config) {
		must(t, os.CopyFS(cfg.Dir, os.DirFS(image.Dir(0))))
	}})
	if a, b := c.Node(0).StoreID(), c.Node(1).StoreID(); a == b {
		t.Fatalf("both are store %d", a)
	}
	_, err := c.Admin(2).Init(t.Context(), &seampb.InitRequest{})
	must(t, err)
	c.WaitHealthy()
}

func TestCommandsTellAWipedStoreFromItsSuccessor(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	old := &seampb.NodeStatus{Store: c.Node(2).StoreID(), Addr: c.Node(2).Addr()}
	c.Wipe(2)
	c.Restart(2)
	c.WaitStatus("the old store to be left out", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Departed, func(n *seampb.NodeStatus) bool { return n.Store == old.Store })
	})
	c.WaitHealthy()
	operator := admin.New(c.Endpoints()[:1], nil)
	defer operator.Close()
	if err := operator.MayStop(t.Context(), old); err == nil {
		t.Error("the old store's address may be stopped")
	}
}

func TestDamagedCopyAtItsOldAddressSparesTheOriginal(t *testing.T) {
	t.Parallel()
	var moved bool
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) {
		if moved {
			cfg.Listen = "127.0.0.1:0"
		}
	}})
	original, oldAddr, backup := c.Node(0).StoreID(), c.Node(0).Addr(), t.TempDir()
	c.Stop(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	scribble(t, filepath.Join(backup, "store"))
	moved = true
	c.Restart(0)
	c.WaitHealthy()
	cfg := node.Config{Dir: backup, Listen: oldAddr, Insecure: true, Logger: slog.New(slog.DiscardHandler)}
	n, err := node.Start(cfg)
	must(t, err)
	defer n.Close()
	expectRefusedAsACopy(t, n)
	setAsideUnasked(t, n)
	n, err = node.Start(cfg)
	must(t, err)
	defer n.Close()
	c.WaitStatus("the copy to join as a new store", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(x *seampb.NodeStatus) bool { return x.Store == n.StoreID() })
	})
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if c.Node(0).StoreID() != original {
			t.Fatal("the original was set aside")
		}
	}
}

func TestCommandsHearOnlyOneCluster(t *testing.T) {
	t.Parallel()
	c, other := testcluster.Start(t, testcluster.Config{}), testcluster.Start(t, testcluster.Config{Nodes: 1})
	operator := admin.New([]string{c.Node(0).Addr(), other.Node(0).Addr(), c.Node(2).Addr()}, nil)
	defer operator.Close()
	status, err := operator.Status(t.Context())
	must(t, err)
	if status.Store == other.Node(0).StoreID() {
		t.Skip("the first endpoint was slow")
	}
	leaving, err := admin.Find(status, c.Node(1).Addr())
	must(t, err)
	_, err = c.Admin(1).Remove(t.Context(), &seampb.RemoveRequest{Store: leaving.Store})
	must(t, err)
	c.Kill(0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_ = operator.Retire(ctx, leaving, func(uint32) {})
	status, err = c.Admin(1).Status(t.Context(), &seampb.StatusRequest{})
	must(t, err)
	if now, _ := admin.Find(status, leaving.Addr); now.State == seampb.NodeStatus_GONE {
		t.Error("a node that its ranges need was retired on another cluster's word")
	}
}

func TestForcedRemovalThatWaitsAsksAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	operator := admin.New(c.Endpoints()[:1], nil)
	defer operator.Close()
	status, err := operator.Status(t.Context())
	must(t, err)
	first, _ := admin.Find(status, c.Node(1).Addr())
	second, _ := admin.Find(status, c.Node(2).Addr())
	for i := range 3 { // until then, the range may need both of its first two voters
		eventually(t, "the last change of members to end", func() bool {
			answer, err := c.Admin(i).Inspect(t.Context(), &seampb.InspectRequest{})
			return err == nil && len(answer.Replicas) == 1 && len(answer.Replicas[0].Route.Range.Voters()) == 3 && !answer.Replicas[0].Route.Range.Joint()
		})
	}

	// The first waits for gossip to miss its node. That returns, and the only witness forgets.
	c.Kill(1)
	waiting := make(chan error, 1)
	go func() { waiting <- operator.DeclareGone(t.Context(), first) }()
	eventually(t, "the first to be announced", func() bool {
		if len(waiting) > 0 {
			if err := <-waiting; err != nil {
				t.Fatalf("the first was refused: %v", err)
			}
			waiting <- nil
		}
		answer, err := c.Admin(0).Inspect(t.Context(), &seampb.InspectRequest{Brief: true})
		return err == nil && slices.Contains(answer.WrittenOff, first.Store)
	})
	time.Sleep(50 * time.Millisecond)
	c.Restart(0)
	c.Restart(1)
	c.Kill(2)
	err = operator.DeclareGone(t.Context(), second)
	c.Kill(1)
	if other := <-waiting; err == nil && other == nil {
		t.Error("two of three stores were declared gone")
	}
	// A command may fail after its first mark.
	status, err = operator.Status(t.Context())
	must(t, err)
	first, _ = admin.Find(status, strconv.FormatUint(first.Store, 10))
	second, _ = admin.Find(status, strconv.FormatUint(second.Store, 10))
	if first.State == seampb.NodeStatus_GONE && second.State == seampb.NodeStatus_GONE {
		t.Error("two of three stores are gone")
	}
}
