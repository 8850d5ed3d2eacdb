//go:build system

package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// Two stores vote, but have each lost more of one value than parity can rebuild. The third has the value, and has lost its log.
func TestStoreStaysWhileItsDamagedPeersCannotReadItsKeys(t *testing.T) {
	t.Parallel()
	const size = 16 << 10
	log := newSite(t)
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.Logger = slog.New(slog.NewTextHandler(log, nil)) }})
	w := &wreck{Cluster: c, t: t, kv: connect(t, c.Endpoints(), nil), written: map[string][]byte{}}
	w.write(0, 20, 1, size)
	for i := range 3 {
		w.awaitApplied(i)
		w.Restart(i) // which flushes
		w.WaitHealthy()
	}
	for i := range 3 {
		w.Kill(i)
	}
	for i := range 2 {
		path, _, offset := tableWith(t, w.Dir(i), blobOf(10, 1, size))
		flipBitAt(t, path, offset)
		flipBitAt(t, path, offset+size/2)
		w.Restart(i)
	}
	eventually(t, "each to know of both damages", func() bool {
		known := 0
		for i := range 2 {
			_, _ = w.kv.Get(briefly(t), statementKey(10), client.Recent(), client.OnNode(w.Node(i).Addr()))
			status, _ := w.Admin(i).Status(t.Context(), &seampb.StatusRequest{})
			for _, n := range status.GetNodes() {
				if n.Draining {
					known++
				}
			}
		}
		return known == 4
	})
	must(t, os.RemoveAll(filepath.Join(w.Dir(2), "store", "log")))
	w.Restart(2)
	eventually(t, "the ranges' answer", func() bool { return w.Node(2).StoreID() != 0 || log.warned("no other voter") != "" })
	if _, lost := w.salvage(0, 1, 2); len(lost) > 0 {
		t.Errorf("a salvage lost %v", lost)
	}
}
