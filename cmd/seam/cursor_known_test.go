//go:build knownbugs

package main

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestReaderOfARestoredClusterIsToldThatItsCursorIsGone(t *testing.T) {
	if knownbug.Shows(t, "cursor-begins-anew-after-a-restore") {
		return
	}
	_, old := startCluster(t, local.Config{Nodes: 1})
	_, s := startCluster(t, local.Config{Nodes: 1})
	place, create := t.TempDir(), []string{"cursor", "create", "w", "--prefix", "j/"}
	old.ok(create...)
	old.ok("put", "j/unread", "paid")
	old.ok("backup", "--to", place)
	s.ok("restore", "--from", place)
	if _, _, code := s.run(create...); code == 0 {
		t.Error("the cursor begins anew, after a change that its reader has not had")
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
