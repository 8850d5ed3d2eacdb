//go:build system

package node_test

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// misstore changes a stopped node's value of a key, under good checksums.
func misstore(t *testing.T, dir string, key []byte) {
	t.Helper()
	engine, err := mvcc.Open(vfs.Default, filepath.Join(dir, "store", "state"), mvcc.Options{})
	must(t, err)
	b := engine.NewBatch()
	v, err := b.Get(key, math.MaxInt64, mvcc.Tombstones{})
	must(t, err)
	v.Value = []byte("wrong")
	b.Damage(key, v)
	must(t, errors.Join(b.Commit(), engine.Close()))
}

// Node 0 has the only right replica of a disputed range, and then sets its store aside. That says nothing
// about who was right, so the dispute stands until an operator names the replica to keep.
func TestStoreThatIsSetAsideEndsNoDispute(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.LogMaxEntries = 8 }})
	kv, key := connect(t, c.Endpoints(), nil), []byte("k")
	_, err := kv.Put(t.Context(), key, []byte("right"))
	must(t, err)
	must(t, kv.TransferLeader(t.Context(), key, c.Node(1).StoreID()))
	c.Stop(2)
	c.Stop(1)
	misstore(t, c.Dir(1), key)
	c.Restart(1)
	_, err = c.Admin(0).Drain(t.Context(), &seampb.DrainRequest{})
	must(t, err)
	must(t, kv.TransferLeader(t.Context(), key, c.Node(1).StoreID()))
	for range 100 { // so that node 2 needs a snapshot
		_, err = kv.Put(t.Context(), []byte("other"), nil)
		must(t, err)
		time.Sleep(20 * time.Millisecond)
	}
	c.Restart(2)
	for i := range 3 {
		eventually(t, "the parties to keep their copies", func() bool {
			copies, _ := filepath.Glob(filepath.Join(c.Dir(i), "store", "diverged", "*.jsonl"))
			return len(copies) > 0
		})
	}

	old := c.Node(0).StoreID()
	c.Stop(0)
	scribble(t, filepath.Join(c.Dir(0), "store"))
	c.Restart(0)
	c.WaitStatus("the node to have a new store", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == c.Node(0).StoreID() })
	})
	for until := time.Now().Add(8 * time.Second); time.Now().Before(until); {
		if got, err := kv.Get(briefly(t), key); err == nil {
			t.Fatalf("nobody has settled the dispute, and the key reads as %q", got.Value)
		}
	}

	// The leader asks for the copies again at each check, so node 0 may have stopped before its last answer. The operator then does as it is told.
	eventually(t, "the replica to be kept", func() bool {
		err := kv.KeepReplica(t.Context(), key, c.Node(1).StoreID())
		if err != nil && strings.Contains(err.Error(), "a voter is away") {
			_, _ = c.Admin(1).Remove(t.Context(), &seampb.RemoveRequest{Store: old, Force: true})
			return false
		}
		must(t, err)
		return true
	})
	_, err = kv.Get(t.Context(), key)
	must(t, err)
}
