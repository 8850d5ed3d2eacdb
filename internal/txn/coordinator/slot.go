package coordinator

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A slot is what a session knows of one key, or of one piece of a span. Its lock goes round:
//
//	asked for -> granted -> used by a batch -> its part is sent -> applied
//
// The last step is also the next lock's first, if the key is still wanted.
type slot struct {
	steps.Extent
	hash uint32
	// owner is the party whose piece it is, while any of its members have it. users counts those.
	owner *party
	users int
	// flight is the step that is under way. A key has one at most, or a Lock could return a grant that is about to end.
	flight *flight
	// asked is what the flight's Lock wants, if locking is set.
	asked   steps.Flags
	locking bool

	// wanted is set if the next exchange is to see that it is locked, with wants.
	wanted bool
	wants  steps.Flags
	// refusal is the answer to the last Lock. It is not sent again before retryAt.
	refusal  steps.Status
	refusals int
	retryAt  time.Duration
	// keptIn is the pass in which an older transaction has kept it from younger ones.
	keptIn uint64
	// cameSlowly is set if its last step was overdue.
	cameSlowly bool
	// excusedUntil is the deadline of a transaction that has kept it through a survey, however long that takes.
	excusedUntil time.Duration
	adding

	forecast forecast

	lock
	// part is to be sent until it has applied. That of a span goes to the range of from.
	part, from []byte
	batch      *batch
	waiting    *use
}

// A lock is a grant, and what the present batch has done under it.
type lock struct {
	// grant is 0 if there is none.
	grant int64
	// has says what was read with it, and bytes what that takes.
	has   steps.Flags
	bytes int
	cell  cell.Cell
	// record and generated are those of request IDs that are spelled like the key.
	record, generated record
	dropped           steps.Periods
	memory            *memory
	addLock
	// renews has it released and asked for anew, for a larger allowance or to let another session have its turn.
	renews bool

	// last is the timestamp of the last transaction that used it, or 0. If shared is set, that only added to it, and so may the next.
	last   int64
	shared bool
	// unwritten counts the writes at last that are in the cell, and not yet in changes.
	unwritten int64
	// place is that of the last of those writes.
	place   uint32
	changes []byte
	// recorded is set if changes has a record.
	recorded bool
}

// A record is decoded once. Its repeats share that, since they take no room in a batch, and thousands may be answered at once.
type record struct {
	encoded     []byte
	fingerprint uint64
	first       *seampb.Outcome
}

// open reports whether it can be read.
func (r *record) open() bool {
	if r.first != nil {
		return true
	}
	first := new(seampb.Outcome)
	if fingerprint, answer, ok := steps.OpenRecord(r.encoded); ok && first.UnmarshalVT(answer) == nil {
		r.fingerprint, r.first = fingerprint, first
	}
	return r.first != nil
}

// memory is what a range said of its records, and the timestamp at which it did, less the time at which that was heard.
type memory struct {
	*seampb.RequestMemory
	clock int64
}

// reads are the flags that a grant answers.
const reads = steps.WantsItem | steps.WantsValue | steps.WantsRecord | steps.WantsGenerated | needsRoom | sole

const needsRoom = steps.Grows | steps.Clears

// serves reports whether a transaction that wants these may use the slot now.
func (l *slot) serves(wants steps.Flags) bool {
	return l.grant != 0 && l.flight == nil && wants&reads&^l.has == 0
}

// inUse reports whether the session has the lock, or may have.
func (l *slot) inUse() bool { return l.grant != 0 || l.flight != nil || l.part != nil }

// slotOf returns a key's slot, which lasts for as long as it is wanted or in use.
func (s *session) slotOf(hash uint32, key []byte) *slot {
	l := s.byKey.find(hash, key)
	if l == nil {
		l = s.newSlot(steps.Extent{Key: key})
		l.hash = hash
		s.byKey.add(l)
	}
	return l
}

func (s *session) newSlot(e steps.Extent) (l *slot) {
	if n := len(s.spare) - 1; n >= 0 {
		prefetch.Value(s.spare[max(n-prefetch.Group, 0)])
		l, s.spare = s.spare[n], s.spare[:n]
	} else {
		l = new(slot)
	}
	l.Extent, s.slots = e, append(s.slots, l)
	return l
}

// discard takes a slot that has been left out of slots.
func (s *session) discard(l *slot) {
	if !l.IsSpan() {
		s.byKey.remove(l)
	}
	*l = slot{lock: lock{changes: l.changes}}
	s.spare = append(s.spare, l)
}

// giveUp turns a lock into the part that will release it.
func (s *session) giveUp(l *slot) {
	l.part, l.from = steps.AppendPart(nil, steps.Part{Extent: l.Extent, Grant: l.grant}), l.Key
	s.clear(l)
}

// clear forgets a lock, and keeps its room for changes unless that is large.
func (s *session) clear(l *slot) {
	const usual = 512
	if l.adds {
		s.tickets.addLocks--
	}
	if s.heldBytes -= l.bytes; l.has&steps.WantsItem != 0 && !l.adds {
		l.forecast.known = l.cell.Version + 1
	}
	if l.lock = (lock{changes: l.changes[:0]}); cap(l.changes) > usual {
		l.changes = nil
	}
}
