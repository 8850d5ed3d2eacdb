package client

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
)

var (
	errNoRoute   = &seampb.Error{} // the search says why
	errNoAddress = &seampb.Error{Message: "no replica of the range can be reached"}
)

// pick chooses the node for the next attempt, or says why there is none. Each
// failure that brings no newer route moves the call on to another replica.
func (k *call) pick() (*node, *seampb.Error) {
	c := k.c
	if k.fallback, k.astray = (fallback{}), false; k.target.addr != "" {
		return c.nodes.at(k.target.addr), nil
	} else if k.req.Txn != nil {
		return k.pickCoordinator()
	}
	key := k.req.Key()
	if !k.routed {
		k.route = c.routes.Lookup(key)
	}
	if k.routed = false; k.route == nil {
		c.finder.searchSoon(key)
		return nil, c.finder.stranded(errNoRoute)
	}
	stores := c.nodes.stores()
	turn := k.turn
	if s, ok := stores[k.route.Leader]; k.target.leader && ok && s.node.usable() {
		// Alternate: the leader may be about to recover, or another may know its successor.
		if k.detour = k.failures == 0 && s.node.avoid(k.spin) && !s.node.leading.Load(); turn%2 == 0 && !k.detour {
			k.store = k.route.Leader
			return s.node, nil
		}
		turn /= 2
	}

	chosen, next := k.choose(turn)
	if chosen.node == nil {
		c.finder.searchSoon(key)
		return nil, c.finder.stranded(errNoAddress)
	}
	if k.store = chosen.id; next.id != chosen.id && k.isFollowerGet() {
		k.fallback = fallbackOf(chosen.node, next.node)
	}
	return chosen.node, nil
}

// A choice is a voter that an attempt could go to.
type choice struct {
	store
	id   uint64
	rank int
}

// choose ranks those of the call's route, and returns the one whose turn it is, if any, and the next.
func (k *call) choose(turn int) (chosen, next choice) {
	stores, members, choices := k.c.nodes.stores(), k.route.Range.Members, make([]choice, 0, 8)
	for _, m := range members {
		prefetch.Value(m)
	}
	var best time.Duration
	for i := range members {
		m := members[(i+int(k.spin>>8))%len(members)]
		s, ok := stores[m.Store]
		switch {
		case !ok:
			// The address may be unknown to all, and a follower can be done without.
			if m.Store == k.route.Leader || k.spin%64 == 0 {
				k.c.finder.searchSoon(k.req.Key())
			}
		case !m.Learner && s.node.usable() && !k.target.from.excepts(m.Store):
			choices = append(choices, choice{store: s, id: m.Store})
			if latency := s.node.latency.get(); latency != 0 && (best == 0 || latency < best) && !s.node.slow.Load() {
				best = latency
			}
		}
	}
	if len(choices) == 0 {
		return chosen, next
	}
	for i, c := range choices {
		choices[i].rank = k.rank(c, best)
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return a.rank - b.rank })
	return choices[turn%len(choices)], choices[(turn+1)%len(choices)]
}

// isFollowerGet reports whether the call is a small read that any replica can answer.
func (k *call) isFollowerGet() bool {
	return !k.target.leader && k.req.Read != nil && k.req.Read.Shape == seampb.Read_GET
}

func (k *call) onlyLeaderCan() bool {
	read := k.req.Read // not every step of a scan is confirmed by a majority
	return k.req.Write != nil || read != nil && read.Mode == seampb.Read_CURRENT && read.Fix == nil
}

// learnFromSuccess draws the conclusions from an attempt that was served.
func (k *call) learnFromSuccess() {
	if k.astray {
		// It found the leader by luck, so no redirect told of it. That store had a
		// quorum after the route was known, and so a later term than another leader.
		route := &seampb.Route{Range: k.route.Range, Leader: k.store, Term: k.route.Term}
		if k.route.Leader != 0 {
			route.Term++
		}
		k.c.routes.Learn(route)
	}
	if k.scout && k.req.Txn != nil {
		k.c.candidates.standIns.note(k.route.Range.Id, k.coordinator, k.c.clock.mono())
	}
	if k.scout {
		k.c.stalls.release(k.route)
	}
}

// isMovable reports whether a call that waits on a late node should go elsewhere
// at once: a read of one key, though only the first time, or anything for a leader
// that is known to have been replaced.
func (k *call) isMovable() bool {
	switch {
	case k.target.addr != "":
		return false
	case k.target.leader:
		leader := k.c.routes.Lookup(k.route.Range.Start).GetLeader() // the routes may have been forgotten
		if leader != 0 && leader != k.route.Leader {
			return true
		}
	}
	return k.failures == 0 && k.req.Read != nil && k.req.Read.Shape == seampb.Read_GET
}

// rank orders a range's replicas for a call that the leader need not or could
// not answer, lowest first.
func (k *call) rank(c choice, best time.Duration) int {
	remote := k.c.config.Zone != "" && c.zone != k.c.config.Zone
	switch {
	case c.node.avoid(k.spin):
		return 6
	case c.node.local, k.target.from.prefers(c.id):
		return 0
	case slower(c.node.latency.get(), best):
		c.node.retime(k.sent)
		return 5
	case c.node.slow.Load(): // it may seem quick only because it has nothing to do
		c.node.retime(k.sent)
		return 4
	case c.id == k.route.Leader:
		return 3
	case remote:
		return 2
	}
	return 1
}
