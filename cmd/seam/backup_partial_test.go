package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// All ranges have five replicas, but for the one that loses two of its three.
func TestBackupGoesOnBesideALostRange(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 5, Settings: []string{"history.keep=1s"}})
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
	dir, large := t.TempDir(), strings.Repeat("x", 100<<10)
	put := func(key, value string) int64 { return decode[item](s, "timestamp", "put", key, value).Timestamp }
	put("z/1", large)
	s.ok("backup", "--to", dir, "--follow", "--detach")
	put("m/1", large)
	put("m/1", "just before") // which the backup has yet to copy, and the range would collect
	down := []*local.Node{c.Node(slices.Index(c.Endpoints(), holders[0])), c.Node(slices.Index(c.Endpoints(), holders[1]))}
	for _, n := range down {
		n.Kill()
	}

	first := put("z/1", "first")
	put("z/1", large)
	last := put("z/1", "last")
	eventually(t, "the healthy ranges are backed up", func() bool {
		time.Sleep(200 * time.Millisecond)
		return s.followingJob().Partial > last
	})
	s.mentions(`do not answer, from "m/" on`, "status")
	eventually(t, "their history is collected", func() bool { return s.watchUntil("checkpoint", "--prefix", "z/", "--from", fmt.Sprint(first)) == "" })
	s.ok("restore", "--from", dir, "--prefix", "z/", "--as", "latest/")
	s.ok("restore", "--from", dir, "--prefix", "z/", "--as", "then/", "--at", fmt.Sprint(first))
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
	restored.prints("m/1\tjust before\nz/1\tfirst\n", "scan", "", "")
}
