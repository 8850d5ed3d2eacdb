package sim

import (
	"math/rand/v2"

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
	for _, n := range lost {
		if !n.identity.gone {
			n.Retire()
		}
	}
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
