package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

func TestDelRangeHasOneTimestamp(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("range", "split", "j/1", "j/2", "j/3")
	type deletion struct {
		First     int64 `json:"first_timestamp,string"`
		Timestamp int64 `json:"timestamp,string"`
	}
	for _, flags := range [][]string{nil, {"--request-id", "purge"}} {
		for i := range 4 {
			s.ok("put", fmt.Sprint("j/", i), "paid")
		}
		d := decode[deletion](s, "first_timestamp timestamp", append([]string{"del-range", "--prefix", "j/"}, flags...)...)
		if flags == nil && d.First != d.Timestamp {
			t.Errorf("the delete has the timestamps %v", d)
		}
		s.prints("0\n", "scan", "--prefix", "j/", "--count", "--at", fmt.Sprint(d.Timestamp))
		s.prints("4\n", "scan", "--prefix", "j/", "--count", "--at", fmt.Sprint(d.First-1))
	}
}

// The second range is written after the first one's delete, so no one state has all that was lost.
func TestRunbookUndoesADeleteBesideWriters(t *testing.T) {
	t.Parallel()
	cluster, s := startCluster(t, local.Config{Nodes: 1})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	s.ok("range", "split", "j/m")
	for _, key := range []string{"j/a", "j/closed", "j/n", "j/twice"} {
		s.ok("put", key, "old")
	}
	s.ok("del", "j/closed")
	var first int64
	last, err := c.DeleteSpan(t.Context(), []byte("j/"), []byte("j0"), client.RequestID("mistake"), client.EachPiece(func(p client.Piece) error {
		if first == 0 {
			first = p.Timestamp
			s.ok("del", "j/twice")
			for _, key := range []string{"j/n", "j/twice", "j/z"} {
				s.ok("put", key, "new")
			}
		}
		return nil
	}))
	must(t, err)
	s.ok("put", "j/later", "new")
	s.ok("del", "j/later")

	export, file := []string{"export", "--prefix", "j/", "--deleted-from", fmt.Sprint(first)}, filepath.Join(t.TempDir(), "deleted.jsonl")
	s.mentions("j/later", export...)
	must(t, os.WriteFile(file, []byte(s.ok(append(export, "--at", fmt.Sprint(last))...)), 0o600))
	if _, said, code := s.run("import", file); code != 3 || !strings.Contains(said, `j/twice had "old"`) || !strings.Contains(said, "Wrote 4 keys.") {
		t.Errorf("the import exits with %d, and says %s", code, said)
	}
	s.prints("j/a\told\nj/n\tnew\nj/twice\tnew\nj/z\tnew\n", "scan", "--prefix", "j/")
	s.fails(2, "later than --at", append(export, "--at", fmt.Sprint(first-1))...)
	if got := s.ok("export", "--prefix", "k/", "--deleted-from", fmt.Sprint(first)); strings.TrimSpace(got) != "" {
		t.Errorf("a span with no deletes has %s", got)
	}
}

// An import of such rows would replace each value with an empty one.
func TestScanOfKeysOnlyHasNoValues(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "a", "100")
	if got := s.ok("scan", "", "", "--keys-only", "--json"); strings.Contains(got, "value") || !strings.Contains(got, `"key":"a"`) {
		t.Errorf("it prints %s", got)
	}
}
