//go:build !race

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/ops/health"
)

var statusSeeds = flag.Int("status-seeds", 25, "how many clusters TestStatusTellsTheTruth breaks")

// A few faults strike at once, and last. Whatever a well node then says can serve must take
// a write. Unless the network is at fault, whatever it says cannot serve must not.
func TestStatusTellsTheTruth(t *testing.T) {
	t.Parallel()
	var serving, out int
	for seed := range Seeds(1, *statusSeeds) {
		set := settings.Default()
		set.NodeMemory, set.LogMaxBytes, set.RangeMergeAfter = 1<<20, 64<<10, time.Hour
		keys := []string{"a", "b", "c", "d", "e"}
		c := New(Config{Seed: seed, Nodes: 3 + int(seed%3), Workers: 1, Settings: set, Keys: keys})
		for _, key := range keys[1:] {
			c.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte(key)}})
		}
		c.RunFor(10 * time.Second)
		cut := breakAllButFirst(c)

		watches, served := map[*Node]*health.Watch{}, map[string]bool{}
		var status *seampb.StatusResponse
		for round := range 12 { // the first half is for the cluster to do what it can
			calls := map[*Call]string{}
			for _, n := range c.running() {
				for _, key := range keys {
					if n.responsive() {
						calls[n.Ask(&seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE}}})] = key
					}
				}
			}
			status = statusAfter(c, 2*time.Second, watches)
			for call, key := range calls {
				served[key] = served[key] || round >= 6 && call.Response != nil && call.Response.Error == nil
			}
		}
		for _, key := range keys {
			id := c.Nodes[0].process.directory.Lookup([]byte(key)).GetRange().GetId()
			said := !slices.ContainsFunc(status.Findings, func(f *seampb.Finding) bool {
				return f.Effect == seampb.Finding_UNAVAILABLE && slices.Contains(f.Ranges, id)
			})
			served := served[key]
			if said != served && (said || !cut) {
				t.Errorf("seed %d: range %d serves: %v, yet status says %v\n%s", seed, id, served, status.Findings, c.Status())
			}
			serving, out = serving+oneIf(served), out+oneIf(!served)
		}
		if c.Close(); c.Err() != nil {
			t.Errorf("seed %d: %v", seed, c.Err())
		}
	}
	if t.Logf("%d ranges served, and %d did not", serving, out); serving == 0 || out == 0 {
		t.Error("the faults were all alike")
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// breakAllButFirst reports whether it harmed the network.
func breakAllButFirst(c *Cluster) (cut bool) {
	for range pick(c, 1, 2, 3, 4) {
		n := pick(c, c.Nodes[1:]...)
		fault := pick(c, "kill", "reboot", "pause", "hung log", "full disk", "deaf", "cut off", "mute")
		c.Logf("%s: %s, which lasts", n.Name, fault)
		switch fault {
		case "kill":
			n.Crash(Kill)
		case "reboot":
			n.Crash(PowerLoss)
			n.Start()
		case "pause":
			n.Pause()
		case "hung log":
			n.Hold(func(w Work) bool { return w.Task == "log" })
		case "full disk":
			n.SetSpace(storeenv.Exhausted)
		case "deaf":
			c.Drop(func(p Packet) bool { return p.To == n && len(p.Batch.Messages) > 0 })
		case "cut off":
			c.Cut([]*Node{n}, c.Nodes)
			c.Cut(c.Nodes, []*Node{n})
		case "mute":
			c.Cut([]*Node{n}, c.Nodes)
		}
		cut = cut || slices.Contains([]string{"deaf", "cut off", "mute"}, fault)
	}
	return cut
}

// statusAfter has every store watch its replicas for a time, and the first node judge.
func statusAfter(c *Cluster, d time.Duration, watches map[*Node]*health.Watch) *seampb.StatusResponse {
	judge := c.Nodes[0].process
	var nodes []*health.Node
	for end := c.now + d; c.now < end && c.err == nil; c.RunFor(gossipInterval) {
		nodes = nil
		for _, n := range c.Nodes {
			heard, _ := judge.view.cluster.Store(n.ID())
			node := &health.Node{NodeStatus: &seampb.NodeStatus{Store: n.ID(), Addr: n.Name, State: seampb.NodeStatus_State(heard.Status)}}
			if nodes = append(nodes, node); watches[n] == nil {
				watches[n] = new(health.Watch)
			}
			if n.responsive() {
				node.Troubles, node.Stalled = watches[n].Look(c.now, n.ID(), n.Store().Replicas()), n.Store().Stalled()
			}
		}
	}
	return health.Judge(nodes, judge.directory, judge.view.cluster, func(keys.Span) int { return 0 })
}
