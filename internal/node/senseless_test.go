package node_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// spoilAndRestart changes a node's engine under good checksums.
func spoilAndRestart(t *testing.T, c *testcluster.Cluster, spoil func(*mvcc.Batch), nodes ...int) {
	for _, i := range nodes {
		c.Kill(i)
	}
	for _, i := range nodes {
		engine, err := mvcc.Open(vfs.Default, filepath.Join(c.Dir(i), "store", "state"), mvcc.Options{})
		must(t, err)
		b := engine.NewBatch()
		spoil(b)
		must(t, errors.Join(b.Commit(), engine.Close()))
		c.Restart(i)
	}
}

func spoilIdentity(b *mvcc.Batch) { b.SetMeta([]byte("identity"), []byte{0xff}) }

func TestStoreThatAloneMakesNoSenseIsReplaced(t *testing.T) {
	t.Parallel()
	key := []byte("k")
	for name, spoil := range map[string]func(*mvcc.Batch){
		"it cannot open":  spoilIdentity,
		"a replica halts": func(b *mvcc.Batch) { b.Damage(key, mvcc.Version{Timestamp: 1, Created: 2, Count: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.NodeDeadAfter = 2 * time.Second }})
			check, kv, old := write(t, c), connect(t, c.Endpoints(), nil), c.Node(2).StoreID()
			spoilAndRestart(t, c, spoil, 2)
			eventually(t, "a new store to answer", func() bool {
				_, err := kv.Get(briefly(t), key, client.Recent(), client.OnNode(c.Node(2).Addr()))
				return err == nil && c.Node(2).StoreID() != old
			})
			check()
		})
	}
}

func TestStoresThatAllMakeNoSenseAreHeld(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	spoilAndRestart(t, c, spoilIdentity, 0, 1, 2)
	for i := range 3 {
		eventually(t, "the node to hold its store", func() bool { return c.Node(i).Held() != nil })
	}
}
