package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// Recover is one round of "seam range recover", through a running node. It returns the
// plan that it began with, which has no losses once the recovery is over.
func (c *Cluster) Recover(via *Node, lost []*Node) (*inquiry.Recovery, error) {
	var stores []uint64
	for _, n := range lost {
		stores = append(stores, n.ID())
	}
	canvass := c.canvass(via)
	for store, answer := range canvass.Answers {
		var err error
		s := c.byID[store].node.Store()
		if answer.Transactions, err = s.Transactions(); err == nil {
			answer.Remnants, err = s.Remnants()
		}
		if err != nil {
			return nil, err
		}
	}
	plan, err := inquiry.PlanRecovery(stores, canvass)
	if err != nil {
		return nil, err
	}
	if len(plan.Losses) > 0 && slices.ContainsFunc(lost, func(n *Node) bool { return !n.identity.gone }) {
		c.beginLineage(canvass)
	}
	for _, n := range lost {
		if !n.identity.gone {
			n.Retire()
		}
	}
	canvass.Lineage = c.lineage
	requests, err := plan.Next(rand.New(rand.NewPCG(c.rnd.Uint64(), 0)))
	for _, req := range requests {
		n := c.byID[req.Store].node
		req.Now, n.rebuild = n.Store().GuessTime(), req
		n.Crash(Kill)
		n.Start()
		n.rebuild = nil
	}
	return plan, err
}

// beginLineage tells the survivors' stores of a recovery. Real ones restart, too.
func (c *Cluster) beginLineage(canvass *inquiry.Canvass) {
	c.lineage = append(c.lineage, uint64(len(c.lineage)))
	for _, n := range canvass.Nodes {
		if canvass.Answers[n.Store] != nil {
			c.byID[n.Store].node.act(func(p *process) {
				if err := p.store.Affiliate(store.Affiliation{Lineage: c.lineage}); err != nil {
					c.Failf("%s cannot follow the recovery: %w", n.Addr, err)
				}
			})
		}
	}
}
