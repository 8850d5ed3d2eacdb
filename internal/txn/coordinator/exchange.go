package coordinator

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// A step is closed at stepBytes, so only a single part makes a larger one.
	stepBytes = 256 << 10
	// Past mostHeldBytes of values, only the oldest transaction's are read, and those of up to smallValue.
	mostHeldBytes, smallValue = 32 << 20, 256
	// It fails if that takes the session past tooManyBytes, which 128 of the largest values do not.
	tooManyBytes = 192 << 20
)

// A flight is an Exchange that is under way, or about to be.
type flight struct {
	// step is nil once it has been sent.
	step  *seampb.SessionStep
	slots []*slot
	to    rangeAsKnown
	start []byte // of that range
	sent  time.Duration
	// round is the one that waits for it, which is sentIn, or else 0.
	round, sentIn uint64
	landed        bool
	// admin is set if it was sent for operators.
	admin bool
	// vital is set if most of the transactions wait for one of its locks, as for a fee account's.
	vital bool
}

// exchange begins a round. Each range is sent its parts, and then the Locks of all the transactions that wait, in one command.
func (s *session) exchange() {
	afterCommit := s.mustExchange
	s.news, s.mustExchange = afterCommit, false // what was granted during the Commit has yet to run
	if s.reviewFlights(); s.drafts == nil {
		s.countActive()
		s.admit()
		s.draft()
	}
	if s.crowded = s.queue.count > 0; len(s.active) > 0 {
		s.probeHome()
	}
	s.beginRound(afterCommit)
	for _, f := range s.drafts {
		step := f.step
		f.step, f.sent, f.sentIn, f.admin = nil, s.now, s.round, s.admin
		s.launch(f)
		s.send(f.slots[0].route(), step, s.heard, func(resp *seampb.Response) { s.exchanged(f, resp) })
	}
	s.drafts = nil
}

// dropDrafts forgets steps that were not sent. Whatever they had is still due.
func (s *session) dropDrafts() {
	for _, f := range s.drafts {
		for _, l := range f.slots {
			l.flight = nil
		}
	}
	s.drafts = nil
}

// draft makes a round's steps.
func (s *session) draft() {
	s.freePieces()
	s.markWanted()
	s.sortSlots()
	due, rerouted := make([]*slot, 0, len(s.slots)), false
	ahead := fetchAhead(s.slots, prefetch.Value, s.fetchPlace)
	s.slots = slices.DeleteFunc(s.slots, func(l *slot) (gone bool) {
		switch ahead(); {
		case s.isDue(l):
			due, rerouted = append(due, l), rerouted || l.IsSpan()
		case !l.wanted && !l.inUse() && l.owner == nil:
			s.discard(l)
			return true
		}
		l.wanted, l.wants = false, 0
		return false
	})
	if s.inOrder = len(s.slots); rerouted {
		slices.SortStableFunc(due, func(a, b *slot) int { return bytes.Compare(a.route(), b.route()) })
	}
	for ahead := fetchAhead(due, prefetch.Value, (*slot).fetchToSend); len(due) > 0; {
		due = s.draftStep(due, ahead)
	}
}

// prepare does some of the next exchange's work while the ranges or the home do theirs, since they wait for all that is left until then.
func (s *session) prepare() {
	from := len(s.active)
	if s.spans || s.drafts != nil {
		return
	}
	s.admit()
	ahead := fetchAhead(s.active[from:], prefetch.Value, s.fetchToJoin)
	for _, t := range s.active[from:] {
		ahead()
		if s.spans = s.spans || t.hasSpans; !s.spans {
			s.join(t)
		}
	}
	if s.committing != nil && s == s.session && !s.spans && !s.room.isLeft() { // nobody who comes during the Commit could be in the round
		s.draft()
	} else if len(s.slots)-s.inOrder >= s.worthSorting() {
		s.sortSlots()
	}
}

// worthSorting is how many new slots are. What is left when a Commit ends holds up the round.
func (s *session) worthSorting() int {
	if s.committing != nil {
		return max(16, s.inOrder/32)
	}
	return max(256, s.inOrder/4)
}

