package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// A storm asks for progress only once it has healed. A lasting fault leaves every
// range a majority and does not end: the cluster must serve, split and repair under it.
type lastingFault struct {
	// a, b and c are three different nodes, for the fault to choose from.
	a, b, c *Node
	// away is the node, if any, that no other can use.
	away *Node
	// limps is set if that node may be of some use after all, so need not be replaced.
	limps bool
	// full are the nodes whose disks have no room.
	full []*Node
}

var lastingFaults = []struct {
	name  string
	begin func(*Cluster, *lastingFault)
}{
	{"cut link", func(c *Cluster, o *lastingFault) { c.Cut([]*Node{o.a, o.b}, []*Node{o.a, o.b}) }},
	{"link cut one way", func(c *Cluster, o *lastingFault) { c.Cut([]*Node{o.a}, []*Node{o.b}) }},
	{"ring of one-way cuts", func(c *Cluster, o *lastingFault) {
		c.Cut([]*Node{o.a}, []*Node{o.b})
		c.Cut([]*Node{o.b}, []*Node{o.c})
		c.Cut([]*Node{o.c}, []*Node{o.a})
	}},
	{"slow link", func(c *Cluster, o *lastingFault) {
		delay := Delay{Usual: c.between(50*time.Millisecond, 3*time.Second)}
		o.a.linkTo(o.b).slow, o.b.linkTo(o.a).slow = delay, delay
	}},
	{"slow node", func(c *Cluster, o *lastingFault) {
		o.away, o.limps = o.a, true
		c.Slow(o.a, c.between(50*time.Millisecond, 2*time.Second))
	}},
	{"limping node", func(c *Cluster, o *lastingFault) {
		o.away, o.limps = o.a, true
		pick(c, c.SlowDisk, c.Starve, c.Stutter)(o.a, c.between(20*time.Millisecond, time.Second))
	}},
	{"firewall", func(c *Cluster, o *lastingFault) { o.away = o.a; c.Firewall(o.a) }},
	{"hung disk", func(_ *Cluster, o *lastingFault) {
		o.away = o.a
		o.a.Hold(func(w Work) bool { return w.Task != "" })
	}},
	{"full disks", func(c *Cluster, o *lastingFault) { o.fill([]*Node{o.a, o.b, o.c}[:1+c.rnd.IntN(3)]...) }},
	{"full disk beside a dead node", func(_ *Cluster, o *lastingFault) {
		o.away = o.a
		o.a.Crash(Kill)
		o.fill(o.b)
	}},
	{"dead node after reboots", func(c *Cluster, o *lastingFault) {
		for _, n := range []*Node{o.b, o.c, o.a}[:1+c.rnd.IntN(3)] {
			c.reboot(n)
		}
		o.away = o.a
		o.a.Crash(PowerLoss)
	}},
}

// reboot returns at the first moment that the node is ready, which is when a rolling
// restart would go on to the next.
func (c *Cluster) reboot(n *Node) {
	n.Crash(PowerLoss)
	c.RunFor(c.between(10*time.Millisecond, 4*time.Second))
	n.Start()
	if !c.RunUntil(progressLimit, func() bool { return n.Store() != nil && n.Store().Unrecorded() == 0 }) {
		c.Failf("%s does not become ready\n%s", n.Name, c.Status())
	}
}

func (o *lastingFault) fill(nodes ...*Node) {
	o.full = nodes
	for _, n := range nodes {
		n.SetSpace(storeenv.Exhausted)
	}
}

// passing are the faults that strike during a lasting fault, and end by themselves.
var passing = []fault{
	{"crash", 1, (*storm).crash},
	{"pause", 1, (*storm).pause},
	{"partition", 1, (*storm).partition},
	{"deaf to some ranges", 1, (*storm).deaf},
}

// endure puts a cluster that is whole through a lasting fault, and then heals it.
func (c *Cluster) endure() {
	defer c.catch()
	s := &storm{c: c, faults: passing, crashes: []Crash{Kill, LoseWrites, PowerLoss}}
	nodes := s.members()
	c.rnd.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if len(nodes) < placement.Replication {
		return
	}
	w, kind := newWorkload(c), pick(c, lastingFaults...)
	if c.config.Damage {
		// If the fault takes a node away, it must be the one with the bad disk, so that every range keeps two good replicas.
		at := slices.Index(nodes, c.badDisk)
		if at < 0 {
			return
		}
		nodes[0], nodes[at], s.crashes, s.lost = nodes[at], nodes[0], s.crashes[:2], c.badDisk
		if strings.Contains(kind.name, "link") || strings.Contains(kind.name, "ring") {
			c.rnd.Shuffle(3, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		}
	}
	o := &lastingFault{a: nodes[0], b: nodes[1], c: nodes[2]}
	w.start()
	changing := false
	c.spy = func(p Packet) { changing = changing || eventful(p.Batch) && c.chance(0.05) }
	c.RunUntil(2*time.Second, func() bool { return changing })
	c.spy = nil

	c.Logf("%s, %s, %s: %s, which lasts", o.a.Name, o.b.Name, o.c.Name, kind.name)
	c.counts.fault("lasting " + kind.name)
	if kind.begin(c, o); o.away != nil {
		s.crashes = s.crashes[:2] // R19 lets a range wait if one voter reboots while another is away
	}
	for range pick(c, 1, 3) {
		c.RunFor(c.between(10*time.Millisecond, 2*time.Second))
		if c.config.Damage && c.badDisk.process != nil {
			s.damageIn(dataDir)
		}
		if n := pick(c, nodes...); n != o.away {
			s.strike(n)
		}
	}
	c.RunFor(2 * time.Second)
	w.stopped = true
	c.RunFor(longestFault)
	c.demandProgress(o, nodes)
	if s.over = true; c.err == nil {
		c.Heal()
	}
}

func (c *Cluster) demandProgress(o *lastingFault, nodes []*Node) {
	c.Logf("demanding progress")
	for _, d := range c.Ranges() {
		if i, _ := slices.BinarySearch(c.config.Keys, string(d.Start)); i < len(c.config.Keys) {
			change := &seampb.Mutation{}
			if len(o.full) > 1 || len(o.full) == 1 && o.away != nil {
				change.Kind = seampb.Mutation_DELETE
			}
			c.require(&seampb.Request{Write: &seampb.Write{Key: []byte(c.config.Keys[i]), Mutation: change}})
		}
	}
	c.Verify()
	c.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte(pick(c, c.config.Keys[1:]...))}})
	if o.away != nil && !o.limps && len(nodes)-1-len(o.full) >= c.mostReplicas() {
		c.demandReplacement(o.away)
	}
}

// demandReplacement requires that the ranges stop counting on a node.
func (c *Cluster) demandReplacement(away *Node) {
	counted := func() bool {
		return slices.ContainsFunc(c.running(), func(n *Node) bool {
			return n != away && slices.ContainsFunc(n.Store().Replicas(), func(info *seampb.ReplicaInfo) bool {
				return info.Route.GetLeader() == n.identity.id && info.Route.Range.OnStore(away.identity.id) != nil
			})
		})
	}
	for deadline := c.now + c.config.Settings.NodeDeadAfter + settleLimit; c.err == nil && counted(); c.RunFor(time.Second) {
		if c.now > deadline {
			c.Failf("%s was not replaced\n%s", away.Name, c.Status())
		}
	}
}
