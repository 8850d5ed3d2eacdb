//go:build knownbugs

package main

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The old cluster is ahead because it has gone on serving. A clock that jumped after its last backup does the same.
func TestFeedRefusesABareTimestampOfAnotherCluster(t *testing.T) {
	if knownbug.Shows(t, "bare-timestamp-after-a-restore") {
		return
	}
	_, old := startCluster(t, local.Config{Nodes: 1})
	cluster, s := startCluster(t, local.Config{Nodes: 1})
	place := t.TempDir()
	old.ok("backup", "--to", place)
	s.ok("restore", "--from", place)
	unread := decode[item](s, "timestamp", "put", "j/unread", "paid").Timestamp
	var reached int64
	eventually(t, "the old cluster passes that write", func() bool {
		reached = decode[item](old, "timestamp", "put", "j/lost", "paid").Timestamp
		return reached > unread
	})
	eventually(t, "the new one follows", func() bool { return decode[item](s, "timestamp", "put", "k", "").Timestamp > reached })
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	for _, err := range c.Watch(t.Context(), []byte("j/"), []byte("j0"), client.WatchOptions{After: reached}) {
		if err == nil {
			t.Error("the feed resumes after a change that its reader has not had")
		}
		break
	}
}

func TestMergeAtACursorsBoundIsRefused(t *testing.T) {
	if knownbug.Shows(t, "merge-at-a-bound-waits") {
		return
	}
	_, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("cursor", "create", "w", "--prefix", "j/")
	eventually(t, "the range is cut at the cursor", func() bool { return strings.HasPrefix(s.layout(), "-j/ ") })
	if _, said, code := s.run("range", "merge", "a", "--timeout", "5s"); code == 4 || !strings.Contains(said, "cursor") {
		t.Errorf("the merge exits with %d, and says %s", code, said)
	}
}
