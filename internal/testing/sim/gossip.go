package sim

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// Gossip is modelled, not run: each round, a node may or may not hear the facts
// of each node that it can reach, and copies one's directory.
const (
	gossipInterval = 250 * time.Millisecond
	gossipOdds     = 0.6
	silentAfter    = 2 * time.Second

	// Among more than a few nodes, two economies of package membership are modelled too.
	// A node renews its view only after a pause for each store, and copies the directory
	// from a few neighbors.
	fewNodes  = 32
	viewPause = 2 * time.Millisecond
)

// An identity is a store. A node has a new one each time that it is wiped.
type identity struct {
	id    uint64
	node  *Node
	gone  bool
	facts *placement.Store // as last published
	// outlivedBy is how many of Cluster.stores there were when it was declared gone.
	outlivedBy int
	// copied is set once two processes may have run it.
	copied bool
}

// register notes which store a node has opened.
func (c *Cluster) register(n *Node, id uint64) {
	if n.identity != nil && n.identity.id != id && !c.config.Mistakes {
		c.declareGone(n.identity)
	}
	if c.byID[id] == nil {
		c.adopt(&identity{id: id, node: n})
	}
	if c.config.Mistakes {
		n.identity = c.byID[id]
	}
	n.publish()
}

func (c *Cluster) declareGone(s *identity) { s.gone, s.outlivedBy = true, len(c.stores) }

// adopt makes a store its node's newest.
func (c *Cluster) adopt(s *identity) {
	c.byID[s.id], s.node.identity = s, s
	c.stores = append(c.stores, s)
	c.trace.name(s.id, s.node.Name)
}

func (n *Node) publish() {
	s := n.process.store
	if m := n.process.member; m != nil && m.Fenced() == nil {
		n.identity.node = n
	}
	var stats store.Stats
	if !n.c.config.Still {
		stats = s.Stats()
	}
	n.identity.facts = &placement.Store{
		ID: s.ID(), Incarnation: s.Incarnation(), Zone: n.zone, Machine: cmp.Or(n.Machine, n.Name), Draining: n.Draining || n.Leaving || s.Damaged(), Leaving: n.Leaving,
		Full: n.Store().Space() != storeenv.Ample, Replicas: stats.Replicas, Leaders: stats.Leaders, Load: stats.Load,
		ReplicasOfFive: stats.ReplicasOfFive, LeadersOfFive: stats.LeadersOfFive, ZonedLeaders: stats.ZonedLeaders,
		Shed: stats.Pace.Shed, Bytes: stats.DataBytes, ClockFloor: s.ClockFloor(),
	}
}

// A view is what one process has heard.
type view struct {
	cluster *placement.Cluster
	renewAt time.Duration
	// rumors are in the order of Cluster.stores.
	rumors []rumor
	// copied is how far it has read each other process's directory.
	copied map[*process]uint64
}

type rumor struct {
	facts  *placement.Store // nil if it has not heard of the store
	status placement.Status
	// heard is when the store was last both heard of and usable.
	heard    time.Duration
	unusable bool
}

func newView() view {
	return view{cluster: placement.NewCluster(nil), copied: make(map[*process]uint64)}
}

func (c *Cluster) gossip() {
	nodes := slices.DeleteFunc(c.running(), func(n *Node) bool { return !n.responsive() })
	for _, n := range nodes {
		n.publish()
	}
	for i, n := range nodes {
		p := n.process
		if p.member != nil && p.alive() {
			p.seek()
		}
		p.hearGossip(false)
		if from := c.neighbor(nodes, i); from != n && !from.cutFrom(n) && p.hears(from.process) {
			routes, next := from.process.directory.Changes(p.view.copied[from.process], 0)
			p.view.copied[from.process] = next
			for _, route := range routes {
				if route.Range.Id != n.hushed {
					p.directory.Learn(route)
				}
			}
		}
	}
}

// neighbor picks a node for the i-th to copy from.
func (c *Cluster) neighbor(nodes []*Node, i int) *Node {
	if len(nodes) <= fewNodes {
		return pick(c, nodes...)
	}
	return nodes[(i+1<<c.rnd.IntN(bits.Len(uint(len(nodes)))))%len(nodes)]
}

// Route returns what the node's directory has for a key.
func (n *Node) Route(key []byte) *seampb.Route { return n.process.directory.Lookup(key) }

// Hush keeps gossip about one range from the node. With 0 it hears of all again.
func (n *Node) Hush(rangeID uint64) {
	if n.hushed != 0 && n.process != nil {
		clear(n.process.view.copied)
	}
	n.hushed = rangeID
}

// hearGossip updates the process's rumors. One that is joining knows only itself.
func (p *process) hearGossip(joining bool) {
	c, v := p.c, &p.view
	v.rumors = append(v.rumors, make([]rumor, len(c.stores)-len(v.rumors))...)
	var missed []uint64
	if !joining {
		missed = p.store.Missed()
	}
	for i, s := range c.stores {
		own := s == p.node.identity
		r, lucky := &v.rumors[i], own || !joining && c.chance(gossipOdds)
		if r.facts == nil && !lucky {
			continue
		}
		if r.facts == nil {
			*r = rumor{facts: s.facts, heard: c.now}
		}
		answers := s.node.responsive() && s.node.reaches(p.node) && (p.member == nil || s.node.identity == s && p.hears(s.node.process))
		r.unusable = answers && slices.Contains(missed, s.id)
		switch quiet := c.now - r.heard; {
		case lucky && s.gone:
			r.status = placement.Gone
			v.hearOf(c.stores[:s.outlivedBy], c.now)
		case r.status == placement.Gone:
		case lucky && answers && !r.unusable:
			*r = rumor{facts: s.facts, heard: c.now}
		case quiet >= max(silentAfter, c.config.Settings.NodeDeadAfter):
			r.status = placement.Dead
		case quiet >= silentAfter:
			r.status = placement.Silent
		}
	}
	v.hearOfSetAside(c.stores)
	if c.now >= v.renewAt {
		if v.renew(c.now, c.config.Settings.NodeDeadAfter); p.member != nil {
			v.cluster = p.judge(v.cluster)
		}
	}
}

// hearOf takes in the stores that come with the news that one is gone. Real news is one
// message with every record that its receiver lacks, so it cannot leave them out.
func (v *view) hearOf(stores []*identity, now time.Duration) {
	for i, s := range stores {
		if v.rumors[i].facts == nil {
			v.rumors[i] = rumor{facts: s.facts, heard: now}
		}
	}
}

func (v *view) renew(now, deadAfter time.Duration) {
	stores := make([]placement.Store, 0, len(v.rumors))
	for _, r := range v.rumors {
		if r.facts != nil {
			stores = append(stores, *r.facts)
			s := &stores[len(stores)-1]
			if s.Status, s.Unusable = r.status, r.unusable; r.status != placement.Live {
				s.SilentFor = now - r.heard
			}
		}
	}
	placement.SpareZones(stores, deadAfter)
	v.cluster, v.renewAt = placement.NewCluster(stores), now+time.Duration(len(stores)/fewNodes*fewNodes)*viewPause
}
