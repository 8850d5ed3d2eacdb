package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// recoverCopy has the first backup go on by itself.
func (b *backedUp) recoverCopy() *node.Node {
	copied := b.startCopy(0, "127.0.0.1:0")
	operator := admin.New([]string{copied.Addr()}, nil)
	defer operator.Close()
	must(b.t, operator.Recover(b.t.Context(), slices.Clone(b.stores[1:]), nil))
	return copied
}

// replace gives a node an empty folder, and declares its old store gone.
func (b *backedUp) replace(i int) {
	old := b.stores[i]
	b.Wipe(i)
	b.Restart(i)
	b.WaitHealthy()
	operator := admin.New(b.Endpoints(), nil)
	defer operator.Close()
	must(b.t, operator.DeclareGone(b.t.Context(), &seampb.NodeStatus{Store: old}))
	b.stores[i] = b.Node(i).StoreID()
}

// The backup has all the syncs of the incarnation that it shares with its original.
func TestRecoveredBackupFromBeforeARebootIsKeptOut(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, func(cfg *node.Config) { cfg.SyncCounterDir = "" })
	b.recoverCopy()
	b.killOnceHeard(0)
	b.openDoors()
	b.expectOriginals()
}

func TestRecoveredBackupWithNoListOfPeersIsKeptOut(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	must(t, os.Remove(filepath.Join(b.backups[0], "PEERS")))
	b.recoverCopy()
	b.killOnceHeard(0)
	b.openDoors()
	b.expectOriginals()
}

func TestRecoveredBackupIsKeptOutThoughItsLostStoresAreGone(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	b.recoverCopy()
	b.replace(1)
	b.replace(2)
	b.killOnceHeard(0)
	b.openDoors()
	for range 3 { // a replica looks for its successor only now and then
		b.expectOriginals()
	}
}

func TestRecoveredDiskOfARemovedNodeIsKeptOut(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	b.Kill(0)
	b.backups[0] = t.TempDir()
	must(t, os.CopyFS(b.backups[0], os.DirFS(b.Dir(0))))
	b.replace(0)
	for i := range 3 { // or it would hear that it is gone
		b.Kill(i)
	}
	copied := b.recoverCopy()
	for i := range 3 {
		b.Restart(i)
	}
	b.expectOriginals()

	// Nor does a node that has joined it bring its word.
	b.doors[0].SetTarget(copied.Addr())
	b.doors[0].Heal()
	b.backups[1] = t.TempDir()
	b.startCopy(1, "127.0.0.1:0")
	time.Sleep(2 * time.Second)
	b.openDoors()
	b.expectOriginals()
}

// startNew starts a node with an empty folder.
func (b *backedUp) startNew(dir string, join ...string) *node.Node {
	n, err := node.Start(node.Config{Dir: dir, Listen: "127.0.0.1:0", Join: join, Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	must(b.t, err)
	b.t.Cleanup(func() { n.Close() })
	return n
}

// A client closes connections that are idle. Here the nodes close them.
func TestClientsWithNoConnectionKeepAwayFromARecoveredBackup(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	addr := b.Node(0).Addr()
	b.recoverCopy().Close()
	clients := make([]*client.Client, 20)
	for i := range clients {
		clients[i] = connect(t, b.Endpoints(), nil)
		_, err := clients[i].Get(t.Context(), []byte("k"))
		must(t, err)
	}
	b.killOnceHeard(0)
	for i := 1; i < 3; i++ {
		b.Kill(i)
		b.Restart(i)
	}
	b.expectOriginals()
	b.startCopy(0, addr)
	for _, c := range clients {
		for range 30 {
			if got, err := c.Get(t.Context(), []byte("k")); err != nil || string(got.Value) != "new" {
				t.Fatalf("got %q, %v", got.Value, err)
			}
		}
	}
}

func TestNodeThatJoinedABackupWithNoListOfPeersIsKeptOut(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	must(t, os.Remove(filepath.Join(b.backups[0], "PEERS")))
	copied := b.recoverCopy()
	b.backups[1] = t.TempDir()
	joined := b.startNew(b.backups[1], copied.Addr())
	time.Sleep(2 * time.Second)
	joined.Close()
	copied.Close()
	b.startCopy(1, "127.0.0.1:0")
	b.openDoors()
	b.expectOriginals()
}

// A forced removal can give up writes that only the removed store has.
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
	time.Sleep(time.Second)
	if names, _ := filepath.Glob(filepath.Join(c.Dir(0), "store.aside", "[CR]*")); len(names) != 1 || filepath.Base(names[0]) != "CAUSE" {
		t.Errorf("it has %v", names)
	}
}

// A node that is killed as it joins has its cluster's identity on disk, and none of the records that show it to be a copy's.
func TestNodeKilledAsItJoinsABackupStopsNoCluster(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t)
	copied := b.recoverCopy()
	b.backups[1] = t.TempDir()
	joined, peers := b.startNew(b.backups[1], copied.Addr()), filepath.Join(b.backups[1], "PEERS")
	eventually(t, "the node to join", func() bool {
		_, err := os.Stat(peers)
		return err == nil
	})
	joined.Close()
	copied.Close()
	must(t, os.Remove(peers))
	b.startCopy(1, "127.0.0.1:0")
	b.openDoors()
	b.expectOriginals()
}
