package controller

import (
	"slices"
	"sync"
	"time"
)

const (
	// A store's leaders fill at most so many learners at once, and so many on any
	// one store. Only repairs may use the last third of either.
	maxLearners, maxLearnersOnOne = 48, 24
	// learnerLease is how long a learner counts after its leader last saw it, so
	// that a leader which is deposed or destroyed has nothing to give back.
	learnerLease = 2 * reconcileInterval
)

// learnerPace bounds the learners of the ranges that a store leads. Each costs a
// snapshot, keeps its range from quiescing, and holds up its splits and merges; and when a
// store dies, thousands of ranges may want one in the same second.
type learnerPace struct {
	mu       sync.Mutex
	learners []pacedLearner
	// While repairs are being turned away, nothing else is let in.
	repairsWaitUntil time.Duration
}

type pacedLearner struct {
	rangeID, store uint64
	until          time.Duration
}

// admit reports whether a range may add a learner on a store, and counts it if so.
func (p *learnerPace) admit(now time.Duration, rangeID, store uint64, repair bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(now, rangeID)
	onStore := 0
	for _, l := range p.learners {
		if l.store == store {
			onStore++
		}
	}
	thirds := 2
	if repair {
		thirds = 3
	}
	if len(p.learners) >= maxLearners*thirds/3 || onStore >= maxLearnersOnOne*thirds/3 {
		if repair {
			p.repairsWaitUntil = now + reconcileInterval
		}
		return false
	}
	if !repair && now < p.repairsWaitUntil {
		return false
	}
	p.learners = append(p.learners, pacedLearner{rangeID, store, now + learnerLease})
	return true
}

// note records the store of a range's learner, or 0 for none, and returns how many there are.
func (p *learnerPace) note(now time.Duration, rangeID, store uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(now, rangeID)
	if store != 0 {
		p.learners = append(p.learners, pacedLearner{rangeID, store, now + learnerLease})
	}
	return len(p.learners)
}

func (p *learnerPace) forget(now time.Duration, rangeID uint64) {
	p.learners = slices.DeleteFunc(p.learners, func(l pacedLearner) bool { return l.rangeID == rangeID || l.until <= now })
}
