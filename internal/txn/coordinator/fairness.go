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
//     So they are once it has waited for a few turns among other sessions, and never had all its locks together.
//   - Against other sessions, each of its Locks has a place in line at its range (admission/rivals.go).

const (
	// To keep a vital key is to stop everybody, so that takes more passes.
	mostPasses, mostVitalPasses = 3, 12
	mostRebuffs                 = 3
	// A claim's patience doubles only so often, since many wait behind it.
	mostClaimDoublings = 2
)

// A referee applies that rule in one session.
type referee struct{ s *session }

// passOver counts a batch that a transaction misses. If younger ones may be the cause, it soon keeps its keys from them.
func (r referee) passOver(t *Transaction, overtaken bool) {
	if overtaken && t.passes >= mostPasses {
		r.keep(t, t.passes >= mostVitalPasses)
	}
	t.passes++
}

// keep has younger transactions leave a transaction's keys alone in this pass. While it waits for a slow range, that is only
// those whose locks came slowly too. The others can be had again within a round, and that range may be away.
func (r referee) keep(t *Transaction, vitalToo bool) {
	waitsLong := false
	for l := range t.slots {
		waitsLong = waitsLong || l.flight != nil && r.s.now-l.flight.sent > r.s.patience()
	}
	for l := range t.slots {
		if (vitalToo || !l.isVital(len(r.s.active))) && (!waitsLong || l.cameSlowly) {
			l.keptIn = r.s.passes
		}
	}
}

// waitInLine is for a transaction that lacks a key which another session has.
func (r referee) waitInLine(t *Transaction, busy *slot) {
	if busy.busySince > t.rebuffedAt {
		t.rebuffs, t.rebuffedAt = t.rebuffs+1, busy.busySince
	}
	if r.isTakingTurns(busy) {
		r.keepIfRebuffed(t)
	}
}

// keepIfRebuffed does nothing for the many that wait for one turn, or some would always be keeping the busiest keys.
func (r referee) keepIfRebuffed(t *Transaction) {
	if t.rebuffs >= mostRebuffs {
		r.keep(t, true)
	}
}

// isTakingTurns reports whether a slot has been busy for no longer than other sessions need for their turns.
func (r referee) isTakingTurns(busy *slot) bool {
	return r.s.now-busy.busySince <= max(r.s.patience(), 2*r.s.turn())
}

// renewLocks follows the refusal of a key, whose holder may be waiting for one of the transaction's others. Newcomers who
// want those too would keep them for ever. So add locks are asked for anew at once, and later keys once that holder has stalled.
func (r referee) renewLocks(t *Transaction, busy *slot) {
	stalled := !t.hasSpans && !r.isTakingTurns(busy)
	for l := range t.slots {
		l.renews = l.renews || l.adds && l.askers > 1 || stalled && l.grant != 0 && busy.Before(l.Key) && l.keptIn != r.s.passes
	}
}

// patienceOf grows each time that a transaction runs out of it, so that in the end it outlasts a slow range or session.
func (r referee) patienceOf(t *Transaction) time.Duration {
	const mostDoublings = 7
	return r.s.patience() << min(t.timeouts, mostDoublings)
}

// claimHasStalled reports whether those ahead of a transaction with spans have long got no further.
func (r referee) claimHasStalled(t *Transaction) bool {
	return r.s.now-max(t.since, t.notBefore, t.movedAt) > max(r.s.patience(), r.s.turn())<<min(t.timeouts, mostClaimDoublings)
}

// dropClaim lets the younger ones in, for longer each time.
func (r referee) dropClaim(t *Transaction) {
	r.s.pause(t)
	t.notBefore, t.timeouts = t.notBefore+r.patienceOf(t), t.timeouts+1
}

// waitsWithSpans reports whether a transaction may keep its spans, which are only had whole, while another session has one of its locks.
// That cannot deadlock if it holds nothing later, or if the others yield.
func (r referee) waitsWithSpans(t *Transaction, busy *slot) bool {
	if !t.hasSpans || r.s.outranked {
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
