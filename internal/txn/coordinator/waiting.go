package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A transaction asks for all its locks at once. If another session has one, it keeps only those of lower keys while it waits, so sessions
// do not deadlock. If that lasts, or a fence or a slow range is in its way, it stands back: it waits for that one lock, and lets go of the others.
// So a range that is away holds up nobody but those who need it. No answer depends on any of this (R33).

// One that fences have kept out for insistAfter passes them, and spoils their scans. So that is as long as a fence may hold.
const insistAfter = time.Second

// waiting is how far an active transaction has got.
type waiting struct {
	// since is when it was admitted, or last joined.
	since      time.Duration
	admittedIn uint64 // round
	// joined is set while it wants locks, and narrowed if not all of its own. Otherwise it waits until notBefore, or for its turn.
	joined, narrowed bool
	notBefore        time.Duration
	// behind is set while it waits for another's claim, and claimed if it ever has.
	behind, claimed bool
	// rebuffs counts the turns that it has waited for among other sessions, of which the last began at rebuffedAt.
	rebuffs    int
	rebuffedAt time.Duration
	// movedAt is when a batch last used a key that its own claim waits for.
	movedAt time.Duration
	// party is nil unless it has spans and has joined. alone is set once it has had to leave one for what the others did.
	party *party
	alone bool
	// attempt changes whenever it lets go.
	attempt int
	passes  int
	survey

	// timeouts counts the times that it has run out of patience.
	timeouts int
	// refusal is the last that it met.
	refusal steps.Status
	// fencedFor is how long fences have kept it out, until they were last seen to at fencedAt.
	fencedFor, fencedAt time.Duration
}

// countActive finds what room the active transactions take. Those that have lingered take little, and those that wait
// for one key none, so they cannot keep out the rest. One that is behind a claim lingers for as long as that lasts.
func (s *session) countActive() {
	lately := s.now - s.patience()
	s.room.empty()
	s.spans = false
	ahead := fetchAhead(s.active, (*Transaction).fetchState)
	s.active = slices.DeleteFunc(s.active, func(t *Transaction) bool {
		ahead()
		if s.spans = s.spans || t.hasSpans; !t.done && t.since > lately && !t.behind {
			s.room.take(t.Share, lingeringPerPlace, t.weight)
		} else if !t.done && (t.behind || t.joined && !t.narrowed) {
			s.room.take(t.Share, 1, 0)
		} else if t.done {
			t.disown()
		}
		return t.done
	})
	s.admin = s.admin && len(s.active) > 0
}

// admit takes transactions from the queue while there is room.
func (s *session) admit() {
	for s == s.session && !s.admin && s.queue.count > 0 {
		if t := s.queue.pop(&s.room); t == nil {
			return
		} else if s.crowded && t.Deadline-s.now < s.patience() { // it would take the place of one that can finish
			t.fail(errCrowded)
		} else if !s.needsSilence(t) {
			s.active, t.since, t.behind, s.guesses = append(s.active, t), s.now, false, s.guesses || t.computes
			t.admittedIn = s.round
			s.room.take(t.Share, lingeringPerPlace, t.weight)
			t.trail.admitted = cmp.Or(t.trail.admitted, s.now)
		}
	}
}

// needsSilence sends a transaction back if one of its legs meets a silent range.
func (s *session) needsSilence(t *Transaction) bool {
	for i := 0; len(s.silentStarts) > 0 && i < len(t.plan.Legs); i++ {
		if key := s.silentKeyIn(extentOf(&t.plan.Legs[i])); key != nil && !t.plan.Legs[i].IsComputed() {
			return t.fail(&seampb.Error{Message: "a range of the transaction does not answer", WaitsFor: key})
		}
	}
	return false
}

func (s *session) silentKeyIn(e steps.Extent) []byte {
	first := e.Key
	if len(first) == 0 { // no key is empty
		first = []byte{0}
	}
	if s.silent(knownAs(s.cluster.Range(first))) {
		return first
	}
	if i, _ := slices.BinarySearchFunc(s.silentStarts, first, bytes.Compare); e.IsSpan() && i < len(s.silentStarts) && !e.Before(s.silentStarts[i]) {
		return s.silentStarts[i]
	}
	return nil
}

