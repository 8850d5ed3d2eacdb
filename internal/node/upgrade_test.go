package node_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestClusterVersionRisesOnlyWhenAllCan(t *testing.T) {
	t.Parallel()
	const now, next = version.Newest, version.Newest + 1
	var builds [3]version.Version
	held := true
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if cfg.NewestVersion = builds[i]; i == 2 && held {
			cfg.Settings.NodeMaxVersion = int64(now)
		}
	}})
	check := write(t, c)
	restart := func(i int, build version.Version) {
		c.Stop(i)
		builds[i] = build
		c.Restart(i)
		c.WaitHealthy()
	}
	expect := func(want version.Version) {
		t.Helper()
		time.Sleep(time.Second) // in which it would have risen too far
		c.WaitStatus("the version", func(s *seampb.StatusResponse) bool { return s.Version == want })
	}
	restart(0, next)
	expect(now)
	restart(0, now) // it can still be taken back
	for i := range builds {
		restart(i, next)
	}
	refused := func(why string) {
		t.Helper()
		if _, err := c.Admin(0).Upgrade(t.Context(), &seampb.UpgradeRequest{}); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("an upgrade while a node %s: %v", why, err)
		}
	}
	expect(now)
	refused("cannot run at")
	held = false
	restart(2, next)
	expect(now)
	c.Stop(2)
	c.WaitStatus("the node to be down", func(s *seampb.StatusResponse) bool { return s.UnderReplicated > 0 })
	refused("is down")
	restart(2, next)
	expect(now)
	for _, previous := range []version.Version{now, next} {
		if r, err := c.Admin(0).Upgrade(t.Context(), &seampb.UpgradeRequest{}); err != nil || r.Previous != previous || r.Version != next {
			t.Fatalf("an upgrade from %d: %v, error %v", previous, r, err)
		}
	}
	check()

	older := func(dir string) (*node.Node, error) {
		return node.Start(node.Config{Dir: dir, Listen: "127.0.0.1:0", Join: c.Endpoints()[:2], Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	}
	expect(next)
	c.Stop(2)
	before, _ := os.Stat(filepath.Join(c.Dir(2), "store", "state"))
	_, err := older(c.Dir(2))
	if after, _ := os.Stat(filepath.Join(c.Dir(2), "store", "state")); !errors.Is(err, membership.ErrVersion) || !after.ModTime().Equal(before.ModTime()) {
		t.Errorf("an older build on a newer folder: %v", err)
	}
	joining, err := older(t.TempDir())
	must(t, err)
	defer joining.Close()
	select {
	case err = <-joining.Failed():
	case <-time.After(30 * time.Second):
	}
	if !errors.Is(err, membership.ErrVersion) {
		t.Errorf("an older build that joins: %v", err)
	}
}

// Gossip takes a moment to miss a node.
func TestUpgradeDoesNotBeginJustAfterANodeHasDied(t *testing.T) {
	t.Parallel()
	const now, next = version.Newest, version.Newest + 1
	build := now
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.NewestVersion = build }})
	build = next
	for i := range 3 {
		c.Restart(i)
		c.WaitHealthy()
	}
	eventually(t, "the new builds to be heard of", func() bool {
		status, _ := c.Admin(0).Status(t.Context(), new(seampb.StatusRequest))
		return len(status.GetNodes()) == 3 && !slices.ContainsFunc(status.Nodes, func(n *seampb.NodeStatus) bool { return n.NewestVersion != next })
	})
	c.Kill(2)
	if _, err := c.Admin(0).Upgrade(t.Context(), &seampb.UpgradeRequest{}); err == nil || !strings.Contains(err.Error(), "is down") {
		t.Fatalf("the upgrade ended with %v", err)
	}
	build = now
	c.Restart(0) // whose folder the old build still opens
}
