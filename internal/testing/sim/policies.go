package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// FirstPolicySeed and the billion seeds after it draw the number of replicas at random, and keep changing it.
const FirstPolicySeed = 25_000_000_000

const (
	policiesChanged = "policies changed"
	policiesAimed   = "policies changed during a merge"
	mergesOfFive    = "merges with two of five away"
)

var policyMixes = []mix{
	{policies: true},
	{policies: true, transactions: true},
	{policies: true, clock: true},
	{policies: true, mistakes: true},
	{policies: true},
	{policies: true, transactions: true, cold: true},
	{policies: true, damage: true},
}

func withPolicies(config Config) Config {
	c := &Cluster{rnd: rand.New(rand.NewPCG(config.Seed, 5))}
	config.Policies, config.Nodes, config.Zones = true, pick(c, 5, 5, 6, maxNodes), pick(c, 1, 3, 3, 4)
	config.Settings.Replicas = pick[int64](c, placement.Replication, placement.MostReplicas, placement.MostReplicas)
	return config
}

// mostReplicas is how many nodes the operator keeps.
func (c *Cluster) mostReplicas() int {
	if c.config.Policies {
		return placement.MostReplicas
	}
	return placement.Replication
}

// changeRecord replaces one system record, and tells whether it is known to have.
func (c *Cluster) changeRecord(key string, value func(*system.Copy) []byte, then func(done bool)) {
	op := &seampb.SystemOp{Prefixes: []string{system.SettingsKey, system.PoliciesKey}}
	c.askSystem(op, func(records system.Records, ok bool) {
		state, err := system.Decode(records)
		if !ok || err != nil {
			then(false)
			return
		}
		put := records.Replace(key, value(state))
		op := &seampb.SystemOp{Prefixes: op.Prefixes, Update: &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{put}}}
		c.askSystem(op, func(after system.Records, ok bool) { then(ok && bytes.Equal(after.Get(key), put.Value)) })
	})
}

// SetReplicas is "seam config set replicas".
func (c *Cluster) SetReplicas(n int, then func(done bool)) {
	c.Logf("replicas=%d", n)
	c.changeRecord(system.SettingsKey, func(*system.Copy) []byte {
		return wire.Encode(&seampb.ClusterSettings{Assignments: []string{fmt.Sprint("replicas=", n)}})
	}, then)
}

// SetPolicy is "seam policy set" with both flags, and drops the span's policies if it says nothing.
func (c *Cluster) SetPolicy(policy *seampb.Policy, then func(done bool)) {
	c.Logf("policy%s", fields(policy))
	c.editPolicies(policy.Span(), func(p *seampb.Policy) { p.Replicas, p.LeaderZone = policy.Replicas, policy.LeaderZone }, then)
}

func (c *Cluster) editPolicies(span keys.Span, change func(*seampb.Policy), then func(done bool)) {
	c.changeRecord(system.PoliciesKey, func(state *system.Copy) []byte {
		put, err := state.SetPolicies(state.Policies.Edit(span, change))
		if err != nil {
			c.Failf("the policies cannot be set: %v", err)
		}
		return put.GetValue()
	}, then)
}

func (w *workload) startPolicies() {
	c := w.c
	note := func(done bool) {
		if done {
			c.counts.note(policiesChanged)
		}
	}
	odds := pick(c, 1, 0.25, 0.07)
	w.repeat(700*time.Millisecond, func() {
		policy := &seampb.Policy{Replicas: pick[uint32](c, 0, 3, 5), LeaderZone: pick(c, "", "", pick(c, c.Nodes...).zone)}
		switch policy.Start, policy.End = w.span(); {
		case !c.chance(odds):
		case c.chance(0.5):
			c.SetReplicas(pick(c, 3, 5), note)
		case c.chance(0.3) || policy.Span().Empty():
			c.SetPolicy(new(seampb.Policy), note)
		default:
			c.SetPolicy(policy, note)
		}
	})
}

// aimPolicy now and then changes the number of replicas while a merge is open.
func (s *storm) aimPolicy(p Packet) {
	c := s.c
	if !c.config.Policies || !slices.Contains(kindsOf(p.Batch), "entry begin") || !c.chance(0.03) {
		return
	}
	s.after(0, func() {
		c.SetReplicas(pick(c, 3, 5), func(done bool) {
			if done {
				c.counts.note(policiesAimed)
			}
		})
	})
}

