package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
)

func TestRestoreHasTheSettingsAndPoliciesOfItsTime(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.backup(dir)
	s.ok("config", "set", "request.keep=72h", "history.keep=9m")
	s.ok("config", "reset", "history.keep")
	s.ok("policy", "set", "--prefix", "dropped, too/", "--replicas", "3")
	s.ok("policy", "drop", "b", "")
	s.ok("policy", "set", "--prefix", "acct/", "--replicas", "3")
	at := fmt.Sprint(decode[item](s, "timestamp", "put", "a", "1").Timestamp)
	policies, settings := s.ok("policy", "list", "--json"), s.ok("config", "get")
	s.warns("pays again", "config", "set", "request.keep=10s", "history.keep=7m")
	s.ok("policy", "drop", "--prefix", "acct/")
	s.ok("policy", "set", "--prefix", "later/", "--replicas", "3")
	s.backup(dir)

	_, s = startCluster(t, local.Config{Nodes: 1})
	s.restore(dir, "--at", at)
	s.prints(policies, "policy", "list", "--json")
	if all := s.ok("config", "get") + s.ok("audit"); !strings.Contains(all, "request.keep=72h") || strings.Contains(all, "7m") || strings.Contains(all, "later/") {
		t.Errorf("the settings and the audit trail are\n%s", all)
	}
	s.mentions("72h", "config", "get", "request.keep")

	_, s = startCluster(t, local.Config{Nodes: 1})
	s.restore(dir)
	s.mentions("7m", "config", "get", "history.keep")
	s.mentions("later/", "policy", "list")

	dropUndos(t, dir)
	_, s = startCluster(t, local.Config{Nodes: 1})
	s.restore(dir, "--at", at)
	s.prints(policies, "policy", "list", "--json")
	s.prints(settings, "config", "get")
}

// dropUndos makes a place's latest manifest like one of ef3e152a.
func dropUndos(t *testing.T, dir string) {
	bucket, err := backup.Open(dir)
	must(t, err)
	m, err := backup.ReadManifest(t.Context(), bucket)
	must(t, err)
	undos := system.Records(m.System).Under(seampb.UndoPrefix)
	m.System = slices.DeleteFunc(m.System, func(r *seampb.SystemRecord) bool { return slices.Contains(undos, r) })
	for _, r := range system.Records(m.System).Under("audit/admin/") { // an entry's own time is only close to that of its change
		var e seampb.AuditEntry
		var u seampb.SystemUndo
		must(t, errors.Join(e.UnmarshalVT(r.Value), u.UnmarshalVT(undos.Get(seampb.UndoPrefix+filepath.Base(r.Key)))))
		e.Time = cmp.Or(u.Timestamp, e.Time)
		r.Value, _ = e.MarshalVT()
	}
	must(t, errors.Join(bucket.Delete(t.Context(), m.Name().File()), backup.WriteManifest(t.Context(), bucket, m)))
}

// The old cluster's clocks were ahead, and a consumer of its feed has a checkpoint after the time that is restored.
func TestRestoreGivesOutNoTimeThatTheOldClusterReached(t *testing.T) {
	t.Parallel()
	dir, reached := writeBackup(t, 1, 1, "old"), time.Now().Add(time.Hour).UnixNano()
	bucket, err := backup.Open(dir)
	must(t, err)
	must(t, backup.WriteManifest(t.Context(), bucket, &backup.Manifest{Cluster: "old o", Since: 9, Timestamp: reached, Spans: []*backup.Span{{Since: 9, Timestamp: reached}}}))
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.fails(2, "not a time ago", "restore", "--from", dir, "--at", "-1s")
	s.fails(2, "not a time ago", "restore", "--from", dir, "--at", "-1s", "--prefix", "000")
	s.restore(dir, "--at", "9")
	if wrote := int64(decode[item](s, "timestamp", "put", "a", "1").Timestamp); wrote <= reached {
		t.Errorf("a write has the timestamp %d, and the old cluster reached %d", wrote, reached)
	}
	s.fails(1, "too old", "watch", "", "", "--from", strconv.FormatInt(reached, 10))

	// A time ago is by the cluster's clock. By this machine's, it is before the backup.
	dir, reached = t.TempDir(), reached-int64(10*time.Minute)
	bucket, err = backup.Open(dir)
	must(t, err)
	must(t, backup.WriteManifest(t.Context(), bucket, &backup.Manifest{Cluster: "old o", Timestamp: reached, Spans: []*backup.Span{{Timestamp: reached}}}))
	s.fails(1, "it ends at", "restore", "--from", dir, "--at", "-1m", "--prefix", "000")
}

