package main

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestOneSurvivorWaitsForAnotherDisk(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("range", "split", "f", "m")
	for _, key := range []string{"a", "g", "z"} {
		s.ok("put", key, "kept")
	}
	s.check() // so every replica has the writes
	a, b := c.Node(0), c.Node(1)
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
	s.fails(1, "already initialized", "init", "--force")
	s.fails(1, "gave up", "get", "g", "--timeout", "1s")
	must(t, a.Start(t.Context()))
	s.prints("kept\n", "get", "g")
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
	s.fails(1, "no node that answers knows where", "node", "remove", "--force", holders[1])
}