// markWanted has each active transaction say what the next exchange is to lock.
func (s *session) markWanted() {
	var older claims
	if s.spans {
		s.alternate()
	}
	guesses := s.guesses
	s.guesses, s.drafted = false, s.drafted+1
	ahead := fetchAhead(s.active, (*Transaction).fetchState, (*Transaction).fetchToMark)
	for i, t := range s.active {
		ahead()
		if s.guesses = s.guesses || t.computes; !t.joined && t.notBefore > s.now {
			s.wakeAt = min(s.wakeAt, t.notBefore)
			continue
		}
		if t.hasSpans && !t.joined && s.needsSilence(t) { // or each in turn would claim the rest of its spans
			continue
		}
		if t.behind = !t.joined && older.holdBack(t); t.behind {
			t.since, t.claimed = s.now, true
			continue
		}
		if t.hasSpans {
			s.claim(t, s.active[i+1:], &older)
		} else if !t.joined {
			s.join(t)
		}
		if guesses {
			s.foresee(t)
		}
		var insists steps.Flags
		if t.fencedFor > s.stretch(insistAfter) {
			insists = steps.Insists
		}
		if s.Shares && t.sharing == 0 {
			t.ShareKeys(false)
		}
		if t.sharing != 0 {
			t.askToAdd()
		}
		for l, wants := range t.slots {
			l.wanted, l.wants = true, l.wants|wants|insists|t.sharing
		}
	}
}

func (s *session) join(t *Transaction) {
	t.joined, t.since, s.news = true, s.now, true
	if t.run.Begin(&t.plan); t.computes {
		t.guess.at = 0
	}
	for i := range t.uses {
		if l := &t.plan.Legs[i]; !l.IsSpan() && !l.IsComputed() {
			t.uses[i].slot = s.slotOf(t.uses[i].hash, l.Key)
		}
	}
}

// leave lets go of all its slots, which the next exchange releases unless others want them.
func (t *Transaction) leave() {
	for i := range t.uses {
		t.uses[i].slot = nil
	}
	t.disown()
	t.joined, t.narrowed, t.survey, t.passes = false, false, survey{}, 0
	t.attempt++
}

// pause has a transaction let go of everything for a moment.
func (s *session) pause(t *Transaction) {
	t.leave()
	t.notBefore = s.now + s.backoff(t.attempt)
	s.Stats.StoodBack++
}

// narrow has a transaction wait for one slot, and keep at most the keys before it. It reports whether it had any other.
// Spans are only had whole, since they keep others out meanwhile.
func (s *session) narrow(t *Transaction, obstacle *slot, keepsLower bool) (dropped bool) {
	if t.hasSpans {
		s.pause(t)
		return true
	}
	for i := range t.uses {
		if u := &t.uses[i]; u.slot != nil && u.slot != obstacle && !(keepsLower && u.slot.Before(obstacle.Key)) {
			u.slot, t.narrowed, dropped = nil, true, true
		}
	}
	if dropped {
		s.Stats.StoodBack++
	}
	return dropped
}

