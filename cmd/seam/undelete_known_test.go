//go:build knownbugs

package main

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The second range is written after the first one's delete.
func TestOneRestoreUndoesADeleteBesideWriters(t *testing.T) {
	if knownbug.Shows(t, "undelete-from-a-backup") {
		return
	}
	cluster, s := startCluster(t, local.Config{Nodes: 1})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	must(t, err)
	defer c.Close()
	place := t.TempDir()
	s.ok("range", "split", "j/m")
	s.ok("put", "j/a", "old")
	s.ok("backup", "--to", place)
	var first int64
	_, err = c.DeleteSpan(t.Context(), []byte("j/"), []byte("j0"), client.RequestID("mistake"), client.EachPiece(func(p client.Piece) error {
		if first == 0 {
			s.ok("put", "j/z", "new")
		}
		first = cmp.Or(first, p.Timestamp)
		return nil
	}))
	must(t, err)
	s.ok("backup", "--to", place)
	s.ok("restore", "--from", place, "--prefix", "j/", "--at", fmt.Sprint(first-1))
	s.prints("j/a\told\nj/z\tnew\n", "scan", "--prefix", "j/")
}