// checkPolicy holds R20, in a cluster that has settled: a range is as every node has heard that it should be.
func (c *Cluster) checkPolicy(d *seampb.Descriptor) error {
	if !c.config.Policies {
		return nil
	}
	for _, n := range c.running() {
		replicas, zone, most := uint32(n.Store().Settings().Replicas), "", uint32(0)
		usual := replicas
		for _, p := range n.Store().System().Policies {
			if most = max(most, p.Replicas); !p.Span().Overlaps(d.Span()) {
				continue
			} else if !p.Span().Covers(d.Span()) {
				return errors.New("it lies across the bound of a policy")
			}
			if zone = p.LeaderZone; p.Replicas != 0 {
				replicas = p.Replicas
			}
		}
		if len(d.Start) == 0 {
			if replicas = max(usual, most); n.Store().Cluster().SuitsFive() {
				replicas = max(replicas, uint32(n.Store().Settings().FirstReplicas))
			}
		}
		if d.Wanted() != int(replicas) || d.LeaderZone != zone {
			return fmt.Errorf("%s has heard that it should have %d replicas, and be led from %q", n.Name, replicas, zone)
		}
	}
	there := func(n *Node) bool { return n.zone == d.LeaderZone && !n.Leaving }
	if slices.ContainsFunc(c.running(), there) && !slices.ContainsFunc(d.Voters(), func(store uint64) bool { return there(c.byID[store].node) }) {
		return errors.New("it has no replica in its leader's zone")
	}
	return nil
}

// doubleFaults each leave a range of five its majority, and return the nodes that are away for good.
var doubleFaults = []struct {
	name  string
	begin func(c *Cluster, nodes []*Node) (away []*Node)
}{
	{"two dead nodes", func(c *Cluster, nodes []*Node) []*Node {
		nodes[0].Crash(PowerLoss)
		c.RunFor(c.between(100*time.Microsecond, pick(c, time.Millisecond, 3*time.Second)))
		nodes[1].Crash(PowerLoss)
		return nodes[:2]
	}},
	{"a dead node beside a reboot", func(c *Cluster, nodes []*Node) []*Node {
		nodes[0].Crash(PowerLoss)
		c.reboot(nodes[1])
		return nodes[:1]
	}},
	{"a lost zone", func(c *Cluster, nodes []*Node) []*Node {
		zone := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.zone != nodes[0].zone })
		if len(zone) > 2 { // the cluster may have too few nodes elsewhere
			zone = zone[:2]
		}
		rest := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(zone, n) })
		c.Partition(zone, rest)
		c.Partition(rest, zone)
		return zone
	}},
}

// endureTwo gives every range five replicas, and demands progress under a fault that would stop a range of three.
func (c *Cluster) endureTwo() {
	defer c.catch()
	c.keepsPolicies = true
	c.Insist(func(then func(bool)) { c.SetPolicy(new(seampb.Policy), then) })
	c.Insist(func(then func(bool)) { c.SetReplicas(placement.MostReplicas, then) })
	for five := false; c.err == nil && !five; {
		c.Settle()
		five = !slices.ContainsFunc(c.running(), func(n *Node) bool {
			return n.Store().Settings().Replicas != placement.MostReplicas || len(n.Store().System().Policies) > 0
		})
	}
	nodes, w, kind := c.running(), newWorkload(c), pick(c, doubleFaults...)
	c.rnd.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	w.start()
	changing := false
	c.spy = func(p Packet) { changing = changing || eventful(p.Batch) && c.chance(0.05) }
	c.RunUntil(2*time.Second, func() bool { return changing })
	if c.spy = nil; c.err != nil {
		return
	}

	c.Logf("%s, %s: %s, which lasts", nodes[0].Name, nodes[1].Name, kind.name)
	c.counts.fault("lasting " + kind.name)
	if away := kind.begin(c, nodes); len(away) == 2 {
		c.spy = func(p Packet) {
			if commitsMerge(p.Batch) && !slices.Contains(away, p.From) && p.To == nodes[len(nodes)-1] {
				c.counts.note(mergesOfFive)
			}
		}
	}
	c.RunFor(c.between(2*time.Second, 6*time.Second))
	w.stopped = true
	c.RunFor(longestFault)
	c.demandProgress(&lastingFault{}, nodes)
	if c.spy, c.keepsPolicies = nil, false; c.err == nil {
		c.Heal()
	}
}

// Insist repeats a change until it is known to have been made.
func (c *Cluster) Insist(change func(then func(done bool))) {
	for deadline, done := c.now+progressLimit, false; c.err == nil && !done; {
		if c.now > deadline {
			c.Failf("the system records cannot be changed\n%s", c.Status())
		}
		answered := false
		change(func(ok bool) { answered, done = true, ok })
		c.RunUntil(progressLimit, func() bool { return answered })
	}
}
