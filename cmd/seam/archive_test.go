package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

func TestArchiveGoesToS3AndComesBackAsAnExport(t *testing.T) {
	t.Parallel()
	server := fakes3.Start(false)
	defer server.Close()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.env = append(s.env, fakes3.Env...)
	for i := range 100 {
		s.stdin += fmt.Sprintf(`{"key":"j/%d","value":"é\"\n%[1]d"}`+"\n", i)
	}
	s.stdin += `{"key_base64":"ai//","value_base64":"/w=="}` + "\n" + `{"key":"j/empty","value":""}` + "\n" + `{"key":"k","value":"stays"}`
	s.ok("import", "-")
	to, export := server.Place("ledger"), s.ok("export", "--prefix", "j/")

	s.fails(2, "--prefix is empty", "archive", "--prefix", "", "--to", to)
	s.fails(2, "required", "archive", "--to", to)
	s.fails(2, "not supported", "archive", "--prefix", "j/", "--to", "gs://bucket")
	s.fails(1, "nothing has been archived", "archive", "cat", "--from", to)
	for i, why := range []string{"whether it is encrypted", "does not give back"} { // in this order, since the second marks the place
		lists := i == 1
		server.Fail(func(r *http.Request) fakes3.Fault {
			if r.Method == http.MethodGet && !(lists && r.URL.Query().Has("prefix")) {
				return fakes3.Denied
			}
			return fakes3.None
		})
		s.fails(1, why, "archive", "--prefix", "j/", "--to", to)
		s.prints(export, "export", "--prefix", "j/")
	}

	lost := map[string]bool{}
	server.Fail(func(r *http.Request) fakes3.Fault {
		if r.Method == http.MethodPut && !lost[r.URL.Path] {
			lost[r.URL.Path] = true
			return fakes3.AnswerLost
		}
		return fakes3.None
	})
	if got := decode[struct{ Keys int }](s, "keys timestamp", "archive", "--prefix", "j/", "--to", to); got.Keys != 102 {
		t.Error(got)
	}
	s.prints("k\tstays\n", "scan", "", "")
	s.prints("Archived 0 keys.\n", "archive", "--prefix", "j/", "--to", to)
	s.prints(export, "archive", "cat", "--from", to, "--prefix", "j/")
	for _, file := range server.Files() {
		if !strings.HasSuffix(file, ".saved") {
			server.Archive(file, "GLACIER")
		}
	}
	s.fails(1, "since it is archived", "archive", "cat", "--from", to)
}

func TestImportOfAnArchiveGivesEachKeyItsLastValue(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	to := t.TempDir()
	for _, value := range []string{"old", "new"} {
		s.ok("put", "j/1", value)
		s.ok("put", "j/2", value)
		s.ok("archive", "--prefix", "j/", "--to", to)
	}
	s.stdin = s.ok("archive", "cat", "--from", to)
	s.prints("Wrote 2 keys.\n", "import", "-")
	s.prints("j/1\tnew\nj/2\tnew\n", "scan", "", "")
}

func TestExpiryTakesNoEmptyBoundByMistake(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.fails(2, "--from-start", "policy", "set", "", "", "--expire-after", "24h")
	s.fails(2, "--to-end", "policy", "set", "s/", "", "--expire-after", "24h")
	s.prints("[]\n", "policy", "list", "--json")
	s.mentions("24h", "policy", "set", "s/", "", "--expire-after", "24h", "--to-end")
	s.prints("[]\n", "policy", "set", "", "", "--expire-after", "0", "--json")
}

// A restore has undone a wrong value that was archived, and the restored cluster archives the right one.
func TestArchiveOfTwoClustersGivesWhatWasSavedLast(t *testing.T) {
	t.Parallel()
	_, old := startCluster(t, local.Config{Nodes: 1})
	place, to := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	old.ok("put", "j/1", "right")
	old.backup(place)
	old.ok("put", "j/1", "wrong")
	old.ok("archive", "--prefix", "j/", "--to", to)
	_, s := startCluster(t, local.Config{Nodes: 1})
	first := decode[struct{ Cluster string }](old, "cluster", "status").Cluster
	s.restore(place)
	s.ok("archive", "--prefix", "j/", "--to", to)

	s.mentions(`"wrong"`, "archive", "cat", "--from", to, "--cluster", first)
	s.fails(1, "has archived nothing", "archive", "cat", "--from", to, "--cluster", "misspelled")
	s.fails(1, "nothing has been archived", "archive", "cat", "--from", filepath.Dir(to))
	printed, said, _ := s.run("archive", "cat", "--from", to)
	if !strings.Contains(said, "from the clusters "+first+", ") {
		t.Errorf("it says %q", said)
	}
	s.feeding(printed).ok("import", "-")
	s.prints("right\n", "get", "j/1")
	s.backup(to)
	s.mentions("leaves out the place's archive", "backup", "verify", to)
}

// The folder looks the same without its mount, as it does in a container.
func TestRestoredClusterDoesNotBeginItsArchiveAnew(t *testing.T) {
	t.Parallel()
	_, old := startCluster(t, local.Config{Nodes: 1})
	place, to := t.TempDir(), filepath.Join(t.TempDir(), "ledger")
	old.ok("archive", "--prefix", "j/", "--to", to)
	old.ok("put", "j/1", "kept")
	old.backup(place)
	_, restored := startCluster(t, local.Config{Nodes: 1})
	restored.restore(place)
	must(t, os.Rename(to, to+".away"))
	for _, s := range []shell{old, restored} {
		s.fails(1, "a mount is missing", "archive", "--prefix", "j/", "--to", to)
		s.prints("kept\n", "get", "j/1")
	}
	must(t, os.Rename(to+".away", to))
	restored.prints("Archived 1 key.\n", "archive", "--prefix", "j/", "--to", to)
}
