package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A failed sync has the store opened again, which finds a bad page and mends it. That stops it once more.
func TestLoneNodeThatHasReopenedGoesOnAfterAMendedPage(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	check, kv := write(t, c), connect(t, c.Endpoints(), nil)
	c.Stop(0) // which saves the parity
	c.Restart(0)
	reports := func(line string) bool {
		_, metrics := fetch(t, c.Node(0), nil, "/metrics")
		return strings.Contains(metrics, "\n"+line+"\n")
	}
	disk.syncsFail.Store(true)
	eventually(t, "the store to stop", func() bool {
		_, _ = kv.Put(briefly(t), []byte("new"), nil)
		return reports("seam_store_up 0")
	})
	segments, _ := filepath.Glob(filepath.Join(c.Dir(0), "store", "log", "*.log"))
	first, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
	must(t, err)
	defer first.Close()
	_, err = first.WriteString("scribble")
	must(t, err)
	disk.syncsFail.Store(false)
	eventually(t, "the store to open twice", func() bool {
		must(t, c.Node(0).Held())
		return reports("seam_store_reopens_total 2")
	})
	check()
}
