package client

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

var (
	errNoRoute   = &seampb.Error{} // the search says why
	errNoAddress = &seampb.Error{Message: "no replica of the range can be reached"}
)

// pick chooses the node for the next attempt, or says why there is none. Each
// failure that brings no newer route moves the call on to another replica.
func (k *call) pick() (*node, *seampb.Error) {
	c := k.c
	if k.target.addr != "" {
		return c.nodes.at(k.target.addr), nil
	}
	key := k.req.Key()
	if k.route = c.routes.Lookup(key); k.route == nil {
		c.searchSoon(key)
		return nil, errNoRoute
	}
	stores := c.nodes.stores()
	turn := k.turn
	if s, ok := stores[k.route.Leader]; k.target.leader && ok && s.node.usable() {
		// Alternate: the leader may be about to recover, or another may know its successor.
		if turn%2 == 0 {
			return s.node, nil
		}
		turn /= 2
	}

	type choice struct {
		node *node
		rank int
	}
	choices := make([]choice, 0, 8)
	members := k.route.Range.Members
	for i := range members {
		m := members[(i+int(k.spin>>8))%len(members)]
		s, ok := stores[m.Store]
		switch {
		case !ok:
			// The address may be unknown to all, and a follower can be done without.
			if m.Store == k.route.Leader || k.spin%64 == 0 {
				c.searchSoon(key)
			}
		case !m.Learner && s.node.usable():
			choices = append(choices, choice{s.node, k.rank(s, m.Store == k.route.Leader)})
		}
	}
	if len(choices) == 0 {
		c.searchSoon(key)
		return nil, errNoAddress
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return a.rank - b.rank })
	return choices[turn%len(choices)].node, nil
}

// isMovable reports whether to try another replica without waiting for this one.
// It is done once, and only for a small read.
func (k *call) isMovable() bool {
	return k.failures == 0 && k.target == target{} && k.read.Shape == seampb.Read_GET
}

// rank orders a range's replicas for a call that the leader need not or could
// not answer, lowest first.
func (k *call) rank(s store, leads bool) int {
	switch {
	case s.node.late.Load(), s.node.draining.Load():
		return 4
	case s.node.local:
		return 0
	case leads:
		return 3
	case s.zone != "" && s.zone == k.c.config.Zone:
		return 1
	}
	return 2
}
