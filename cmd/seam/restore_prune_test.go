package main

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// restoreBesideAPrune restores a prefix from the older of two full backups, and prunes when that first asks for data.
// The command may only read the place, and so may as many of the nodes.
func restoreBesideAPrune(t *testing.T, readers int) {
	const readOnly = "AWS_SESSION_TOKEN=reader"
	server := fakes3.Start(false)
	t.Cleanup(server.Close)
	_, s := startCluster(t, local.Config{Nodes: 3, Prepare: func(n *local.Node, cmd *exec.Cmd) {
		if cmd.Env = append(cmd.Environ(), fakes3.Env...); n.Index < readers {
			cmd.Env = append(cmd.Env, readOnly)
		}
	}})
	s.env = append(s.env, fakes3.Env...)
	place, reader := server.Place("ledger"), s
	reader.env = append(slices.Clone(s.env), readOnly)
	s.ok("put", "a", "old")
	s.backup(place)
	at := s.stretches(place)[0].To
	s.ok("put", "a", "new")
	s.backup(place, "--full")

	prune := sync.OnceValue(s.command("backup", "prune", place, "--before", s.stretches(place)[0].To).Run)
	server.Fail(func(r *http.Request) fakes3.Fault {
		if r.Header.Get("X-Amz-Security-Token") == "reader" && r.Method != http.MethodGet && r.Method != http.MethodHead {
			return fakes3.Denied
		}
		return fakes3.None
	})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/data-") {
			_ = prune() // which is asked again below
		}
		server.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	place = place[:strings.Index(place, "?")] + "?endpoint=" + front.URL
	if _, stderr, code := reader.run("restore", "--from", place, "--at", at, "--prefix", "a", "--as", "b"); code != 0 {
		t.Fatalf("exit %d: %s", code, stderr)
	}
	must(t, prune())
	s.prints("old\n", "get", "b")
	if files := strings.Join(server.Files(), " "); strings.Contains(files, "restoring-") {
		t.Errorf("the hold is left: %s", files)
	}
}

func TestOneNodeThatMayWriteKeepsAPruneFromARestore(t *testing.T) {
	t.Parallel()
	restoreBesideAPrune(t, 2)
}
