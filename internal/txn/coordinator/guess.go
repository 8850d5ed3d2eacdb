package coordinator

import (
	"bytes"
	"math"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A key that holds a sequence number or the commit time is known only as its transaction runs. So the session guesses it, and
// locks it like any other. The transaction runs only if the key that it then computes is locked, and otherwise waits for a
// better guess (R44). It may use a key that was locked for another, so one that is declined does not put out those behind it.
//
// A sequence number is guessed from the counter's last grant, and from the transactions ahead. The commit time is chosen
// a little ahead of the clock, and the transaction takes that timestamp if its grants are earlier.
// Answers depend only on takeKeys and stamp.

const (
	// A time is chosen this long after a step should have been answered, and longer each time that it proves too early.
	leastLead, mostLead = time.Millisecond, 200 * time.Millisecond
	// grantSlack is more than a range's next entry adds to a time that is ahead of its clock.
	grantSlack = int64(100 * time.Microsecond)
)

// guessing is a session's.
type guessing struct {
	// guesses is set if an active transaction may have a computed key, and drafted counts the drafts that have had one.
	guesses bool
	drafted uint64
	// latest is the latest timestamp that it has given to a transaction.
	latest  int64
	scratch []byte
}

// A forecast is what a key should be like after the transactions that a draft has come to so far.
type forecast struct {
	draft uint64
	// version is negative if it is not known.
	version, last int64
	// known is one more than the version that the slot's last lock left, or 0. It outlasts the draft.
	known int64
}

// A guess is a transaction's.
type guess struct {
	// at is the commit time for which it has asked for its keys, or 0.
	at int64
	// wrong counts the times that have proved wrong. clock is then the latest of its ranges', as in a memory.
	wrong int
	clock int64
}

// forecastOf is for a draft.
func (s *session) forecastOf(l *slot) *forecast {
	f := &l.forecast
	if f.draft != s.drafted {
		if f.draft, f.version, f.last = s.drafted, f.known-1, 0; l.has&steps.WantsItem != 0 && !l.adds {
			f.version = l.cell.Version
		} else if l.refusal == steps.Busy { // its holder will change it, and may need the very key that would be guessed
			f.version = -1
		}
	}
	return f
}

// foresee takes each transaction that has joined, in the order in which they will run. It points its computed keys at the slots that it should need.
func (s *session) foresee(t *Transaction) {
	if !t.joined || t.narrowed {
		return
	}
	var at int64
	for l := range t.named {
		at = max(at, s.forecastOf(l).last+1)
	}
	if t.plan.Stamps() && t.guess.at == 0 {
		from := s.soon(t)
		t.guess.at = seampb.CommitAt(max(at, from), from)
	}
	if at > 1 {
		at = seampb.Round(at)
	}
	if t.guess.at != 0 {
		at = t.guess.at
	}
	for i := 0; t.computes && i < len(t.uses); i++ {
		if t.plan.Legs[i].IsComputed() && !s.guessKey(t, i) {
			return // it will not run in the next batch
		}
	}
	for i := range t.uses {
		if l := t.uses[i].slot; l != nil && !t.plan.Legs[i].IsComputed() {
			f := &l.forecast
			if at > 1 {
				f.last = max(f.last, at)
			}
			if t.plan.Legs[i].Writes && f.version >= 0 {
				f.version++
			}
		}
	}
}

func (s *session) guessKey(t *Transaction, leg int) (known bool) {
	u := &t.uses[leg]
	s.scratch, known = t.plan.AppendKey(s.scratch[:0], leg, t.guess.at, func(counter int) int64 { return t.uses[counter].slot.forecast.version })
	if !known {
		u.slot = nil
	} else if u.slot == nil || !bytes.Equal(u.slot.Key, s.scratch) {
		u.slot = s.slotOf(hashOf(s.scratch), bytes.Clone(s.scratch))
	}
	return known
}

// soon returns a time that should be just after the grants of the next round. If one has proved wrong, it goes by the ranges' clocks.
func (s *session) soon(t *Transaction) int64 {
	const mostDoublings = 8
	lead := min((s.usual+leastLead)<<min(max(t.guess.wrong-1, 0), mostDoublings), mostLead)
	if s.committing != nil { // the draft waits for that
		lead = min(lead+s.usual, mostLead)
	}
	if t.guess.wrong == 0 {
		return max(s.clock+int64(lead), s.latest+grantSlack)
	}
	return t.guess.clock + int64(s.now+s.usual+lead)
}

// named yields the slots of the keys that a transaction names outright.
func (t *Transaction) named(yield func(*slot) bool) {
	for i := range t.uses {
		if l := t.uses[i].slot; l != nil && !t.plan.Legs[i].IsComputed() && !yield(l) {
			return
		}
	}
}

// takeKeys gives a transaction that is about to run the slots of the keys that it computes, where the session has their locks.
func (s *session) takeKeys(t *Transaction) {
	if s.findKeys(t); t.guess.at == 0 {
		return
	}
	var used, clock int64 = 0, math.MinInt64
	for l := range t.slots {
		used, clock = max(used, l.grant, l.last), max(clock, l.memory.clock)
	}
	// The time must be later than every grant and use (R26). If it were far ahead, its parts would wait for the clock.
	if t.guess.at <= used || t.guess.at > max(used, clock+int64(s.now+s.usual))+seampb.ClockMargin/2 {
		t.guess = guess{wrong: t.guess.wrong + 1, clock: clock}
		s.findKeys(t)
	}
}

func (s *session) findKeys(t *Transaction) {
	versionOf := func(counter int) int64 { return t.uses[counter].slot.cell.Version }
	for i := range t.uses {
		if u, known := &t.uses[i], false; t.plan.Legs[i].IsComputed() {
			s.scratch, known = t.plan.AppendKey(s.scratch[:0], i, t.guess.at, versionOf)
			if u.slot = s.byKey.find(hashOf(s.scratch), s.scratch); !known || u.slot != nil && !u.slot.serves(u.wants) {
				u.slot = nil
			}
		}
	}
}

// stamp returns the timestamp of a transaction that has taken its keys, given the earliest that it could have.
func (t *Transaction) stamp(earliest int64) int64 {
	if t.guess.at != 0 {
		return t.guess.at
	}
	return earliest
}

// guessAgain leaves a transaction that lacks a computed key with its other locks, for the next draft. It returns false.
func (s *session) guessAgain(t *Transaction) bool {
	t.run.Begin(&t.plan)
	t.trail.lacked, t.guess.at = 0, 0 // the next grants would be too late for that
	s.referee.passOver(t, true)
	s.Stats.WrongGuesses++
	return false
}
