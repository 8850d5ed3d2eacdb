package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/storage/synccounter"
	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// The counter that a run leaves behind would match a copy taken just before it (R19).
func TestRunWithoutItsSyncCounterLeavesNoCounter(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"switched off", "moved", "unusable"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			first := countertest.Dir(t)
			dir := first
			c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.SyncCounterDir = dir }})
			c.Kill(0)
			counters, err := filepath.Glob(filepath.Join(first, "seam-witness-*"))
			if err != nil || len(counters) != 1 {
				t.Fatalf("counters: %v, %v", counters, err)
			}
			switch how {
			case "switched off":
				dir = ""
			case "moved":
				dir = countertest.Dir(t)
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
	counters, _ := filepath.Glob(filepath.Join(original.memory, "seam-witness-*"))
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
	dir := countertest.Dir(t)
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
	counters, _ := filepath.Glob(filepath.Join(cfg.SyncCounterDir, "seam-witness-*"))
	must(t, os.Remove(counters[0]))
	must(t, os.MkdirAll(filepath.Join(counters[0], "in the way"), 0o700))
	cfg.SyncCounterDir = ""
	if n, err := node.Start(cfg); err == nil {
		n.Close()
		t.Error("the node started")
	}
}

// A restore of a volume puts back a counter that is on it, with its inode, and the two then agree.
func TestCounterOnTheDatasVolumeProvesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = time.Hour
	all := s.found(3)
	restored, down, behind := all[0], all[1], all[2]
	restored.kill()
	onDisk, err := os.MkdirTemp("/var/tmp", "seam-test-") // /tmp may be in memory
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(onDisk) })
	restored.memory = onDisk
	s.start(restored)
	s.awaitWhole(all...)
	behind.lead() // which shows that it has recorded the restart

	s.kill(behind, restored)
	counters := map[string][]byte{}
	paths, _ := filepath.Glob(filepath.Join(onDisk, "*"))
	for _, path := range paths {
		counters[path], err = os.ReadFile(path)
		must(t, err)
	}
	image := restored.backUp()
	ctx, cancel := context.WithTimeout(t.Context(), 2*electionsWait)
	defer cancel()
	if _, err := s.client(restored, down).Put(ctx, []byte("k"), []byte("new")); err != nil {
		if s.warned("not in memory") == "" {
			t.Errorf("the restart counts as a reboot, and the log does not say why: %v", err)
		}
		return
	}
	s.kill(restored, down)
	restored.dir = image
	for path, counter := range counters {
		must(t, os.WriteFile(path, counter, 0))
	}
	s.start(restored, behind)
	s.expectOnly("new", 2*electionsWait, restored, behind)
	t.Error("a counter on a disk let a restarted node make a quorum with one peer")
}

// So it is in a container that has a /dev/shm of its own.
func TestCounterThatWentWithoutARebootIsReported(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	m := s.found(1)[0]
	for _, emptied := range []bool{false, true} {
		id := m.node.StoreID()
		if m.kill(); emptied {
			must(t, synccounter.Remove(m.memory, id))
		}
		s.start(m)
		if said := s.warned("has not rebooted") != ""; said != emptied {
			t.Errorf("emptied: %v; the log has: %s", emptied, s.warned(""))
		}
	}
}

func TestStoreThatReplacesADamagedOneMissesNoCounter(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.found(3)[0].damage()
	if warning := s.warned("has not rebooted"); warning != "" {
		t.Error(warning)
	}
}