// sortSlots merges the new slots in among the rest.
func (s *session) sortSlots() {
	byKey := func(a, b *slot) int { return bytes.Compare(a.Key, b.Key) }
	old, fresh, merged := s.slots[:s.inOrder], s.slots[s.inOrder:], s.merged[:0]
	if len(fresh) == 0 {
		return
	}
	slices.SortFunc(fresh, byKey)
	sparse, ahead := len(fresh)*8 < len(old), fetchAhead(old, (*slot).fetchExtent, (*slot).fetchKey)
	for _, l := range fresh {
		before := 0
		if sparse {
			before, _ = slices.BinarySearchFunc(old, l, byKey)
		}
		for ; before < len(old) && byKey(old[before], l) < 0; before++ {
			ahead()
		}
		merged, old = append(append(merged, old[:before]...), l), old[before:]
	}
	s.slots, s.merged, s.inOrder = append(merged, old...), s.slots, len(s.slots)
}

// isDue reports whether a slot has anything to send now, and settles what.
func (s *session) isDue(l *slot) bool {
	// A part goes out only once it has committed. Only a retired session sends anything while a Commit is under way.
	if l.flight != nil || s != s.session && s.awaitsCommit(l) {
		return false
	}
	if s.now < l.soleUntil {
		l.wants |= sole
	}
	if l.grant != 0 && (!l.wanted || l.renews || l.adds && !l.serves(l.wants)) { // a copy of the Lock would only return it
		s.giveUp(l)
	}
	l.locking, l.asked = l.wanted && !l.serves(l.wants), l.wants
	if l.retryAt > s.now && (l.locking || l.part != nil) {
		s.wakeAt = min(s.wakeAt, l.retryAt)
		return false
	}
	return l.locking || l.part != nil
}

// route returns the key to whose range the slot's step goes.
func (l *slot) route() []byte {
	if l.part != nil {
		return l.from
	}
	return l.Key
}

// draftStep makes a step of the first range's share of some slots, which are in order, and returns the rest.
func (s *session) draftStep(due []*slot, ahead func()) []*slot {
	of := s.cluster.Range(due[0].route())
	if of == nil {
		s.putOff(due[0])
		return due[1:]
	}
	n, partBytes, lockBytes := 0, 0, 0
	for ; n < len(due) && keys.Before(due[n].route(), of.End); n++ {
		l := due[n]
		if n > 0 && partBytes+lockBytes+len(l.part) > stepBytes {
			break
		}
		ahead()
		if partBytes += len(l.part); l.locking {
			lockBytes += len(l.Key) + len(l.End) + 12
		}
	}
	step := &seampb.SessionStep{Session: s.id, Parts: make([]byte, 0, partBytes), Locks: make([]byte, 0, lockBytes)}
	f := &flight{step: step, slots: due[:n], to: knownAs(of), start: of.Start, sent: s.now}
	var last *slot
	for _, l := range f.slots {
		l.flight, step.Parts = f, append(step.Parts, l.part...)
		if l.locking = l.locking && (last == nil || last.Before(l.Key)); l.locking { // two that overlap cannot both be had
			step.Locks, last = steps.AppendLock(step.Locks, l.request(s.sequencer, len(s.active))), l
			f.vital = f.vital || l.isVital(len(s.active))
		}
	}
	s.drafts = append(s.drafts, f)
	return due[n:]
}

// exchanged takes the answer to a step, key by key.
func (s *session) exchanged(f *flight, resp *seampb.Response) {
	if k := s.tickets.asked; k != nil {
		k.late = append(k.late, func() { s.exchanged(f, resp) })
		return
	}
	s.land(f)
	ahead := fetchAhead(f.slots, prefetch.Value, (*slot).fetchWaiting, (*slot).fetchWaiter)
	slowly := s.now-f.sent > s.patience()
	for _, l := range f.slots {
		ahead()
		l.flight, l.cameSlowly = nil, slowly
	}
	if resp.Error != nil {
		s.refused(f, resp.Error)
		return
	}
	reply, next := resp.Step, 0
	bounds := keys.Span{Start: reply.Start, End: reply.End}
	f.disclaim(reply.Lost, errLostPart)
	f.disclaim(reply.Unproven, errOldPart)
	for _, l := range f.slots {
		switch {
		case l.part == nil:
		case !bounds.Contains(l.from): // the answer has corrected the route
			s.putOff(l)
		case l.IsSpan() && keys.CompareEnds(bounds.End, l.End) < 0:
			l.from = bounds.End
		default:
			s.applied(l, time.Duration(reply.Pause))
		}
	}
	m := &memory{reply.Memory, resp.Timestamp - int64(s.now)}
	for g := range steps.Grants(reply.Grants) {
		for !f.slots[next].locking {
			next++
		}
		s.granted(f.slots[next], &g, m, f.sentIn)
		next++
	}
}

