package main

import (
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

func startBesideS3(t *testing.T) (_ *fakes3.Server, _ shell, place string) {
	server := fakes3.Start(false)
	t.Cleanup(server.Close)
	_, s := startCluster(t, local.Config{Nodes: 1, Prepare: func(_ *local.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), fakes3.Env...) }})
	s.env = append(s.env, fakes3.Env...)
	s.ok("put", "a", "paid")
	return server, s, server.Place("ledger")
}

// archive takes the files whose names begin with a prefix.
func archive(server *fakes3.Server, prefix, class string) {
	for _, key := range server.Files() {
		if strings.HasPrefix(key, "ledger/"+prefix) {
			server.Archive(key, class)
		}
	}
}

// A file that is listed as STANDARD stands for a tier that a listing does not show.
func TestBackupRestsOnNoArchivedFile(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		prefix, class string
		flags         []string
	}{
		"data":                        {"data-", "GLACIER", nil},
		"manifests":                   {"manifest-", "GLACIER", nil},
		"unseen, under a running job": {"data-", "STANDARD", []string{"--follow", "--detach"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, s, place := startBesideS3(t)
			s.backup(place, c.flags...)
			s.backup(place)
			archive(server, c.prefix, c.class)
			s.ok("put", "b", "paid later")
			s.backup(place)
			s.restores(place, "a", "paid")
			s.restores(place, "b", "paid later")
		})
	}
}

func TestFollowingBackupBeginsAnewOnceItsFilesAreArchived(t *testing.T) {
	t.Parallel()
	server, s, place := startBesideS3(t)
	s.backup(place, "--follow", "--detach")
	s.backup(place)
	archive(server, "data-", "GLACIER")
	eventually(t, "the place could restore again", func() bool {
		_, _, code := s.run("restore", "--from", place, "--prefix", "a", "--as", "restored/")
		return code == 0
	})
	s.prints("paid\n", "get", "restored/")
}

func TestBackupRestsOnNoFileThatThePlaceDenies(t *testing.T) {
	t.Parallel()
	server, s, place := startBesideS3(t)
	deny := func(which func(key string) bool) {
		server.Fail(func(r *http.Request) fakes3.Fault {
			if key := strings.TrimPrefix(r.URL.Path, "/backups/"); r.Method == http.MethodGet && strings.Contains(key, "/data-") && which(key) {
				return fakes3.Denied
			}
			return fakes3.None
		})
	}
	s.backup(place)
	old := server.Files()
	deny(func(key string) bool { return slices.Contains(old, key) })
	s.backup(place)
	s.restores(place, "a", "paid")

	deny(func(string) bool { return true })
	if _, stderr, code := s.run("backup", "--to", place); code == 0 || !strings.Contains(stderr, "AccessDenied") {
		t.Errorf("with all data denied, exit %d: %s", code, stderr)
	}
}

func TestArchivedBackupThatNothingRestsOnHoldsUpNothing(t *testing.T) {
	t.Parallel()
	server, s, place := startBesideS3(t)
	s.backup(place, "--pin", "0")
	old := server.Files()
	s.backup(place, "--pin", "0")
	for _, key := range old {
		server.Archive(key, "GLACIER")
	}
	s.backup(place, "--pin", "0")
	s.restores(place, "a", "paid")
	s.ok("backup", "prune", place, "--before", "-1ms")
	s.ok("backup", "verify", place)
}
