package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// startWithAWeakRange gives all ranges five replicas, but for that of "m/". It returns two of the three nodes that have that.
func startWithAWeakRange(t *testing.T, cfg local.Config) (_ shell, down []*local.Node) {
	cfg.Nodes = 5
	c, s := startCluster(t, cfg)
	s.ok("policy", "set", "", "m/", "--replicas", "5")
	s.ok("policy", "set", "m0", "", "--replicas", "5")
	var holders []string
	eventually(t, "the ranges have their replicas", func() bool {
		r := s.ranges()
		if len(r) != 3 || len(r[0].Replicas) != 5 || len(r[1].Replicas) != 3 || len(r[2].Replicas) != 5 {
			return false
		}
		holders = r[1].Replicas
		return s.status().UnderReplicated == 0
	})
	return s, []*local.Node{c.Node(slices.Index(c.Endpoints(), holders[0])), c.Node(slices.Index(c.Endpoints(), holders[1]))}
}

func TestBackupGoesOnBesideALostRange(t *testing.T) {
	t.Parallel()
	s, down := startWithAWeakRange(t, local.Config{Settings: []string{"history.keep=1s"}})
	dir, large := t.TempDir(), strings.Repeat("x", 100<<10)
	put := func(key, value string) int64 { return decode[item](s, "timestamp", "put", key, value).Timestamp }
	put("z/1", large)
	put("m0", "beside the range")
	s.ok("backup", "--to", dir, "--follow", "--detach")
	put("m/1", large)
	put("m/1", "just before") // which the backup has yet to copy, and the range would collect
	for _, n := range down {
		n.Kill()
	}

	first := put("z/1", "first")
	put("z/1", large)
	last := put("z/1", "last")
	s.awaitPartial(last)
	s.mentions(`do not answer, from "m/" on`, "status")
	eventually(t, "their history is collected", func() bool { return s.watchUntil("checkpoint", "--prefix", "z/", "--from", fmt.Sprint(first)) == "" })
	s.mentions("The backup is of ", "restore", "--from", dir, "--prefix", "z/", "--as", "latest/")
	s.ok("restore", "--from", dir, "--prefix", "z/", "--as", "then/", "--at", fmt.Sprint(first))
	s.warns("some ranges had no majority", "restore", "--from", dir, "--prefix", "m", "--as", "older/")
	s.prints("last\n", "get", "latest/1")
	s.prints("first\n", "get", "then/1")
	s.fails(1, "does not cover", "restore", "--from", dir, "--prefix", "m/", "--at", fmt.Sprint(last))

	for _, n := range down {
		must(t, n.Start(t.Context()))
	}
	back := put("m/2", "afterwards")
	eventually(t, "the backup is whole", func() bool {
		time.Sleep(200 * time.Millisecond)
		j := s.followingJob()
		return j.Timestamp > back && j.Error == ""
	})
	s.ok("backup", "verify", dir)
	if stretches := decode[[]struct{ Full []string }](s, "full", "backup", "list", dir); len(stretches) != 1 || len(stretches[0].Full) != 1 {
		t.Errorf("the place has %v", stretches)
	}
	_, restored := startCluster(t, local.Config{Nodes: 1})
	if stdout, stderr, code := restored.run("restore", "--from", dir, "--at", fmt.Sprint(first)); code != 0 {
		t.Fatal(stdout, stderr)
	}
	restored.prints("m/1\tjust before\nm0\tbeside the range\nz/1\tfirst\n", "scan", "", "")
}

func (s shell) awaitPartial(after int64) {
	eventually(s.T, "the healthy ranges are backed up", func() bool {
		time.Sleep(200 * time.Millisecond)
		return s.followingJob().Partial > after
	})
}

// The place holds a round up until the range has closed its time, and lost its majority.
func TestFollowingGoesOnIfARangeIsLostAmidARound(t *testing.T) {
	t.Parallel()
	server := fakes3.Start(false)
	t.Cleanup(server.Close)
	s, down := startWithAWeakRange(t, local.Config{Prepare: func(_ *local.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), fakes3.Env...) }})
	s.backup(server.Place("ledger"), "--follow", "--detach")
	server.Fail(func(r *http.Request) fakes3.Fault {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/data-") {
			return fakes3.Denied
		}
		return fakes3.None
	})
	s.ok("put", "m/1", "in the round")
	eventually(t, "the round has failed", func() bool { return s.followingJob().Error != "" })
	for _, n := range down {
		n.Kill()
	}
	server.Fail(func(*http.Request) fakes3.Fault { return fakes3.None })
	s.awaitPartial(decode[item](s, "timestamp", "put", "z/1", "later").Timestamp)
}

func TestFollowingBeginsAgainOnceAPartialBackupHasLostAFile(t *testing.T) {
	t.Parallel()
	s, down := startWithAWeakRange(t, local.Config{})
	dir := t.TempDir()
	s.backup(dir, "--follow", "--detach")
	for _, n := range down {
		n.Kill()
	}
	s.awaitPartial(0)
	written := decode[item](s, "timestamp", "put", "z/1", "paid").Timestamp
	s.awaitPartial(written)
	files, _ := filepath.Glob(filepath.Join(dir, "data-*"))
	must(t, os.Remove(files[len(files)-1]))
	s.fails(1, "data-", "backup", "verify", dir)
	for _, n := range down {
		must(t, n.Start(t.Context()))
	}
	eventually(t, "the backup is whole", func() bool {
		time.Sleep(200 * time.Millisecond)
		return s.followingJob().Timestamp > written
	})
	s.restores(dir, "z/1", "paid")
}
