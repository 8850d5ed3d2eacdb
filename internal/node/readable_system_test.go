//go:build system

package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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
	w.awaitBothDamaged([]int{0, 1})
	must(t, os.RemoveAll(filepath.Join(w.Dir(2), "store", "log")))
	w.Restart(2)
	eventually(t, "the ranges' answer", func() bool { return w.Node(2).StoreID() != 0 || log.warned("no other voter") != "" })
	if _, lost := w.salvage(0, 1, 2); len(lost) > 0 {
		t.Errorf("a salvage lost %v", lost)
	}
}

// Only the store with the lowest ID can read one value, and it has lost only its key. So it must lead, and go last.
func TestThreeDamagedStoresAreReplacedFromTheOneThatCanRead(t *testing.T) {
	t.Parallel()
	const size = 16 << 10
	w := newWreck(t)
	w.write(0, 20, 1, size)
	var old []uint64
	for i := range 3 {
		w.awaitApplied(i)
		w.Restart(i) // which flushes
		w.WaitHealthy()
		old = append(old, w.Node(i).StoreID())
	}
	for i, id := range old {
		if w.Kill(i); id == slices.Min(old) {
			must(t, os.Remove(filepath.Join(w.Dir(i), "store", "state", "KEY")))
		} else {
			flipBitOf(t, w.Dir(i), blobOf(10, 1, size))
		}
	}
	lowest := slices.Index(old, slices.Min(old))
	others := []int{(lowest + 1) % 3, (lowest + 2) % 3}
	for _, i := range others {
		w.Restart(i)
	}
	w.awaitBothDamaged(others)
	w.Restart(lowest)
	for i, id := range old {
		awaitReplacement(t, w.Cluster, i, id, func() {})
	}
	checkStatements(t, w.kv, 20, size)
}

// The others have each lost an old version, which no read meets but every snapshot needs.
func TestOnlyWholeStoreStaysThoughItsPeersHaveNotMetTheirDamage(t *testing.T) {
	t.Parallel()
	const size = 16 << 10
	w := newWreck(t)
	w.write(0, 20, 0, size)
	var old []uint64
	for i := range 3 {
		w.awaitApplied(i)
		w.Restart(i) // which flushes
		w.WaitHealthy()
		old = append(old, w.Node(i).StoreID())
	}
	w.write(0, 20, 1, size)
	for i := range 3 {
		w.Kill(i)
	}
	must(t, os.Remove(filepath.Join(w.Dir(0), "store", "state", "KEY")))
	flipBitOf(t, w.Dir(1), blobOf(10, 0, size))
	flipBitOf(t, w.Dir(2), blobOf(10, 0, size))
	for i := range 3 {
		w.Restart(i)
	}
	went := func(i int) bool { return w.Node(i).StoreID() != old[i] }
	eventually(t, "a store to go", func() bool { return went(0) || went(1) || went(2) })
	if went(0) {
		t.Error("the only whole store was the first to go")
	}
}

// awaitBothDamaged has two nodes read their bad value.
func (w *wreck) awaitBothDamaged(nodes []int) {
	t := w.t
	eventually(t, "each to know of both damages", func() bool {
		known := 0
		for _, i := range nodes {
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
}
