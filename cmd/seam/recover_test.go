package main

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/local"
)

func TestRecoverFromOneSurvivor(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("range", "split", "f", "m")
	for _, key := range []string{"a", "g", "z"} {
		s.ok("put", key, "kept")
	}
	s.check() // so every replica has the writes
	a, b := c.Node(0), c.Node(1)
	s.fails(1, "is running", "range", "recover", a.Addr, "--yes")
	a.Kill()
	b.Kill()

	eventually(t, "status gave the reason", func() bool {
		out, _, _ := s.run("status")
		return strings.Contains(out, "UNAVAILABLE: 3 ranges") && s.status().node(a.Addr).Leaders == 0
	})
	eventually(t, "the survivor was not ready", func() bool {
		metrics, err := c.Node(2).Metrics(t.Context())
		return err == nil && metrics["seam_ready"] == 0 && metrics["seam_cluster_ranges_unavailable"] == 3
	})
	s.fails(1, "would have no majority", "node", "remove", "--force", a.Addr)
	s.fails(1, "name it as lost too", "range", "recover", a.Addr, "--yes")
	s.mentions("WRITES MAY BE LOST AFTER", "range", "recover", a.Addr, b.Addr, "--dry-run")
	s.fails(1, "nothing was changed", "range", "recover", a.Addr, b.Addr)
	s.stdin = "recover\n"
	s.mentions("Every range serves", "range", "recover", a.Addr, b.Addr)
	s.mentions("none is rebuilt", "range", "recover", a.Addr, b.Addr, "--yes")
	s.prints("kept\n", "get", "g")
	s.ok("put", "g", "new")
	s.ok("range", "split", "c") // which needs the first range's counter

	// The old disks turn up together. They are a majority of the old ranges, and count for nothing.
	old := s.status().node(c.Node(2).Addr).ID
	for range 2 { // the second time, the fence on their disks stops them
		refusals := make(chan string, 2)
		for _, n := range []*local.Node{a, b} {
			cmd, log := n.Command(), new(strings.Builder)
			cmd.Stdout, cmd.Stderr = log, log
			must(t, cmd.Start())
			defer cmd.Process.Kill()
			go func() { cmd.Wait(); refusals <- log.String() }()
		}
		eventually(t, "the old nodes exited", func() bool {
			s.prints("new\n", "get", "g")
			return len(refusals) == 2
		})
		for _, n := range []*local.Node{a, b} {
			_, fenced := os.Stat(filepath.Join(n.Dir, "FENCED"))
			_, aside := os.Stat(filepath.Join(n.Dir, "store.aside"))
			if log := <-refusals; fenced != nil || aside == nil || !strings.Contains(log, "start this node with an empty folder") {
				t.Fatalf("%v, %v:\n%s", fenced, aside, log)
			}
		}
	}
	must(t, errors.Join(a.Wipe(), b.Wipe()))
	must(t, a.Start(t.Context()))
	must(t, b.Start(t.Context()))
	eventually(t, "the ranges had three replicas again", func() bool {
		return !slices.ContainsFunc(s.ranges(), func(r listedRange) bool { return len(r.Replicas) != 3 }) && s.status().node(c.Node(2).Addr).ID == old
	})
	s.prints("new\n", "get", "g")
	if r := s.check(); r.Keys != 3 || s.layout() != "-c c-f f-m m-" {
		t.Errorf("%+v in %s", r, s.layout())
	}
}

// After a power cut, the nodes that hold the only range are the last to return.
func TestRangeThatNoLiveNodeKnows(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("put", "k", "kept")
	spare, err := c.Add(t.Context())
	must(t, err)
	s = newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+spare.Addr)
	eventually(t, "the new node knew the others", func() bool {
		out, _, _ := s.run("status")
		return strings.Contains(out, "4 of 4 nodes live")
	})
	holders := s.ranges()[0].Replicas
	other := c.Node(slices.IndexFunc(c.Endpoints(), func(addr string) bool { return !slices.Contains(holders, addr) }))
	s.ok("node", "remove", "--cancel", other.Addr) // which has it save its list of peers now
	for _, n := range c.Nodes() {
		n.Kill()
	}
	must(t, other.Start(t.Context()))
	s = newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+other.Addr)

	s.mentions("UNAVAILABLE: no node that is up is known to hold", "status")
	s.fails(1, "no node that answers knows where", "node", "remove", "--force", holders[0])
	s.fails(1, "no range has confirmed", "node", "remove", holders[0])

	// One starts without its volume, which may yet be found.
	empty := c.Node(slices.Index(c.Endpoints(), holders[0]))
	must(t, os.RemoveAll(empty.Dir))
	must(t, empty.Start(t.Context()))
	eventually(t, "the empty node joined", func() bool {
		out, _, _ := s.run("status")
		return strings.Contains(out, "2 of 4 nodes live")
	})
	s.fails(1, "may hold newer data", "range", "recover", "--yes", "--allow-empty", holders[1], holders[2])

	s.fails(1, "--allow-empty", append([]string{"range", "recover", "--yes"}, holders...)...)
	s.mentions("ALL ITS DATA IS LOST", append([]string{"range", "recover", "--yes", "--allow-empty"}, holders...)...)
	s.prints("", "scan", "", "")
	s.ok("put", "k", "new")
}

