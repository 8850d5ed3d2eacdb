package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/transport/proxytest"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/synccounter"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// backedUp is a cluster that has moved since its folders were copied, and whose key k has gone
// from "old" to "new". So a copy can reach it only through the doors, which are shut at first.
type backedUp struct {
	*testcluster.Cluster
	t                 *testing.T
	stores            []uint64
	backups, oldAddrs []string
	doors             []*proxytest.Proxy
}

// startBackedUp applies the changes, if any, to each node that starts after the backup.
func startBackedUp(t *testing.T, changes ...func(*node.Config)) *backedUp {
	var moving bool
	b := &backedUp{t: t}
	b.Cluster = testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) {
		if moving {
			cfg.Listen = "127.0.0.1:0"
			cfg.Join = slices.DeleteFunc(cfg.Join, func(addr string) bool { return slices.Contains(b.oldAddrs, addr) })
			for _, change := range changes {
				change(cfg)
			}
		}
	}})
	put := func(value string) {
		_, err := connect(t, b.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte(value))
		must(t, err)
	}
	put("old")
	b.oldAddrs = b.Endpoints()
	for i := range 3 {
		b.stores, b.backups = append(b.stores, b.Node(i).StoreID()), append(b.backups, t.TempDir())
		b.Stop(i)
		must(t, os.CopyFS(b.backups[i], os.DirFS(b.Dir(i))))
	}
	moving = true
	for i := range 3 {
		b.Restart(i)
		b.doors = append(b.doors, proxytest.Start(t, b.Node(i).Addr()))
		b.doors[i].Cut()
	}
	moving = false
	b.WaitHealthy()
	put("new")
	return b
}

func (b *backedUp) startCopy(i int, listen string) *node.Node {
	cfg := node.Config{Dir: b.backups[i], Listen: listen, Insecure: true, Logger: slog.New(slog.DiscardHandler)}
	for _, door := range b.doors {
		cfg.Join = append(cfg.Join, door.Addr())
	}
	n, err := node.Start(cfg)
	must(b.t, err)
	b.t.Cleanup(func() { n.Close() })
	return n
}

func (b *backedUp) openDoors() {
	for _, door := range b.doors {
		door.Heal()
	}
}

// expectOriginals watches for long enough that a few greetings pass.
func (b *backedUp) expectOriginals() {
	b.t.Helper()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for i, store := range b.stores {
			if _, err := os.Stat(filepath.Join(b.Dir(i), "store.aside")); !errors.Is(err, os.ErrNotExist) || store != 0 && b.Node(i).StoreID() != store {
				b.t.Fatalf("original %d was set aside", i)
			}
		}
	}
	if got, err := connect(b.t, b.Endpoints(), nil).Get(b.t.Context(), []byte("k")); err != nil || string(got.Value) != "new" {
		b.t.Fatalf("got %q, %v", got.Value, err)
	}
}

func TestCopyThatFindsItsOriginalLateGivesUp(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	copied := b.startCopy(0, "127.0.0.1:0")
	b.openDoors()
	b.expectOriginals()
	select {
	case err := <-copied.Failed():
		if !strings.Contains(err.Error(), "is a copy") {
			t.Errorf("got %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the copy waits for its original to stop")
	}
}

func TestCopyOfAWholeClusterStaysApart(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	for i := range 3 {
		for j := range 3 {
			eventually(t, "a count of syncs to be heard", func() bool { return b.Node(i).HasHeardGoOn(b.Node(j)) })
		}
	}
	var copies []*node.Node
	for i, addr := range b.oldAddrs {
		copies = append(copies, b.startCopy(i, addr))
	}
	_, err := connect(t, b.oldAddrs, nil).Put(t.Context(), []byte("k"), []byte("copy"))
	must(t, err)
	b.openDoors()
	meet := func() {
		b.expectOriginals()
		for _, copied := range copies {
			awaitOutdated(t, copied)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if got, err := connect(t, b.oldAddrs, nil).Get(ctx, []byte("k")); err == nil {
			t.Fatalf("the copies answered %q", got.Value)
		}
	}
	meet()

	// Nor does a node that has rebooted, and so is new to both, bring them together.
	reboot(t, b.Cluster, 0)
	meet()
}

func TestDamagedCopyThatNobodyAnswersSparesTheOriginal(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	scribble(t, filepath.Join(b.backups[0], "store"))
	setAsideUnasked(t, b.startCopy(0, b.oldAddrs[0]))
	copied := b.startCopy(0, b.oldAddrs[0])
	b.openDoors()
	b.WaitStatus("the copy to join as a new store", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == copied.StoreID() })
	})
	b.expectOriginals()
}

func TestStoreDamagedInAPowerCutIsGoneOnceAPeerAnswers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	check, old := write(t, c), c.Node(0).StoreID()
	for i := range 3 {
		c.Kill(i)
	}
	scribble(t, filepath.Join(c.Dir(0), "store"))
	for i := range 3 {
		c.Restart(i)
	}
	c.WaitStatus("the old store to be gone", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(slices.Concat(s.Nodes, s.Departed), func(n *seampb.NodeStatus) bool {
			return n.Store == old && n.State == seampb.NodeStatus_GONE
		})
	})
	check()
}

