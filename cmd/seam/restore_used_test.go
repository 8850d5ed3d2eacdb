package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
)

// A node that is silent may be cut off, and would then say that the backup's keys had not existed.
func TestRestoreIntoAUsedClusterNeedsEveryNode(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := writeBackup(t, 1, 1, "old")
	s.ok("put", "z", "tried")
	s.ok("del", "z")
	c.Node(2).Kill()
	s.fails(1, "every node must hear", "restore", "--from", dir)
	s.ok("put", "z", "still served")
	s.ok("del", "z")
	must(t, c.Node(2).Start(t.Context()))
	s.check()
	s.restore(dir)
	s.prints("old\n", "get", "000/000000")
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer kv.Close()
	records, err := kv.System(t.Context(), &seampb.SystemOp{Prefixes: []string{system.RestoredKey}})
	if must(t, err); system.Records(records).Get(system.RestoredKey) == nil {
		t.Error("no node was told of the restore")
	}
}

func backUpAPayment(t *testing.T, settings ...string) string {
	_, s := startCluster(t, local.Config{Nodes: 1, Settings: settings})
	dir := t.TempDir()
	s.ok("add", "a", "5", "--request-id", "x")
	s.backup(dir)
	return dir
}

func forgetARequestID(t *testing.T, s shell) {
	s.warns("pays again", "config", "set", "request.keep=1s", "history.keep=1s")
	eventually(t, "the standby forgot a request ID", func() bool {
		total, _, code := s.run("add", "smoke", "1", "--request-id", "s")
		return code == 0 && total != "1\n"
	})
	s.ok("config", "reset", "request.keep")
	s.ok("del", "smoke")
}

func TestRestoreTakesAClusterThatHasForgottenOnlyExpiredRequestIDs(t *testing.T) {
	t.Parallel()
	older := backUpAPayment(t, "request.keep=2s", "history.keep=2s") // the standby's 1 s has 2 s of grace
	_, s := startCluster(t, local.Config{Nodes: 1})
	forgetARequestID(t, s)
	s.restore(older)
	s.prints("5\n", "get", "a")
}

func TestRestoreRefusesAClusterThatHasForgottenLaterRequestIDs(t *testing.T) {
	t.Parallel()
	older := backUpAPayment(t)
	_, s := startCluster(t, local.Config{Nodes: 1})
	forgetARequestID(t, s)
	s.fails(1, "forgotten request IDs", "restore", "--from", older)
	s.ok("del", "smoke")
	s.restore(backUpAPayment(t))
	s.prints("5\n", "add", "a", "5", "--request-id", "x")
}

func TestPruneSparesWhatAnUnfinishedRestoreNeeds(t *testing.T) {
	t.Parallel()
	const spans, each = 20, 2000
	c, s := startCluster(t, local.Config{Nodes: 1})
	dir := writeBackup(t, spans, each, "old")
	bucket, err := backup.Open(dir)
	must(t, err)
	must(t, backup.WriteManifest(t.Context(), bucket, &backup.Manifest{Cluster: "old o", Timestamp: 20, Spans: []*backup.Span{{Timestamp: 20}}}))
	first := s.command("restore", "--from", dir, "--at", "9")
	must(t, first.Start())
	done := make(chan error, 1)
	go func() { done <- first.Wait() }()
	eventually(t, "the restore began", func() bool {
		holds, _ := filepath.Glob(filepath.Join(dir, "restoring-*"))
		return len(holds) > 0 || len(done) > 0 || len(s.ranges()) > 1
	})
	c.Node(0).Pause()
	s.run("backup", "prune", dir, "--before", "30")
	c.Node(0).Resume()
	must(t, <-done)
	s.prints(fmt.Sprintln(spans*each), "scan", "", "", "--count")
	s.mentions("The oldest time left is 20 ", "backup", "prune", dir, "--before", "30")
}
