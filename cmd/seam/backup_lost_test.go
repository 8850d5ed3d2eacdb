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

func TestBackupIsFullOnceADataFileIsGone(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "paid")
	s.backup(dir)
	files, _ := filepath.Glob(filepath.Join(dir, "data-*"))
	must(t, os.Remove(files[0]))
	if next := s.backup(dir); !next.Full {
		t.Errorf("the backup was %+v", next)
	}
	s.restores(dir, "a", "paid")
}

func TestFollowingBeginsAgainOnceAManifestWithinItsChainIsGone(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.backup(dir, "--follow", "--detach")
	s.backup(dir)
	s.ok("put", "a", "paid")
	s.backup(dir)
	changes, _ := filepath.Glob(filepath.Join(dir, "manifest-*-since-"+strings.Repeat("?", 19)))
	must(t, os.Remove(changes[0]))
	eventually(t, "there was a new full backup", func() bool {
		full, _ := filepath.Glob(filepath.Join(dir, "manifest-*-full"))
		return len(full) > 1
	})
	s.restores(dir, "a", "paid")
}

func TestRestoreNamesTheTimeBeforeALostManifest(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	first, second := s.backup(dir), s.backup(dir)
	s.backup(dir)
	must(t, os.Remove(filepath.Join(dir, "manifest-"+second.Timestamp+"-since-"+first.Timestamp)))
	if _, stderr, _ := s.run("backup", "list", dir); !strings.Contains(stderr, "is missing") {
		t.Errorf("the list says %q", stderr)
	}
	_, s = startCluster(t, local.Config{Nodes: 1})
	s.fails(1, "--at "+first.Timestamp, "restore", "--from", dir)
	s.fails(1, "--at "+first.Timestamp, "restore", "--from", dir, "--prefix", "a")
	s.restore(dir, "--at", first.Timestamp)
}

func TestLossOfTheNewestManifestShows(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "old")
	first := s.backup(dir)
	s.ok("put", "a", "new")
	second := s.backup(dir)
	must(t, os.Remove(filepath.Join(dir, "manifest-"+second.Timestamp+"-since-"+first.Timestamp)))
	s.fails(1, "is missing", "backup", "verify", dir)
	s.fails(1, "is missing", "backup", "prune", dir, "--before", "-1ns")
	_, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.fails(1, "--at "+first.Timestamp, "restore", "--from", dir)
	fresh.fails(1, "--at "+first.Timestamp, "restore", "--from", dir, "--prefix", "a")

	// Release 0.4 wrote no receipts, so only the data is left to show it.
	receipts, _ := filepath.Glob(filepath.Join(dir, "done-*"))
	for _, file := range receipts {
		must(t, os.Remove(file))
	}
	s.warns("with no manifest", "backup", "verify", dir)
	fresh.warns("with no manifest", "restore", "--from", dir)
	s.backup(dir)
	s.restores(dir, "a", "new")
}