// The survivor's disk goes back in time while the question stands, so the recovery would lose more than it has shown.
func TestRecoveryStopsIfItsPlanChangesAfterItAsks(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	survivor, backup := c.Node(2), t.TempDir()
	s.ok("put", "k", "old")
	s.check()
	survivor.Kill()
	must(t, os.CopyFS(backup, os.DirFS(survivor.Dir)))
	must(t, survivor.Start(t.Context()))
	s.ok("put", "k", "new")
	operator := admin.New([]string{survivor.Addr}, nil)
	defer operator.Close()
	eventually(t, "the survivor had the write", func() bool {
		got, _ := operator.Read(t.Context(), survivor.Addr, &seampb.Read{Key: []byte("k"), Mode: seampb.Read_RECENT})
		return string(got.GetItem().GetValue()) == "new"
	})
	c.Node(0).Kill()
	c.Node(1).Kill()
	args := []string{"range", "recover", c.Node(0).Addr, c.Node(1).Addr}
	planned := func() bool {
		out, _, _ := s.run(append(args, "--dry-run")...)
		return strings.Contains(out, "WRITES MAY BE LOST AFTER")
	}
	eventually(t, "there was a plan", planned)

	question, agree := s.startRecovery(args...)
	survivor.Kill()
	must(t, errors.Join(os.RemoveAll(survivor.Dir), os.CopyFS(survivor.Dir, os.DirFS(backup)), survivor.Start(t.Context())))
	eventually(t, "there was another plan", planned)
	if rest, err := agree(); err == nil || !strings.Contains(rest, "nothing was changed: the plan has changed") {
		t.Errorf("the command's output was:\n%s%s", question, rest)
	}
}

// The plan rebuilds nothing, and a second node sets its store aside while the question stands.
func TestRecoveryGivesUpNoDamagedStoreUnnamed(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("put", "k", "kept")
	s.check()
	dead, damaged := c.Node(0), c.Node(1)
	args := []string{"range", "recover", dead.Addr}
	shows := func(text string) func() bool {
		return func() bool {
			out, _, _ := s.run(append(args, "--dry-run")...)
			return strings.Contains(out, text)
		}
	}
	dead.Kill()
	eventually(t, "the plan was empty", shows("none is rebuilt"))
	question, agree := s.startRecovery(args...)

	damaged.Kill()
	manifests, err := filepath.Glob(filepath.Join(damaged.Dir, "store", "state", "MANIFEST-*"))
	must(t, err)
	for _, path := range manifests {
		must(t, os.WriteFile(path, []byte(strings.Repeat("damage", 20)), 0o600))
	}
	must(t, damaged.Start(t.Context()))
	eventually(t, "a dry run showed the cost of giving it up", shows("WRITES MAY BE LOST AFTER"))
	if rest, err := agree(); err == nil {
		t.Fatalf("the command's output was:\n%s%s", question, rest)
	}
	s.fails(1, "name it as lost too", append(args, "--dry-run")...)
	s.fails(1, "name it as lost too", append(args, "--yes")...)
	s.mentions("Every range serves", append(args, damaged.Addr, "--yes")...)
	s.prints("kept\n", "get", "k")
}

// startRecovery runs the command up to its question. agree answers that, and waits for the rest.
func (s shell) startRecovery(args ...string) (question string, agree func() (string, error)) {
	cmd := s.command(args...)
	cmd.Stdin = nil
	answer, err := cmd.StdinPipe()
	must(s.T, err)
	stdout, err := cmd.StdoutPipe()
	must(s.T, err)
	cmd.Stderr = cmd.Stdout
	must(s.T, cmd.Start())
	output := bufio.NewReader(stdout)
	question, err = output.ReadString('"')
	must(s.T, err)
	return question, func() (string, error) {
		_, err := io.WriteString(answer, "recover\n")
		must(s.T, errors.Join(err, answer.Close()))
		rest, _ := io.ReadAll(output)
		return string(rest), cmd.Wait()
	}
}
