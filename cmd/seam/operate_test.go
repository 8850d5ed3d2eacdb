package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestRanges(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	expect := func(want string) {
		t.Helper()
		if got := s.layout(); got != want {
			t.Fatalf("the ranges are %q, want %q", got, want)
		}
	}
	expect("-")
	s.ok("put", "n", "some value")
	s.ok("range", "split", "t", "f", "m", "f", "x\xff")
	s.ok("range", "split", "m")
	expect(`-f f-m m-t t-x\xff x\xff-`)
	s.mentions(`["f", "t")`, "range", "merge", "g")
	decode[any](s, "id start end generation", "range", "merge", "")
	s.fails(1, "no right neighbor", "range", "merge", "z")
	expect(`-t t-x\xff x\xff-`)
	s.prints("some value\n", "get", "n")

	eventually(t, "the first range had a size", func() bool { return s.ranges()[0].LiveBytes > 0 })
	for _, r := range s.ranges() {
		if !slices.Equal(r.Replicas, slices.Sorted(slices.Values(c.Endpoints()))) || !slices.Contains(r.Replicas, r.Leader) || r.MergeStatus == "" {
			t.Errorf("%+v", r)
		}
	}
	s.mentions("the last range", "range", "list")
	eventually(t, "status counted the ranges", func() bool { return s.status().Ranges == 3 })
	s.mentions("3 of 3 nodes live", "status")
	if n := s.status().node(c.Node(0).Addr); n.ID == 0 || !n.Live || n.Replicas != 3 {
		t.Errorf("%+v", n)
	}
	s.mentions("Checked 3 ranges, 9 replicas and 1 key.\nOK", "check")

	page, err := http.Get(c.Node(1).URL() + "/api/cluster")
	must(t, err)
	defer page.Body.Close()
	var console struct{ Nodes, Ranges []any }
	if err := json.NewDecoder(page.Body).Decode(&console); err != nil || len(console.Nodes) != 3 || len(console.Ranges) != 3 {
		t.Errorf("the console shows %+v, %v", console, err)
	}
	checkMetrics(t, c)
}

func checkMetrics(t *testing.T, c *local.Cluster) {
	totals := map[string]float64{}
	for _, n := range c.Nodes() {
		metrics, err := n.Metrics(t.Context())
		must(t, err)
		for name := range strings.FieldsSeq(`seam_splits_total seam_merges_total seam_snapshots_applied_total
			seam_replicas_subsumed_total seam_snapshot_staged_bytes seam_follower_reads_total`) {
			value, ok := metrics[name]
			if totals[name] += value; !ok {
				t.Errorf("%s does not export %s", n, name)
			}
		}
	}
	if totals["seam_splits_total"] != 4 || totals["seam_merges_total"] != 2 {
		t.Errorf("after 4 splits and 2 merges: %v", totals)
	}
}

// With the smallest settings, ranges split by hand merge again while they are checked.
func TestCheckWhileRangesMerge(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 3, Settings: []string{
		"range.max-bytes=8KiB", "range.merge-after=1s", "log.max-entries=8", "history.keep=1s"}})
	for _, key := range []string{"k010", "k100", "k190"} {
		s.ok("put", key, "v")
	}
	s.ok(append([]string{"range", "split"}, numbered("k", 200)...)...)
	eventually(t, "all the ranges merged", func() bool {
		r := s.check()
		if r.Keys != 3 {
			t.Fatalf("%+v", r)
		}
		return r.Ranges == 1
	})
}

func TestNodesDown(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("range", "split", "m")
	s.ok("put", "k", "before")

	first := c.Node(0)
	first.Pause()
	s.ok("put", "k", "after")
	eventually(t, "status missed the node", func() bool {
		status := s.status()
		return !status.node(first.Addr).Live && status.UnderReplicated == 2 && status.Unavailable == 0
	})
	if r := s.check(); r.Replicas != 4 || !slices.Equal(r.Unreachable, []string{first.Addr}) {
		t.Errorf("%+v", r)
	}

	s.fails(1, "would have no majority", "node", "drain", c.Node(1).Addr)
	s.mentions("PARTIAL", "check", "--strict=false")
	s.fails(1, "could not see 2 replicas", "check")
	s.fails(1, "could not see 2 replicas", "check", "--strict")

	c.Node(1).Kill()
	eventually(t, "status showed the loss of a majority", func() bool { return s.status().Unavailable == 2 })
	s.fails(1, "could not be verified", "check", "--patience", "0s")
	s.fails(1, "gave up after 1s", "get", "k", "--timeout", "1s")
	if got := s.layout(); got != "-m m-" {
		t.Errorf("the ranges are %q", got)
	}

	first.Resume()
	must(t, c.Node(1).Start(t.Context()))
	s.prints("after\n", "get", "k")
	eventually(t, "all replicas were compared", func() bool { return s.check().Replicas == 6 })
}