func TestRestoreUndoesAJumpOfTheClocks(t *testing.T) {
	t.Parallel()
	dir, jumped := writeBackup(t, 1, 1, "old"), time.Now().AddDate(1, 0, 0).UnixNano()
	bucket, err := backup.Open(dir)
	must(t, err)
	must(t, backup.WriteManifest(t.Context(), bucket, &backup.Manifest{Cluster: "old o", Timestamp: jumped, Spans: []*backup.Span{{Timestamp: jumped}}}))
	_, s := startCluster(t, local.Config{Nodes: 1})
	if _, stderr, code := s.run("restore", "--from", dir, "--at", "9"); code != 0 || !strings.Contains(stderr, "had jumped") {
		t.Fatalf("exit %d: %s", code, stderr)
	}
	if wrote := time.Unix(0, int64(decode[item](s, "timestamp", "put", "a", "1").Timestamp)); time.Until(wrote) > time.Hour {
		t.Errorf("a write has the time %v", wrote)
	}
	s.fails(1, "future", "watch", "", "", "--from", strconv.FormatInt(jumped, 10))
}

// The old cluster's time was an hour ahead, and it served for ten minutes after its last backup.
func TestRestoreGivesOutNoTimeThatTheOldClusterMayHaveReachedSince(t *testing.T) {
	t.Parallel()
	dir, written := t.TempDir(), time.Now().Add(-10*time.Minute)
	m := &backup.Manifest{Cluster: "old", Timestamp: written.Add(time.Hour).UnixNano()}
	m.Spans = []*backup.Span{{Timestamp: m.Timestamp}}
	bucket, err := backup.Open(dir)
	must(t, err)
	must(t, backup.WriteManifest(t.Context(), bucket, m))
	must(t, os.Chtimes(filepath.Join(dir, m.Name().File()), written, written))
	checkpoint := time.Now().Add(time.Hour - time.Second).UnixNano()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.restore(dir)
	if wrote := int64(decode[item](s, "timestamp", "put", "a", "1").Timestamp); wrote <= checkpoint {
		t.Errorf("a write has the timestamp %d, and the old cluster reached %d", wrote, checkpoint)
	}
	s.fails(1, "too old", "watch", "", "", "--from", strconv.FormatInt(checkpoint, 10))
}

func TestLeadOutlastsACopyOfThePlace(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.backup(first)
	_, s = startCluster(t, local.Config{Nodes: 1})
	s.fails(2, "--ahead is from", "restore", "--from", first, "--ahead", "3h")
	least := time.Now().Add(5 * time.Minute).UnixNano()
	s.restore(first, "--ahead", "5m")
	if wrote := int64(decode[item](s, "timestamp", "put", "a", "1").Timestamp); wrote < least {
		t.Errorf("a write has the timestamp %d, before %d", wrote, least)
	}
	s.backup(second)

	manifests, err := filepath.Glob(filepath.Join(second, "manifest-*"))
	must(t, err)
	copied := time.Now().Add(time.Hour)
	must(t, os.Chtimes(manifests[0], copied, copied))
	nodes, _ := startCluster(t, local.Config{Nodes: 1})
	operator := admin.New(nodes.Endpoints(), nil)
	defer operator.Close()
	loaders, err := operator.FindLoaders(t.Context(), second, 0)
	if must(t, err); loaders.Lead < 4*time.Minute {
		t.Errorf("a restore finds a lead of %v", loaders.Lead)
	}
}
