package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestStandbyFollowsAnEncryptedBackup(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	standby, next := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	recipient, key := newKey(t, false)
	s.ok("config", "set", "history.keep=7m", "request.keep=30h")
	s.ok("policy", "set", "--prefix", "tmp/", "--expire-after", "240h")
	s.ok("put", "gone", "1")
	s.backup(dir, "--encrypt-to", recipient)
	next.ok("config", "set", "range.max-bytes=100MiB")
	next.fails(2, "neither", "restore", "--from", dir, "--follow", "--at", "-1s")
	next.fails(1, "identity", "restore", "--from", dir, "--follow")
	s.fails(1, "not empty", "restore", "--from", dir, "--follow", "--identity", key)

	follow := standby.Command(t.Context(), "restore", "--from", dir, "--follow", "--identity", key)
	must(t, follow.Start())
	awaitTime := func(at string) {
		eventually(t, "the standby reaches the backup's time", func() bool {
			return strings.Contains(strings.ReplaceAll(next.ok("status", "--json"), " ", ""), `"timestamp":"`+at)
		})
	}
	awaitTime(s.backup(dir).Timestamp)
	s.ok("del", "gone")
	s.ok("config", "set", "history.keep=8m", "range.max-bytes=200MiB")
	s.ok("config", "reset", "request.keep")
	s.ok("policy", "drop", "--prefix", "tmp/")
	awaitTime(s.backup(dir).Timestamp)
	must(t, follow.Process.Kill())
	_ = follow.Wait()
	next.fails(1, "standby", "get", "gone")
	next.fails(1, "--follow", "restore", "--from", dir, "--identity", key)
	if metrics, err := standby.Node(0).Metrics(t.Context()); err != nil || metrics["seam_standby"] != 1 || metrics["seam_standby_lag_seconds"] <= 0 {
		t.Error("the metrics show no standby:", err)
	}

	// Its mark keeps the changes that it lacks from a prune.
	s.ok("transfer", "a", "b", "5", "--request-id", "rent")
	s.backup(dir)
	first, err := filepath.Glob(filepath.Join(dir, "manifest-*"))
	must(t, err)
	s.backup(dir, "--full")
	s.warns("standby", "backup", "prune", dir, "--before", "-0s")
	if _, err := os.Stat(first[len(first)-1]); err != nil {
		t.Error(err)
	}

	next.fails(1, "--as-it-is", "open")
	next.ok("open", "--identity", key)
	next.ok("open")
	next.ok("transfer", "a", "b", "5", "--request-id", "rent")
	if got, want := next.ok("export", "a", "z"), s.ok("export", "a", "z"); got != want {
		t.Errorf("the standby has\n%s\nand not\n%s", got, want)
	}
	for name, want := range map[string]string{"history.keep": "8m", "range.max-bytes": "100", "request.keep": s.ok("config", "get", "request.keep")} {
		if got := next.ok("config", "get", name); !strings.Contains(got, want) {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
	if policies := next.ok("policy", "list"); strings.Contains(policies, "tmp/") {
		t.Error("it has kept a policy:", policies)
	}
	if marks, _ := filepath.Glob(filepath.Join(dir, "restoring-*")); len(marks) > 0 {
		t.Error("it has left", marks)
	}
	next.fails(1, "has ended this standby", "restore", "--from", dir, "--follow", "--identity", key)
}