// disclaim fails those who wait for some of a step's parts, since the range cannot say that they have applied (R30).
func (f *flight) disclaim(parts []byte, why *seampb.Error) {
	for p := range steps.Parts(parts) {
		for _, l := range f.slots {
			if l.part == nil || !l.Meets(p.Extent) {
				continue
			}
			for u := l.waiting; u != nil; u = u.next {
				u.by.fail(why)
			}
		}
	}
}

// refused takes a step that may or may not have applied. Its parts are sent again. A lock that it took is asked for again, or reminded of.
func (s *session) refused(f *flight, e *seampb.Error) {
	for _, l := range f.slots {
		s.putOff(l)
	}
	if e.Final() {
		s.turnAway(f, e)
	}
}

// applied takes the word that a slot's part has applied, and answers those who waited only for that.
func (s *session) applied(l *slot, pause time.Duration) {
	for u := l.waiting; u != nil; {
		t := u.by
		if u = u.next; !t.done { // an answer belongs to its caller's goroutine
			t.pause, t.trail.slowest = max(t.pause, pause), l.hash
		}
		t.confirm()
	}
	if b := l.batch; b != nil {
		if b.owed--; b.owed == 0 {
			s.batches = slices.DeleteFunc(s.batches, func(o *batch) bool { return o == b })
		}
	}
	l.part, l.from, l.batch, l.waiting, l.refusals = nil, nil, nil, nil, 0
}

// confirm counts off the transaction's Commit, or one of its parts.
func (t *Transaction) confirm() {
	if t.owed--; t.owed == 0 {
		t.answer(&t.run.Outcome, false)
	}
}

func (s *session) granted(l *slot, g *steps.Grant, m *memory, askedIn uint64) {
	if g.Status == steps.Busy && l.refusal != steps.Busy {
		s.noteBusy(l)
	}
	if g.Status == steps.Busy && l.asksToAdd() {
		s.tickets.checkSequencer()
	}
	if l.refusal = g.Status; g.Status == steps.Moved && l.part != nil {
		return
	} else if g.Status > steps.Unread {
		if l.grant != 0 {
			s.giveUp(l)
		}
		s.putOff(l)
		return
	}
	s.clear(l)
	l.grant, l.memory, l.refusals, l.dropped = g.Timestamp, m, 0, g.Dropped
	if g.Adds {
		s.tickets.addLocks++
		if l.addLock = (addLock{adds: true, allowed: g.Escrow, askedIn: askedIn}); g.Status == steps.Granted { // or else an earlier Lock took it
			l.has = l.asked &^ sole
		}
		return
	} else if l.IsSpan() { // it has no data, and so is never asked for again
		l.has = l.asked
		s.divide(l, g.End)
		return
	}
	size := len(g.Value) + len(g.Record) + len(g.Generated)
	switch {
	case g.Status == steps.Unread:
	case size > smallValue && s.heldBytes+size > tooManyBytes && s.oldestNeeds(l):
		s.oldest().fail(errTooLarge)
	case size > smallValue && s.heldBytes+size > mostHeldBytes && !s.oldestNeeds(l):
		s.putOff(l)
	default:
		l.has, l.bytes, l.record, l.generated = l.asked|sole, size, record{encoded: g.Record}, record{encoded: g.Generated}
		l.cell = cell.Cell{Value: g.Value, Modified: g.Modified, Created: g.Created, Version: g.Version}
		s.heldBytes += size
	}
}
