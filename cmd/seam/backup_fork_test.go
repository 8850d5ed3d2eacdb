package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

// drill runs fn on copies of the nodes' folders, and then starts the real ones again. The cluster must have the key "a".
func drill(t *testing.T, c *local.Cluster, s shell, fn func()) {
	reboot := func(change func(*local.Node) error) {
		for _, n := range c.Nodes() {
			n.Kill()
		}
		for _, n := range c.Nodes() {
			must(t, errors.Join(change(n), n.ForgetSyncCounter(), n.Start(t.Context())))
		}
		eventually(t, "the cluster served", func() bool { _, _, code := s.run("get", "a"); return code == 0 })
	}
	reboot(func(n *local.Node) error {
		return errors.Join(os.Rename(n.Dir, n.Dir+".real"), os.CopyFS(n.Dir, os.DirFS(n.Dir+".real")))
	})
	fn()
	reboot(func(n *local.Node) error { return errors.Join(n.Wipe(), os.Rename(n.Dir+".real", n.Dir)) })
}

func TestNewJobKnowsItsClustersBackupsFromThoseOfCopies(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	stopped, unused, untouched := t.TempDir(), t.TempDir(), t.TempDir()
	s.ok("put", "a", "100")
	for _, dir := range []string{stopped, untouched} {
		s.backup(dir)
		s.ok("backup", "stop", dir)
	}
	shared := s.stretches(stopped)[0].To
	drill(t, c, s, func() {
		s.ok("put", "a", "drill")
		for _, dir := range []string{stopped, stopped, unused} {
			s.backup(dir)
		}
	})
	for _, dir := range []string{stopped, unused} {
		if _, stderr, code := s.run("backup", "--to", dir); code != 1 || !strings.Contains(stderr, "a copy of this cluster") {
			t.Fatalf("exit %d: %s", code, stderr)
		}
		s.fails(1, "two copies of the cluster", "restore", "--from", dir, "--prefix", "a", "--as", "b")
	}
	must(t, os.Remove(filepath.Join(stopped, "fork-"+shared)))
	s.backup(untouched)
	s.restores(untouched, "a", "100")
}

func TestBackupsOfCopiesThatWroteFirstAreNotRestoredUnasked(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	s.ok("put", "a", "100")
	s.backup(dir, "--follow", "--detach")
	drill(t, c, s, func() {
		s.ok("put", "a", "drill")
		s.backup(dir, "--full")
	})
	s.ok("put", "a", "250")
	eventually(t, "the job failed", func() bool { out, _, _ := s.run("status"); return strings.Contains(out, "a copy of this cluster") })
	elsewhere := t.TempDir()
	s.backup(elsewhere)
	s.restores(elsewhere, "a", "250")

	const why = "two copies of the cluster"
	s.fails(1, why, "backup", "prune", dir, "--before", "-1ns")
	s.fails(1, why, "backup", "verify", dir)
	s.fails(1, why, "restore", "--from", dir, "--prefix", "a", "--as", "b")
	s.ok("restore", "--from", dir, "--prefix", "a", "--as", "b", "--past-fork")
	s.prints("drill\n", "get", "b")
	forks, _ := filepath.Glob(filepath.Join(dir, "fork-*"))
	_, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.fails(1, why, "restore", "--from", dir)
	fresh.restore(dir, "--at", strings.TrimPrefix(filepath.Base(forks[0]), "fork-"))
	fresh.prints("100\n", "get", "a")
	for _, file := range forks {
		must(t, os.Remove(file))
	}
	s.restores(dir, "a", "drill")
}

// The first copy's manifest lands only after the second has written and looked again, so neither records a fork.
func TestRestoreAsksAboutARivalThatCannotBeRead(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	s.ok("put", "a", "100")
	s.backup(dir)
	shared := s.stretches(dir)[0].To
	var rival, receipt string
	drill(t, c, s, func() {
		s.ok("put", "a", "first")
		s.backup(dir)
		manifests, _ := filepath.Glob(filepath.Join(dir, "manifest-*"))
		rival = manifests[len(manifests)-1]
		receipts, _ := filepath.Glob(filepath.Join(dir, "done-*"))
		receipt = receipts[len(receipts)-1]
		must(t, errors.Join(os.Remove(rival), os.Remove(receipt)))
	})
	s.ok("put", "a", "second")
	s.backup(dir)
	must(t, os.WriteFile(rival, []byte("damaged"), 0o600))

	const why = "two copies of the cluster"
	s.fails(1, why, "restore", "--from", dir, "--prefix", "a", "--as", "b")
	_, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.fails(1, why, "restore", "--from", dir)
	fresh.restore(dir, "--at", shared)
	fresh.prints("100\n", "get", "a")
	must(t, errors.Join(os.Remove(rival), os.WriteFile(receipt, nil, 0o600))) // which shows as much, with no manifest
	s.fails(1, why, "restore", "--from", dir, "--prefix", "a", "--as", "b")
	must(t, os.Remove(receipt))
	s.restores(dir, "a", "second")
}

func TestJobWaitsForACommandOnCopiedFolders(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	s.ok("put", "a", "real")
	s.backup(dir, "--follow", "--detach")
	paused := func() bool {
		out, _, _ := s.run("status")
		return strings.Contains(out, "it is paused")
	}
	drill(t, c, s, func() {
		s.ok("put", "a", "drill")
		eventually(t, "the job was paused", paused)
		for _, n := range c.Nodes() { // after which nothing in their files shows that they are copies
			n.Kill()
			must(t, n.Start(t.Context()))
		}
		eventually(t, "the job was still paused", paused)
		s.restores(dir, "a", "real")
	})
	s.requireFollowing(dir, "back")

	drill(t, c, s, func() { // which is a move, this time
		eventually(t, "the job was paused", paused)
		s.backup(dir)
		s.requireFollowing(dir, "moved")
	})
}

// requireFollowing writes the key "a", and waits for it to reach a place with no command.
func (s shell) requireFollowing(place, value string) {
	s.Helper()
	written := decode[item](s, "timestamp", "put", "a", value).Timestamp
	eventually(s.T, "the job went on", func() bool {
		to := s.stretches(place)
		return to[len(to)-1].To >= fmt.Sprint(written)
	})
	s.restores(place, "a", value)
}

func TestJobOutlastsMovesOfOneNodeAfterAnother(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	s.backup(dir, "--follow", "--detach")
	for _, n := range c.Nodes() {
		n.Kill()
		must(t, errors.Join(os.Rename(n.Dir, n.Dir+".old"), os.CopyFS(n.Dir, os.DirFS(n.Dir+".old")), n.Start(t.Context())))
		eventually(t, "the cluster was whole", func() bool { _, _, code := s.run("node", "may-stop", n.Addr); return code == 0 })
		s.requireFollowing(dir, n.Addr)
	}
}
