package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/storage/synccounter"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// The counter that a run leaves behind would match a copy taken just before it (R19).
func TestRunWithoutItsSyncCounterLeavesNoCounter(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"switched off", "moved", "unusable"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			first := t.TempDir()
			dir := first
			c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.SyncCounterDir = dir }})
			c.Kill(0)
			counters, err := filepath.Glob(filepath.Join(first, "*"))
			if err != nil || len(counters) != 1 {
				t.Fatalf("counters: %v, %v", counters, err)
			}
			switch how {
			case "switched off":
				dir = ""
			case "moved":
				dir = t.TempDir()
			default:
				must(t, os.Chmod(counters[0], 0o666))
			}
			c.Restart(0)
			if _, err := os.Stat(counters[0]); err == nil {
				t.Error("the store runs, and its old counter is still there")
			}
		})
	}
}

// Without it, a backup that is put back later would pass for a reboot.
func TestCopyThatStartsBesideARunningNodeLeavesItsCounter(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	original := s.found(1)[0]
	backups := map[bool]string{true: original.backUp(), false: original.backUp()}
	counters, _ := filepath.Glob(filepath.Join(original.memory, "*"))
	for sameFolder, backup := range backups {
		copied := s.add(1)[0]
		if copied.dir = backup; sameFolder {
			copied.memory = original.memory
		}
		if copied.tryStart() == nil { // or it has met its original already
			copied.kill()
		}
		if _, err := os.Stat(counters[0]); err != nil {
			t.Fatalf("with the same folder for its counter (%v): %v", sameFolder, err)
		}
	}
}

// A later restart would take the dead process's count for its own, and itself for an old copy.
func TestCounterThatWasInUseGoesOnceItsProcessHas(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.SyncCounterDir = dir }})
	id := c.Node(0).StoreID()
	c.Kill(0)
	hung, err := synccounter.Open(dir, id)
	must(t, err)
	c.Restart(0)
	must(t, hung.Close())
	eventually(t, "the counter to go", func() bool {
		left, _ := os.ReadDir(dir)
		return len(left) == 0
	})
}

func TestCounterThatCannotBeDeletedStopsTheStart(t *testing.T) {
	t.Parallel()
	var cfg node.Config
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, used *node.Config) { cfg = *used }})
	c.Kill(0)
	counters, _ := filepath.Glob(filepath.Join(cfg.SyncCounterDir, "*"))
	must(t, os.Remove(counters[0]))
	must(t, os.MkdirAll(filepath.Join(counters[0], "in the way"), 0o700))
	cfg.SyncCounterDir = ""
	if n, err := node.Start(cfg); err == nil {
		n.Close()
		t.Error("the node started")
	}
}
