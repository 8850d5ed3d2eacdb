package coordinator

import (
	"time"

	"github.com/seamkv/seam/internal/txn/steps"
)

// One rule keeps a transaction from starving: while it waits, younger ones keep off what it needs, for as long as those ahead of it
// are getting on. It stands back only once they have stalled, since a range or a home may then be away (R33).
//
//   - Spans are claimed at once, since all their keys are hardly ever free by chance. The claim lasts until they are locked and used.
//   - Keys are kept once a few batches have passed it over, whether it lacked a lock or had guessed one wrong.
//   - Against other sessions, each of its Locks has a place in line at its range (admission/rivals.go).

const (
	// To keep a vital key is to stop everybody, so that takes more passes.
	mostPasses, mostVitalPasses = 3, 12
	// A claim's patience doubles only so often, since many wait behind it.
	mostClaimDoublings = 2
)

// passOver counts a batch that a transaction misses. If younger ones may be the cause, it soon keeps its keys from them.
func (s *session) passOver(t *Transaction, overtaken bool) {
	if overtaken && t.passes >= mostPasses {
		for l := range t.slots {
			if t.passes >= mostVitalPasses || !l.isVital(len(s.active)) {
				l.keptIn = s.passes
			}
		}
	}
	t.passes++
}

// isTakingTurns reports whether a slot has been busy for no longer than other sessions need for their turns.
func (s *session) isTakingTurns(busy *slot) bool {
	return s.now-busy.busySince <= max(s.patience(), 2*s.turn())
}

// renewLocks follows the refusal of a key, whose holder may be waiting for one of the transaction's others. Newcomers who
// want those too would keep them for ever. So add locks are asked for anew at once, and later keys once that holder has stalled.
func (s *session) renewLocks(t *Transaction, busy *slot) {
	stalled := !t.hasSpans && !s.isTakingTurns(busy)
	for l := range t.slots {
		l.renews = l.renews || l.adds && l.askers > 1 || stalled && l.grant != 0 && busy.Before(l.Key) && l.keptIn != s.passes
	}
}

// patienceOf grows each time that a transaction runs out of it, so that in the end it outlasts a slow range or session.
func (s *session) patienceOf(t *Transaction) time.Duration {
	const mostDoublings = 7
	return s.patience() << min(t.timeouts, mostDoublings)
}

// claimHasStalled reports whether those ahead of a transaction with spans have long got no further.
func (s *session) claimHasStalled(t *Transaction) bool {
	return s.now-max(t.since, t.notBefore, t.movedAt) > max(s.patience(), s.turn())<<min(t.timeouts, mostClaimDoublings)
}

// dropClaim lets the younger ones in, for longer each time.
func (s *session) dropClaim(t *Transaction) {
	s.pause(t)
	t.notBefore, t.timeouts = t.notBefore+s.patienceOf(t), t.timeouts+1
}

// waitsWithSpans reports whether a transaction may keep its spans, which are only had whole, while another session has one of its locks.
// That cannot deadlock if it holds nothing later, or if the others yield.
func (s *session) waitsWithSpans(t *Transaction, busy *slot) bool {
	if !t.hasSpans || s.outranked {
		return false
	}
	for l := range t.slots {
		if t.sharing != steps.Queues && l.grant != 0 && busy.Before(l.Key) {
			return false
		}
	}
	return true
}

// wasJustUsed reports whether the last batch had the slot.
func (l *slot) wasJustUsed() bool { return l.batch != nil && l.flight == nil && l.refusals == 0 }
