package client

import (
	"maps"
	"sync"
	"time"
)

// A coordinator that gets no answer from a range may be the one that is cut off. So the scouts of the transactions that
// it sends back go to the range's own nodes. One that serves a scout stands in for the coordinator, for that range alone.

// standInLasts is how long a node stands in after it has last served a transaction.
const standInLasts = time.Second

type standIns struct {
	mu      sync.Mutex
	byRange map[uint64]standIn
}

type standIn struct {
	node  *node
	until time.Duration
}

func (s *standIns) note(rangeID uint64, n *node, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRange == nil {
		s.byRange = map[uint64]standIn{}
	} else if _, known := s.byRange[rangeID]; !known {
		maps.DeleteFunc(s.byRange, func(_ uint64, in standIn) bool { return now >= in.until })
	}
	s.byRange[rangeID] = standIn{n, now + standInLasts}
}

func (s *standIns) of(rangeID uint64, now time.Duration) *node {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in := s.byRange[rangeID]; now < in.until {
		return in.node
	}
	return nil
}

// awaitRange runs under mu, for a transaction that was sent back to wait for its route's range. It
// reports whether a stand-in is to be tried at once. Otherwise it passes the call on to a stall.
func (k *call) awaitRange(now time.Duration) (again bool) {
	in := k.c.candidates.standIns.of(k.route.Range.Id, now)
	if k.scout, k.overdue = !k.scout && in != nil && in != k.coordinator, 0; !k.scout {
		k.turn, k.sentBack = k.sentBack, k.sentBack+1
		k.c.stalls.park(k)
		return false
	}
	return true
}

// besideRange returns the node for a transaction that is a scout, or nil. The range's leader has the first turn.
func (k *call) besideRange() *node {
	if !k.scout {
		return nil
	} else if in := k.c.candidates.standIns.of(k.route.Range.Id, k.sent); in != nil && in.usable() {
		return in
	} else if s, ok := k.c.nodes.stores()[k.route.Leader]; ok && k.turn == 0 && s.node.usable() {
		return s.node
	}
	chosen, _ := k.choose(k.turn)
	return chosen.node
}
