package main

import (
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestInitOnce(t *testing.T) {
	t.Parallel()
	c := localtest.Launch(t, local.Config{Nodes: 3})
	s := newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+c.Node(2).Addr)
	for _, args := range [][]string{{"status"}, {"range", "list"}, {"put", "k", "v"}} {
		s.fails(1, "seam init", args...)
	}
	decode[any](s, "cluster nodes", "init")
	s.ok("put", "k", "v")
	for _, n := range c.Nodes() {
		s.fails(1, "already initialized", "init", "--endpoints", n.Addr)
	}

	wiped := c.Node(0)
	wiped.Kill()
	must(t, wiped.Wipe())
	must(t, wiped.Start(t.Context()))
	s.fails(1, "already initialized", "init", "--endpoints", wiped.Addr)
	s.prints("v\n", "get", "k")
}

func TestWrongDataFolder(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	other := localtest.Start(t, local.Config{Nodes: 1})
	n := c.Node(0)
	s.ok("put", "k", "safe")
	start := []string{"start", "--data", n.Dir, "--listen", "127.0.0.1:0", "--insecure", "--sync-counter-dir", "", "--log-level", "error"}

	s.fails(1, "is in use", start...)
	s.fails(1, "address already in use", "start", "--data", t.TempDir(), "--listen", n.Addr, "--insecure")
	must(t, n.Stop(t.Context()))
	s.fails(1, "from another cluster", append(start, "--join", other.Node(0).Addr)...)

	// The file is a checksum of the rest, a version, and a message.
	path := filepath.Join(n.Dir, "CLUSTER")
	original, err := os.ReadFile(path)
	must(t, err)
	newer := append([]byte{original[4] + 1}, original[5:]...)
	must(t, os.WriteFile(path, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(newer)), newer...), 0o600))
	s.fails(1, "newer format", start...)
	must(t, os.WriteFile(path, original, 0o600))

	must(t, n.Start(t.Context()))
	s.prints("safe\n", "get", "k")
}

func TestCertificates(t *testing.T) {
	t.Parallel()
	all, clients, foreign := t.TempDir(), t.TempDir(), t.TempDir()
	newShell(t).mentions("ca.crt", "certs", "--dir", all, "127.0.0.1")
	newShell(t).ok("certs", "127.0.0.1", "--dir", foreign)
	for _, name := range []string{"ca.crt", "client.crt", "client.key"} {
		must(t, os.Link(filepath.Join(all, name), filepath.Join(clients, name)))
	}
	c := localtest.Start(t, local.Config{Nodes: 3, Certs: all})
	s := newShell(t, "SEAM_ENDPOINTS="+c.Node(0).Addr, "SEAM_CERTS="+clients)

	s.ok("put", "k", "v")
	s.ok("range", "split", "m", "--certs", all)
	s.check()
	for _, args := range [][]string{{"range", "split", "x"}, {"range", "merge", "a"}, {"node", "drain"}, {"node", "remove", c.Node(1).Addr}, {"init"}} {
		s.fails(1, "admin certificate", args...)
	}
	for _, args := range [][]string{{"get", "k"}, {"status"}} {
		s.fails(1, "--certs", append(args, "--insecure")...)
		s.fails(1, "certificate", append(args, "--certs", foreign)...)
	}
	if _, err := c.Node(0).Metrics(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestDataIsPrivate(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, local.Config{Nodes: 1})
	root := c.Node(0).Dir
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && path != root && info.Mode()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return nil
	}))
}