// ready reports whether an active transaction has all its locks. If not, it decides which of them it goes on waiting for.
func (s *session) ready(t *Transaction) bool {
	if !t.joined {
		return false
	}
	granted, kept, holds, overtaken := true, false, false, t.hasSpans || t.computes
	var fenced, busy, late *slot
	for l, wants := range t.slots {
		if l.serves(wants) {
			kept, holds = kept || l.keptIn == s.passes, true
			continue
		}
		switch granted, t.trail.lacked, overtaken = false, l.hash, overtaken || l.batch != nil; {
		case s.noteRefusal(t, l, wants) && l.refusal == steps.Fenced:
			fenced = l
		case l.refusal == steps.Busy && (l.flight == nil || l.flight.sent < t.since || t.narrowed):
			if busy == nil || l.Before(busy.Key) {
				busy = l
			}
		case l.flight == nil && l.refusals > 1, l.flight != nil && s.isLate(t, l.flight):
			late = l
		}
	}
	if busy != nil {
		s.referee.renewLocks(t, busy)
	}
	switch {
	case granted && t.narrowed: // it asks for the rest again
		s.referee.keepIfRebuffed(t)
		t.leave()
	case granted:
		return !kept
	case busy != nil && fenced == nil && s.awaitsTurn(t, busy):
	case busy != nil && fenced == nil && s.referee.waitsWithSpans(t, busy):
		if s.referee.claimHasStalled(t) {
			s.referee.dropClaim(t)
		}
	case busy != nil && t.yieldsFor(busy):
		s.sendBack(t, busy)
	case busy != nil && s.outranked && !busy.queues: // two sessions that both have thousands waiting for the same keys get little done
		t.fail(errOutranked)
	case fenced != nil:
		s.narrow(t, fenced, false)
	case busy != nil && s.now-t.since <= s.referee.patienceOf(t):
		s.narrow(t, busy, true)
	case busy != nil, late != nil && (holds || t.hasSpans):
		if s.narrow(t, cmp.Or(busy, late), false) {
			t.timeouts++
		}
	default:
		if s.referee.passOver(t, overtaken && !t.narrowed && !t.surveying); late == nil {
			s.referee.keepIfRebuffed(t)
		}
	}
	if busy != nil && fenced == nil && late == nil && !t.done {
		s.referee.waitInLine(t, busy)
	}
	return false
}

// isLate reports whether a transaction has waited long enough for a step. A newcomer does not wait for a range that is overdue.
func (s *session) isLate(t *Transaction, f *flight) bool {
	_, overdue := s.overdue[f.to]
	return overdue && t.timeouts == 0 || s.now-max(f.sent, t.since) > s.referee.patienceOf(t)
}

// noteRefusal reports whether another session or a fence has a slot that a transaction lacks.
func (s *session) noteRefusal(t *Transaction, l *slot, wants steps.Flags) bool {
	switch {
	case l.refusal == steps.Full && wants&needsRoom != 0 && t.plan.Name < 0:
		t.fail(errFull)
	case l.refusal == steps.Full && wants&needsRoom != 0:
		t.full, t.stores = true, 0
		for i := range t.uses {
			t.uses[i].wants &^= needsRoom
		}
	case l.refusal == steps.Fenced && l.flight == nil:
		if t.fencedAt != 0 { // it asks again within its patience, so a longer gap was a wait for something else
			t.fencedFor += min(s.now-t.fencedAt, s.patience())
		}
		t.fencedAt = max(s.now, 1)
	}
	if l.refusal != steps.Busy && l.refusal != steps.Fenced || l.flight != nil && l.flight.sent >= t.since {
		return false
	}
	t.refusal = l.refusal
	return true
}

// turnAway fails the transactions that need what a range has refused for good. If it awaits "seam open", operators' go on alone.
func (s *session) turnAway(f *flight, e *seampb.Error) {
	forOperators := e.Code == seampb.Error_CLOSED && !f.admin
	for _, t := range s.active {
		needs := false
		for l := range t.slots {
			needs = needs || slices.Contains(f.slots, l)
		}
		if forOperators && t.Admin {
			s.admin = s.admin || !t.done
		} else if needs {
			t.fail(e)
		}
	}
	for _, t := range s.active {
		if s.admin && !t.Admin {
			t.fail(e)
		}
	}
}

// oldestNeeds reports whether a slot is one of the oldest transaction's that wants any.
func (s *session) oldestNeeds(l *slot) bool {
	t := s.oldest()
	return t != nil && (slices.ContainsFunc(t.uses, func(u use) bool { return u.slot == l }) || slices.Contains(t.pieces, l))
}

func (s *session) oldest() *Transaction {
	for _, t := range s.active {
		if !t.done && t.joined {
			return t
		}
	}
	return nil
}
