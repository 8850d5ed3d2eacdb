//go:build knownbugs

package main

import (
	"errors"
	"os"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestCopiesThatBackUpFirstLeaveThePlaceToTheRealCluster(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "copy-writes-first") {
		return
	}
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	s.ok("put", "a", "100")
	s.backup(dir, "--follow", "--detach")
	reboot := func(change func(*local.Node) error) {
		for _, n := range c.Nodes() {
			n.Kill()
		}
		for _, n := range c.Nodes() {
			must(t, errors.Join(change(n), n.ForgetSyncCounter(), n.Start(t.Context())))
		}
		eventually(t, "the cluster served", func() bool { _, _, code := s.run("get", "a"); return code == 0 })
	}
	reboot(func(n *local.Node) error { // a drill
		return errors.Join(os.Rename(n.Dir, n.Dir+".real"), os.CopyFS(n.Dir, os.DirFS(n.Dir+".real")))
	})
	s.run("backup", "--to", dir)
	s.run("backup", "--to", dir)
	reboot(func(n *local.Node) error { return errors.Join(n.Wipe(), os.Rename(n.Dir+".real", n.Dir)) })
	s.ok("put", "a", "250")
	s.backup(dir)
	s.restores(dir, "a", "250")
}

func TestPruneSparesARestoreThatCanWriteNothing(t *testing.T) {
	t.Parallel()
	if !knownbug.Shows(t, "prune-beside-a-read-only-restore") {
		restoreBesideAPrune(t, 3)
	}
}
