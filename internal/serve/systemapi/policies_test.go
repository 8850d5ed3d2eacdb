package systemapi_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

type listedRange struct {
	Start, End, Leader string
	Replicas           []string
}

// shape gives each range's first key and number of replicas.
func shape(t *testing.T, c *testcluster.Cluster) (text string, ranges []listedRange) {
	if err := json.Unmarshal([]byte(seam(t, c, 0, "range", "list", "--json")), &ranges); err != nil {
		t.Fatal(err)
	}
	for _, r := range ranges {
		text += fmt.Sprintf("%s:%d ", r.Start, len(r.Replicas))
	}
	return strings.TrimSpace(text), ranges
}

func TestPoliciesFromTheCommandLine(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) { cfg.Zone = string("abc"[i%3]) }})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	must(kv.Put(ctx, []byte("k/1"), []byte("1")))
	seam(t, c, 0, "config", "set", "range.merge-after=1s")
	comesTo := func(want string) {
		t.Helper()
		eventually(t, "the ranges are "+want, func() bool { got, _ := shape(t, c); return got == want })
	}

	expect(t, seam(t, c, 1, "config", "set", "replicas=5", "history.keep=1h"), "5 replicas need as many nodes, and the cluster has 3", "add 2")
	expect(t, seam(t, c, 1, "policy", "set", "a", "b", "--replicas", "5"), "5 replicas need as many nodes")
	expect(t, seam(t, c, 1, "policy", "set", "a", "b", "--leader-zone", "B"), `no node is in the zone "B"`, `"a" "b" "c"`)
	expect(t, seam(t, c, 2, "policy", "set", "a", "b", "--replicas", "4"), "3 replicas or 5")
	expect(t, seam(t, c, 2, "policy", "set", "a", "b"), "--replicas or --leader-zone")
	expect(t, seam(t, c, 2, "policy", "set", "b", "a", "--replicas", "3"), "after its start")
	expect(t, seam(t, c, 2, "policy", "set", "a", strings.Repeat("b", 5000), "--replicas", "3"), "4096 bytes")
	expect(t, seam(t, c, 3, "policy", "drop", "a", "b"), "no policy")
	expect(t, seam(t, c, 0, "config", "get", "history.keep"), "2m")
	expect(t, seam(t, c, 0, "policy", "list", "--json"), "[]")

	c.Add()
	c.Add()
	c.WaitStatus("there are five nodes", func(s *seampb.StatusResponse) bool { return len(s.Nodes) == 5 })
	seam(t, c, 0, "policy", "set", "--prefix", "k/", "--replicas", "5")
	expect(t, seam(t, c, 0, "policy", "set", "k/", "k0", "--leader-zone", "c"), "k/     k0   5         c")
	comesTo(":5 k/:5 k0:3")
	eventually(t, "the span is led from its zone", func() bool {
		_, ranges := shape(t, c)
		return slices.ContainsFunc(ranges, func(r listedRange) bool { return r.Start == "k/" && r.Leader == c.Endpoints()[2] })
	})
	c.WaitHealthy()
	expect(t, seam(t, c, 1, "node", "remove", c.Endpoints()[4]), "only 4 working nodes would be left for ranges of 5 replicas")
	expect(t, seam(t, c, 0, "audit"), "policy set", "replicas=5")

	c.Kill(2)
	c.Kill(3)
	must(kv.Put(ctx, []byte("k/1"), []byte("2")))
	expect(t, seam(t, c, 0, "get", "k/1"), "2")
	c.Restart(2)
	c.Restart(3)
	seam(t, c, 0, "policy", "drop", "", "")
	comesTo(":3")

	seam(t, c, 0, "config", "set", "replicas=5")
	comesTo(":5")
	c.WaitHealthy()
	c.Kill(4)
	seam(t, c, 0, "node", "remove", "--force", c.Endpoints()[4])
	comesTo(":4")
	eventually(t, "status says why the range is short", func() bool {
		return strings.Contains(seam(t, c, 0, "status"), "5 replicas need as many nodes, and the cluster has 4")
	})
}

func TestImportedPoliciesGiveWayOnlyWhereTheClusterHasItsOwn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	seam(t, c, 0, "policy", "set", "c", "f", "--replicas", "3")
	policy := func(start, end string, replicas uint32, zone string) *seampb.Policy {
		return &seampb.Policy{Start: []byte(start), End: []byte(end), Replicas: replicas, LeaderZone: zone}
	}
	record := &seampb.SystemRecord{Key: "policies", Value: wire.Encode(&seampb.Policies{Policies: []*seampb.Policy{policy("a", "d", 5, "east"), policy("x", "y", 5, "")}})}
	admin := seampb.NewSystemClient(c.Conn(0))
	must(admin.Import(t.Context(), &seampb.ImportRequest{Nonce: 1, Records: []*seampb.SystemRecord{record}}))
	want := &seampb.Policies{Policies: []*seampb.Policy{policy("a", "c", 5, "east"), policy("c", "d", 3, "east"), policy("d", "f", 3, ""), policy("x", "y", 5, "")}}
	if got := must(admin.ListPolicies(t.Context(), &seampb.ListPoliciesRequest{})); !got.EqualVT(want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
