package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/replica"
	"github.com/seamkv/seam/internal/store"
)

// Gossip is modelled, not run: each round, a node may or may not hear the facts
// of each node that it can reach, and copies one's directory.
const (
	gossipInterval = 250 * time.Millisecond
	gossipOdds     = 0.6
	silentAfter    = 2 * time.Second
)

// An identity is a store. A node has a new one each time that it is wiped.
type identity struct {
	id    uint64
	node  *Node
	gone  bool
	facts placement.Store // as last published
}

// register notes which store a node has opened.
func (c *Cluster) register(n *Node, id uint64) {
	if n.identity != nil && n.identity.id != id {
		n.identity.gone = true
	}
	if c.byID[id] == nil {
		c.adopt(&identity{id: id, node: n})
	}
	n.publish()
}

// adopt makes a store its node's newest.
func (c *Cluster) adopt(s *identity) {
	c.byID[s.id], s.node.identity = s, s
	c.stores = append(c.stores, s)
	c.trace.name(s.id, s.node.Name)
}

func (n *Node) publish() {
	s := n.process.store
	var stats store.Stats
	if !n.c.config.Still {
		stats = s.Stats()
	}
	n.identity.facts = placement.Store{
		ID: s.ID(), Life: s.Life(), Zone: n.zone, Machine: n.Name, Draining: n.Draining || n.Leaving, Leaving: n.Leaving,
		Full: n.Store().Space() != replica.Ample, Replicas: stats.Replicas, Leaders: stats.Leaders, Load: stats.Load,
		Delay: s.Delay(),
	}
}

// A view is what one process has heard.
type view struct {
	cluster *placement.Cluster
	rumors  map[*identity]*rumor
	// copied is how far it has read each other process's directory.
	copied map[*process]uint64
}

type rumor struct {
	facts placement.Store
	heard time.Duration
}

func newView() view {
	return view{placement.NewCluster(nil), make(map[*identity]*rumor), make(map[*process]uint64)}
}

func (c *Cluster) gossip() {
	nodes := slices.DeleteFunc(c.running(), func(n *Node) bool { return !n.responsive() })
	for _, n := range nodes {
		n.publish()
	}
	for _, n := range nodes {
		p := n.process
		p.hearGossip(false)
		if from := pick(c, nodes...); from != n && from.linkTo(n).cuts == 0 {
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

// Hush keeps gossip about one range from the node. With 0 it hears of all again.
func (n *Node) Hush(rangeID uint64) {
	if n.hushed != 0 && n.process != nil {
		clear(n.process.view.copied)
	}
	n.hushed = rangeID
}

// hearGossip updates the process's view. One that is joining knows only itself.
func (p *process) hearGossip(joining bool) {
	c := p.c
	var stores []placement.Store
	for _, s := range c.stores {
		own := s == p.node.identity
		r, lucky := p.view.rumors[s], own || !joining && c.chance(gossipOdds)
		if r == nil && !lucky {
			continue
		}
		if r == nil {
			r = &rumor{s.facts, c.now}
			p.view.rumors[s] = r
		}
		switch quiet := c.now - r.heard; {
		case lucky && s.gone:
			r.facts.Status = placement.Gone
		case r.facts.Status == placement.Gone:
		case lucky && s.node.responsive() && s.node.linkTo(p.node).cuts == 0:
			r.facts, r.heard = s.facts, c.now
		case quiet >= max(silentAfter, c.config.Settings.NodeDeadAfter):
			r.facts.Status = placement.Dead
		case quiet >= silentAfter:
			r.facts.Status = placement.Silent
		}
		stores = append(stores, r.facts)
	}
	p.view.cluster = placement.NewCluster(stores)
}
