package main

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// The second range is written after the first one's delete.
func TestOneRestoreUndoesADeleteBesideWriters(t *testing.T) {
	t.Parallel()
	cluster, s := startCluster(t, local.Config{Nodes: 1})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	place := t.TempDir()
	s.ok("range", "split", "j/m")
	s.ok("put", "j/a", "old")
	s.ok("put", "j/b", "rightly deleted")
	s.ok("backup", "--to", place)
	s.ok("del", "j/b")
	var first int64
	last, err := c.DeleteSpan(t.Context(), []byte("j/"), []byte("j0"), client.RequestID("mistake"), client.EachPiece(func(p client.Piece) error {
		if first == 0 {
			s.ok("put", "j/z", "new")
		}
		first = cmp.Or(first, p.Timestamp)
		return nil
	}))
	must(t, err)
	s.ok("backup", "--to", place, "--full")
	s.ok("restore", "--from", place, "--prefix", "j/", "--deleted-from", fmt.Sprint(first), "--at", fmt.Sprint(last))
	s.prints("j/a\told\nj/z\tnew\n", "scan", "--prefix", "j/")
}
