package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

type followingJob struct {
	Timestamp int64 `json:",string"`
	Unchanged int64 `json:"unchanged_through,string"`
	Partial   int64 `json:"partial_through,string"`
	Error     string
}

// followingJob is zero until the node that is asked has heard of the job.
func (s shell) followingJob() followingJob {
	return append(decode[struct{ Backups []followingJob }](s, "cluster", "status").Backups, followingJob{})[0]
}

func TestIdleClusterWritesAlmostNoBackups(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("backup", "--to", dir, "--follow", "--detach")
	passes := func() (j followingJob) {
		eventually(t, "a round writes nothing", func() bool {
			time.Sleep(200 * time.Millisecond)
			j = s.followingJob()
			return j.Unchanged > j.Timestamp
		})
		return j
	}
	before := passes()
	if later, _ := filepath.Glob(filepath.Join(dir, fmt.Sprint("*-", before.Unchanged, "-*"))); len(later) > 0 {
		t.Errorf("it wrote %v", later)
	}
	s.ok("config", "set", "history.keep=7m")
	eventually(t, "a setting is backed up", func() bool { return s.followingJob().Timestamp > before.Timestamp })
	passes()
	written := decode[item](s, "timestamp", "put", "k", "after a pause").Timestamp
	eventually(t, "a write is backed up", func() bool { return s.followingJob().Timestamp >= written })
	s.ok("backup", "verify", dir)

	_, restored := startCluster(t, local.Config{Nodes: 1})
	if stdout, stderr, code := restored.run("restore", "--from", dir); code != 0 {
		t.Fatal(stdout, stderr)
	}
	restored.prints("after a pause\n", "get", "k")
	restored.mentions("7m", "config", "get", "history.keep")
}

func TestBackupListsLittleOfALargePlace(t *testing.T) {
	server := fakes3.Start(false)
	defer server.Close()
	for _, setting := range fakes3.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	_, s := startCluster(t, local.Config{Nodes: 1})
	to := server.Place("p")
	first := decode[item](s, "timestamp", "backup", "--to", to, "--pin", "0").Timestamp
	for i := range int64(3000) {
		old := "p/" + backup.Name{Since: 1, Timestamp: first - int64(24*time.Hour) - i}.File()
		server.Copy("p/"+backup.Name{Timestamp: first}.File(), old)
		server.Archive(old, "GLACIER")
	}
	var laterPages atomic.Int32
	server.Fail(func(r *http.Request) fakes3.Fault {
		if r.URL.Query().Get("continuation-token") != "" {
			laterPages.Add(1)
		}
		return fakes3.None
	})
	s.ok("backup", "--to", to)
	s.ok("backup", "stop", to)
	s.ok("backup", "--to", to, "--follow", "--detach")
	if laterPages.Load() > 0 {
		t.Errorf("it read %d pages of listings beyond their first", laterPages.Load())
	}
}
