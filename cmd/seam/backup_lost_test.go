package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestFollowingBeginsAgainOnceItsFullBackupIsGone(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "1")
	first := s.backup(dir, "--follow", "--detach")
	s.backup(dir)
	must(t, os.Remove(filepath.Join(dir, "manifest-"+first.Timestamp+"-full")))
	eventually(t, "the place could be restored again", func() bool {
		_, _, code := s.run("backup", "list", dir)
		return code == 0
	})
}

func TestBackupFailsIfItsFilesAreRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.importJournal(12000)
	s.ok("config", "set", "backup.rate=128KiB")
	dir := t.TempDir()
	var said strings.Builder
	backup := s.command("backup", "--to", dir)
	backup.Stderr = &said
	must(t, backup.Start())
	eventually(t, "a file was written, and the next begun", func() bool {
		all, _ := filepath.Glob(filepath.Join(dir, "data-*"))
		partial, _ := filepath.Glob(filepath.Join(dir, "data-*.partial"))
		for _, file := range all {
			if len(partial) > 0 && len(all) > 2 && !strings.HasSuffix(file, ".partial") {
				return os.Remove(file) == nil
			}
		}
		return false
	})
	s.ok("config", "set", "backup.rate=32MiB")
	if err := backup.Wait(); err == nil || !strings.Contains(said.String(), "is missing") {
		t.Fatalf("the backup gave %v: %s", err, &said)
	}
	s.backup(dir)
	s.mentions("Nothing is damaged", "backup", "verify", dir)
}

func TestBackupIsFullOnceAManifestWithinItsChainIsGone(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	first, second := s.backup(dir), s.backup(dir)
	s.backup(dir)
	must(t, os.Remove(filepath.Join(dir, "manifest-"+second.Timestamp+"-since-"+first.Timestamp)))
	if next := s.backup(dir); !next.Full {
		t.Errorf("the backup was %+v", next)
	}
}