func TestOustedOriginalBelievesPeersThatHaveRebooted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	original, backup := c.Node(0).StoreID(), t.TempDir()
	c.Kill(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	must(t, os.Remove(filepath.Join(backup, "WITNESS"))) // as on another machine, it leaves the original's sync counter alone
	copied, err := node.Start(node.Config{Dir: backup, Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer copied.Close()
	c.WaitStatus("the copy to take over", func(s *seampb.StatusResponse) bool { return admin.Addr(s, original) == copied.Addr() })
	reboot(t, c, 1)
	reboot(t, c, 2)
	_, err = connect(t, c.Endpoints()[1:], nil).Put(t.Context(), []byte("k"), nil)
	must(t, err)
	c.Restart(0)
	eventually(t, "the original to be set aside", func() bool { return c.Node(0).StoreID() != original })
}

// reboot has a node start in a new incarnation, by deleting its sync counter.
func reboot(t *testing.T, c *testcluster.Cluster, i int) {
	store := c.Node(i).StoreID()
	c.Kill(i)
	note, err := os.ReadFile(filepath.Join(c.Dir(i), "WITNESS"))
	must(t, err)
	_, dir, _ := strings.Cut(string(note), "\n")
	must(t, synccounter.Remove(dir, store))
	c.Restart(i)
}

// killOnceHeard stops an original whose peers have had time to hear of its last syncs.
func (b *backedUp) killOnceHeard(i int) {
	time.Sleep(2 * time.Second)
	b.Kill(i)
	b.stores[i] = 0
	b.WaitStatus("the original to be missed", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.State != seampb.NodeStatus_LIVE })
	})
	time.Sleep(6 * time.Second) // for the failure detector too
}

func TestNodeThatJoinedSinceTheCopyJoinsNoClustersTogether(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	for i, addr := range b.oldAddrs {
		b.startCopy(i, addr)
	}
	_, err := connect(t, b.oldAddrs, nil).Put(t.Context(), []byte("k"), []byte("copy"))
	must(t, err)
	// Each side gains a node, whose --join later leads to the other side too.
	for _, sides := range [][2][]string{{b.Endpoints(), b.oldAddrs}, {b.oldAddrs, b.Endpoints()}} {
		door := proxytest.Start(t, sides[1][1])
		door.Cut()
		n, err := node.Start(node.Config{
			Dir: t.TempDir(), Listen: "127.0.0.1:0", Join: []string{sides[0][1], door.Addr()}, Insecure: true, Logger: slog.New(slog.DiscardHandler),
		})
		must(t, err)
		defer n.Close()
		time.Sleep(2 * time.Second)
		door.Heal()
	}
	b.killOnceHeard(0)
	b.openDoors()
	b.expectOriginals()
}

func TestStoreThatWasOustedAndThenDamagedIsNotReleased(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	original, backup := c.Node(0).StoreID(), t.TempDir()
	c.Kill(0)
	must(t, os.CopyFS(backup, os.DirFS(c.Dir(0))))
	must(t, os.Remove(filepath.Join(backup, "WITNESS")))
	copied, err := node.Start(node.Config{Dir: backup, Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer copied.Close()
	c.WaitStatus("the copy to take over", func(s *seampb.StatusResponse) bool { return admin.Addr(s, original) == copied.Addr() })
	scribble(t, filepath.Join(c.Dir(0), "store"))
	c.Restart(0)
	expectRefusedAsACopy(t, c.Node(0))
	setAsideUnasked(t, c.Node(0))
	c.Restart(0)
	expectNotReleased(t, c.Dir(0))
}

func TestCopyThatIsDamagedAfterItsFirstStartSparesTheOriginal(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	copied := b.startCopy(0, "127.0.0.1:0")
	eventually(t, "the copy to note its address", func() bool {
		peers, _ := os.ReadFile(filepath.Join(b.backups[0], "PEERS"))
		return strings.Contains(string(peers), copied.Addr())
	})
	copied.Close()
	scribble(t, filepath.Join(b.backups[0], "store"))
	b.openDoors()
	b.startCopy(0, copied.Addr())
	b.expectOriginals()
}

func TestDamagedCopyWithItsOriginalsAddressSparesIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	original, backup := c.Node(0).StoreID(), t.TempDir()
	eventually(t, "a copy of the running folder", func() bool {
		return os.RemoveAll(backup) == nil && os.CopyFS(backup, os.DirFS(c.Dir(0))) == nil
	})
	scribble(t, filepath.Join(backup, "store"))
	n, err := node.Start(node.Config{Dir: backup, Listen: "127.0.0.1:0", Advertise: c.Node(0).Addr(), Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer n.Close()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if c.Node(0).StoreID() != original {
			t.Fatal("the original was set aside")
		}
	}
}

func TestCopyThatHasLostItsClustersNameSparesTheOriginal(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	scribble(t, filepath.Join(b.backups[0], "store"))
	scribble(t, filepath.Join(b.backups[0], "CLUSTER"))
	b.openDoors()
	b.startCopy(0, b.oldAddrs[0])
	b.expectOriginals()
}

func TestStoreThatWasRemovedAndThenDamagedIsNotReleased(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	old := c.Node(0).StoreID()
	c.Kill(0)
	operator := admin.New(c.Endpoints(), nil)
	defer operator.Close()
	must(t, operator.DeclareGone(t.Context(), &seampb.NodeStatus{Store: old}))
	scribble(t, filepath.Join(c.Dir(0), "store"))
	c.Restart(0)
	c.WaitHealthy()
	expectNotReleased(t, c.Dir(0))
}

// expectNotReleased first waits until the node has decided what becomes of the store that it set aside.
func expectNotReleased(t *testing.T, dir string) {
	t.Helper()
	eventually(t, "the damaged store to be settled", func() bool { return len(membership.Folder{FS: vfs.Default, Dir: dir}.Damaged()) == 0 })
	if names, _ := filepath.Glob(filepath.Join(dir, "store.aside", "[CR]*")); len(names) != 1 || filepath.Base(names[0]) != "CAUSE" {
		t.Errorf("it has %v", names)
	}
}