func TestDrainAndRemove(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok(append([]string{"range", "split"}, numbered("k", 5)...)...)
	s.ok("put", "k003", "kept")
	addr := s.ranges()[0].Leader
	old := c.Node(slices.Index(c.Endpoints(), addr))

	s.fails(2, "name the node", "node", "drain")
	s.mentions("leads no ranges", "node", "drain", fmt.Sprint(s.status().node(addr).ID))
	if slices.ContainsFunc(s.ranges(), func(r listedRange) bool { return r.Leader == addr }) {
		t.Errorf("%s still leads: %+v", addr, s.ranges())
	}
	other := c.Endpoints()[(old.Index+1)%3]
	s.mentions("Do not stop both", "node", "drain", s.status().node(other).Machine)
	s.ok("node", "drain", other, "--cancel")
	if nodes := decode[[]listedNode](s, "id addr state machine", "node", "list"); len(nodes) != 3 {
		t.Errorf("%+v", nodes)
	}
	s.mentions("takes leaders again", "node", "drain", "--endpoints", addr, "--cancel")

	s.fails(1, "no node has", "node", "remove", "nowhere:1")
	s.fails(1, "add a node first", "node", "remove", addr)
	s.fails(1, "is running", "node", "remove", addr, "--force")
	_, err := c.Add(t.Context())
	must(t, err)
	eventually(t, "the new node was known", func() bool { return len(s.status().Nodes) == 4 })
	s.mentions("can be shut down for good", "node", "remove", addr)
	must(t, old.Stop(t.Context()))
	eventually(t, "the old node was forgotten", func() bool { return len(s.status().Nodes) == 3 })
	if r := s.check(); r.Replicas != 18 || r.Keys != 1 {
		t.Errorf("%+v", r)
	}
}

// B reboots while A is away. Nothing tells that from B's disk having been rolled back.
func TestForcedRemovalIsRefusedBesideARebootedNode(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("put", "k", "kept")
	a, b := c.Node(0), c.Node(1)
	a.Kill()
	b.Kill()
	must(t, b.ForgetSyncCounter())
	must(t, b.Start(t.Context()))
	eventually(t, "status said whom the node waits for", func() bool {
		out, _, _ := s.run("status")
		return strings.Contains(out, "until it hears from "+a.Addr+".") && strings.Contains(out, b.Addr+" has restarted, and waits for "+a.Addr) &&
			strings.Contains(out, "seam salvage") && !s.status().node(a.Addr).Live
	})
	s.fails(1, "gave up", "get", "k", "--timeout", "1s")
	s.fails(1, "restarted, so the range waits for", "get", "k")
	s.fails(1, "seam salvage", "node", "remove", "--force", a.Addr)
	must(t, a.Start(t.Context()))
	s.prints("kept\n", "get", "k")
}

// B reboots as soon as A's forced removal has returned.
func TestRangesOutlastARebootRightAfterAForcedRemoval(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("put", "k", "kept")
	s.check() // so every replica has applied the last change of members
	a, b := c.Node(0), c.Node(1)
	a.Kill()
	s.ok("node", "remove", "--force", a.Addr)
	b.Kill()
	must(t, b.ForgetSyncCounter())
	must(t, b.Start(t.Context()))
	s.prints("kept\n", "get", "k", "--timeout", "30s")
}

// The removed node is switched off as soon as the command allows, and another dies with it.
// If the news had died with them, the others would wait for the removed one.
func TestRemovalIsKnownThoughAnotherNodeDies(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("put", "k", "kept")
	spare, err := c.Add(t.Context())
	must(t, err)
	eventually(t, "the new node was known", func() bool { return len(s.status().Nodes) == 4 })
	first := slices.IndexFunc(s.status().Nodes, func(n listedNode) bool { return n.Addr != spare.Addr })
	a := c.Node(slices.Index(c.Endpoints(), s.status().Nodes[first].Addr))
	b := c.Node((a.Index + 1) % 3)

	s.mentions("can be shut down for good", "node", "remove", spare.Addr)
	spare.Kill()
	a.Kill()
	b.Kill()
	must(t, b.ForgetSyncCounter())
	must(t, b.Start(t.Context()))
	for _, n := range []*local.Node{b, c.Node((a.Index + 2) % 3)} {
		s.fails(1, "cannot be brought back", "node", "remove", "--cancel", spare.Addr, "--endpoints", n.Addr)
	}
	must(t, a.Start(t.Context()))
	s.prints("kept\n", "get", "k")
}

func TestDrainOfAStoreWhoseAddressHasPassedOn(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	n := c.Node(2)
	old := fmt.Sprint(s.status().node(n.Addr).ID)
	n.Kill()
	must(t, os.RemoveAll(n.Dir))
	must(t, n.Start(t.Context()))
	s.fails(1, "now runs store", "node", "drain", old)
}
