package coordinator

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// A batch is closed at batchBytes, so only a single transaction makes a larger one. That must fit in a request.
	batchBytes     = 2 << 20
	mostBatchBytes = 8<<20 - 128<<10
	// legBytes is at most what a leg adds to a batch, beside its strings.
	legBytes = 64
)

// A batch is the transactions that one Commit decides.
type batch struct {
	number uint64
	run    []*Transaction
	used   []*slot
	// bytes is what its transactions are charged, and sealed is about what its parts will take.
	bytes, sealed int
	// room has the values that its transactions have made.
	room []byte
	// owed counts its parts that have not applied. The home keeps it until there are none.
	owed int
	// wasInDoubt is what its last transaction's doubt was before it ran.
	wasInDoubt bool
}

// runBatch runs every transaction that has all its locks, oldest first. It reports whether it has sent a Commit.
func (s *session) runBatch() bool {
	b := new(batch)
	s.passes++
	ahead := fetchAhead(s.active, prefetch.Value, (*Transaction).fetchToRun, (*Transaction).fetchValues)
	anyShort := false
	s.active = slices.DeleteFunc(s.active, func(t *Transaction) (gone bool) {
		ahead()
		ready := !t.done && s.ready(t) && !t.done && s.isNew(t)
		t.short = ready && s.lacking(t) != nil
		anyShort = anyShort || t.short
		if gone = ready && !t.short && s.isSurveyed(t) && s.hasItsTurn(t) && s.run(b, t) || t.done; gone {
			t.disown()
		}
		return gone
	})
	if anyShort {
		s.active = slices.DeleteFunc(s.active, func(t *Transaction) bool { return t.short && s.runShort(b, t) })
	}
	if len(b.run) == 0 {
		return false
	} else if b.isTooLarge() {
		s.abandon(b)
		return false
	}
	step := s.nextCommit()
	b.number, step.Parts, step.Transactions = step.Batch, s.seal(b), uint32(len(b.run))
	s.batches, s.committing, s.atHome = append(s.batches, b), b, max(s.now, 1)
	s.commit(b, step)
	s.countActive()
	return true
}

// isTooLarge reports whether no range would take the batch's Commit. It then has one transaction.
func (b *batch) isTooLarge() bool {
	if b.bytes <= batchBytes {
		return false
	}
	const partBytes = 32 // its lengths and timestamps
	size := 0
	for _, l := range b.used {
		l.flush()
		size += partBytes + len(l.Key) + len(l.End) + len(l.changes)
	}
	return size > mostBatchBytes
}

// abandon refuses the transaction of such a batch, and releases its locks with none of its writes.
func (s *session) abandon(b *batch) {
	for _, l := range b.used {
		owner := l.owner
		s.giveUp(l)
		s.disband(owner)
		l.waiting, l.forecast.known = nil, 0
	}
	t := b.run[0]
	t.owed, t.doubt = 0, b.wasInDoubt
	t.fail(errTooLarge)
}

// seal turns each lock that a batch has used into its part, and returns them all.
func (s *session) seal(b *batch) []byte {
	parts := make([]byte, 0, b.sealed)
	ahead := fetchAhead(b.used, prefetch.Value, (*slot).fetchToSeal)
	for _, l := range b.used {
		ahead()
		l.flush()
		s.disband(l.owner)
		from := len(parts)
		parts = steps.AppendPart(parts, steps.Part{Extent: l.Extent, Grant: l.grant, Through: l.last, Changes: l.changes})
		l.part, l.from, l.batch = slices.Clip(parts[from:]), l.Key, b
		s.clear(l)
	}
	b.owed, b.used, b.room = len(b.used), nil, nil
	return parts
}

// isNew reports whether a transaction that has its locks is to run. Otherwise it is answered from its request ID's record, or must wait (R32).
func (s *session) isNew(t *Transaction) bool {
	if t.plan.Name < 0 {
		return true
	}
	l, call := t.uses[t.plan.Name].slot, t.plan.Txn
	if l.recorded { // the next grant will have it, if this batch commits
		return false
	}
	// The call's age is judged by the time that has passed, as well as by its caller's clock, so one clock that is wrong cannot hide it.
	request := steps.Request{Generated: call.Generated, Date: call.Date, Asked: l.memory.clock + int64(t.Arrived) - max(call.Age, 0)}
	if call.Asked != 0 {
		request.Asked = min(request.Asked, call.Asked)
	}
	record := &l.record
	if call.Generated {
		record = &l.generated
	}
	switch finding := request.Find(record.encoded, l.memory.RequestMemory); {
	case finding == steps.Recorded:
		s.repeat(t, record)
	case finding == steps.Late, finding == steps.Forgotten && call.Generated:
		t.fail(&seampb.Error{Code: seampb.Error_FORGOTTEN, Message: seampb.WhyTooOld, GoodBirth: l.memory.clock + int64(s.now)})
	case finding == steps.Forgotten:
		t.fail(&seampb.Error{Code: seampb.Error_FORGOTTEN, Message: seampb.WhyForgotten})
	case call.Date > l.memory.clock+int64(s.now)+seampb.ClockMargin/2: // its part could not apply until the clock got there
		t.fail(&seampb.Error{Code: seampb.Error_BAD_BIRTH, Message: "the request ID's date is ahead of the clock"})
	case t.full:
		t.fail(errFull)
	case l.memory.Full && !call.Generated:
		t.fail(errNamesFull)
	default:
		return true
	}
	return false
}

// repeat answers from a record, with no Commit. The first call had each of its keys locked from before its timestamp
// until its part applied. So a later grant than that shows that the part has, unless it was lost.
// That of an add lock shows nothing, since the first call's may be beside it. Its range is asked, and answers once that has gone.
func (s *session) repeat(t *Transaction, r *record) {
	if !r.open() {
		t.fail(&seampb.Error{Code: seampb.Error_FORGOTTEN, Message: "the request ID's record cannot be read"})
		return
	} else if r.fingerprint != t.plan.Fingerprint {
		t.doubt = false // no attempt at this call can have committed
		t.fail(errReused)
		return
	}
	first := r.first
	for l := range t.slots {
		dropped := steps.Grant{Modified: l.cell.Modified, Dropped: l.dropped}
		switch {
		case l.adds, !t.plan.Changed(first, l.Key):
		case dropped.MayHaveLost(first.Timestamp, l.memory.RequestMemory):
			t.fail(errLostLeg)
			return
		case l.grant < first.Timestamp: // the session has been ended, and the lock is no longer its own
			s.pause(t)
			return
		}
	}
	s.answerOnceProved(t, first, first.Timestamp != t.ranAt && (first.Call == 0 || first.Call != t.plan.Txn.Call))
}

// run adds a transaction to a batch, unless that has no room.
func (s *session) run(b *batch, t *Transaction) bool {
	if !t.surveyHolds() {
		return s.goAlone(t)
	}
	size := t.mostBytes()
	if len(b.run) > 0 && b.bytes+size > batchBytes {
		s.news = true
		return false
	}
	if t.computes {
		s.takeKeys(t)
	}
	if s.tickets.outlastsTicket(t) {
		return false
	}
	if t.see(); t.plan.Timed() { // it shares no timestamp, so that does not depend on what it decides
		t.run.Outcome.Timestamp = t.stamp(s.timestamp(t, false))
		if s.deadlineInDoubt(t, t.run.Outcome.Timestamp) {
			return t.fail(errTimeInDoubt)
		}
	}
	goesAhead := t.run.Decide()
	if t.run.LacksKey() {
		return s.guessAgain(t)
	}
	if t.hasSpans && t.party.shared && t.ownBytes() > mostBatchBytes { // the others have cut its spans finer
		return s.goAlone(t)
	}
	b.wasInDoubt = t.doubt
	ts := t.stamp(s.timestamp(t, goesAhead))
	if !goesAhead && !t.plan.Timed() && t.hasAddLock() {
		s.tickets.asked.unshared++
	}
	if invariant.Thorough && t.hasAddLock() {
		k := s.tickets.ticket()
		invariant.Check(s.lacking(t) == nil && k.From <= ts && ts <= k.Through, "an add is dated outside its sequencer's ticket (R71)")
	}
	s.latest, t.trail.ran, t.trail.session = max(s.latest, ts), s.now, s.id
	t.run.Outcome.Timestamp, t.ranAt, t.owed = ts, ts, 1
	t.doubt = t.doubt || t.plan.Name >= 0 || t.plan.Writes()
	for i := range t.uses {
		if u := &t.uses[i]; u.slot != nil {
			b.use(u.slot, ts, goesAhead && t.shares(i))
		}
	}
	for _, l := range t.pieces {
		b.use(l, ts, false)
	}
	if goesAhead {
		t.write(b)
	}
	if t.plan.Name >= 0 {
		t.record(b)
	}
	// Whatever it has written, or has seen written, must be in its own range before the caller hears of it (R30).
	for i := range t.uses {
		if u := &t.uses[i]; u.slot != nil {
			u.await()
		}
	}
	for _, l := range t.pieces {
		(&use{slot: l, by: t}).await()
	}
	if t.party != nil {
		t.party.begun = true
	}
	b.run, b.bytes, b.sealed = append(b.run, t), b.bytes+size, b.sealed+t.plan.Size+len(t.run.Outcome.Effects)+legBytes*len(t.uses)/2
	return true
}

// ownBytes is about what its writes and its record take, with what it has seen so far.
func (t *Transaction) ownBytes() int {
	return t.plan.Size + t.plan.EffectBytes() + t.run.Seen() + t.pieceBytes()
}

// mostBytes bounds what a transaction will add to a batch. Its record may have a key once more for each span that covers it.
func (t *Transaction) mostBytes() int {
	size, inSpans := t.ownBytes(), 0
	for i := range t.uses {
		l := t.uses[i].slot
		if l == nil {
			continue
		}
		size += legBytes + 2*len(l.cell.Value)
		t.eachSpanOver(l.Key, func(int) { inSpans += legBytes + len(l.Key) + len(l.cell.Value) })
	}
	for l := range t.othersKeys {
		inSpans += (legBytes + len(l.Key) + len(l.cell.Value)) * t.surveysOver(l.Key)
	}
	return size + min(inSpans, seampb.MaxSeen)
}

func (t *Transaction) eachSpanOver(key []byte, visit func(leg int)) {
	for j := 0; t.hasSpans && j < len(t.uses); j++ {
		if span := &t.plan.Legs[j]; span.IsSpan() && span.Covers(key) {
			visit(j)
		}
	}
}

func (u *use) await() {
	if l := u.slot; len(l.changes) > 0 || l.unwritten > 0 {
		u.next, l.waiting = l.waiting, u
		u.by.owed++
	}
}

// see shows the transaction each of its keys, also as a part of any of its spans, and the others' keys in those.
func (t *Transaction) see() {
	for l := range t.othersKeys {
		t.eachSpanOver(l.Key, func(span int) { t.run.See(span, l.Key, &l.cell) })
	}
	for i := range t.uses {
		l := t.uses[i].slot
		if l == nil {
			continue
		}
		if t.computes && t.plan.Legs[i].IsComputed() {
			t.run.SeeComputed(i, l.Key, l.cell.Live())
			continue
		}
		if l.adds {
			t.run.SeeQuiet(i)
			continue
		}
		t.run.See(i, l.Key, &l.cell)
		t.eachSpanOver(l.Key, func(span int) { t.run.See(span, l.Key, &l.cell) })
	}
}

// shares reports whether a leg of a transaction that goes ahead may have the timestamp of another's add. It must learn
// nothing of the key, since reads just before that timestamp would not show what it found.
func (t *Transaction) shares(leg int) bool {
	return !t.hasSpans && !t.plan.Timed() && t.run.OnlyAdds(leg)
}

// timestamp is later than every grant, and than every use of its keys that it does not share (R26). With an add lock, it is one of the ticket's (R71).
func (s *session) timestamp(t *Transaction, goesAhead bool) (ts int64) {
	var shared int64
	if t.hasAddLock() {
		ts = s.tickets.ticket().From
	}
	for i := range t.uses {
		if l := t.uses[i].slot; l != nil && l.shared && goesAhead && t.shares(i) {
			shared = max(shared, l.last)
		} else if l != nil {
			ts = max(ts, l.grant+1, l.last+1)
		}
	}
	for _, l := range t.pieces {
		ts = max(ts, max(l.grant, l.last)+1)
	}
	if shared >= ts {
		return shared
	} else if s.tickets.ticket() != nil {
		return seampb.CommitSoonest(ts)
	}
	return seampb.CommitAt(ts, s.clock)
}

func (b *batch) use(l *slot, ts int64, shared bool) {
	if l.last == 0 {
		b.used = append(b.used, l)
	} else if l.last != ts {
		l.flush()
	}
	l.last, l.shared = ts, shared
}

// flush makes a version of the writes at the slot's last timestamp.
func (l *slot) flush() {
	if l.unwritten > 0 && l.adds {
		invariant.Check(l.last > l.grant, "an add is dated at or before its lock's grant (R62)")
		l.changes = steps.AppendChange(l.changes, steps.Change{Kind: steps.Add, Timestamp: l.last, Delta: l.delta, Writes: l.unwritten})
		l.unwritten, l.delta = 0, 0
	} else if l.unwritten > 0 {
		l.changes = steps.AppendChange(l.changes, steps.Change{Kind: steps.Put, Timestamp: l.last, Value: l.cell.Value, Writes: l.unwritten, Place: l.place})
		l.unwritten = 0
	}
}

func (t *Transaction) write(b *batch) {
	for i := range t.uses {
		if u := &t.uses[i]; u.slot != nil && u.slot.adds {
			if t.run.OnlyAdds(i) { // or else its branch was not taken
				u.add()
			}
			continue
		}
		kind, value := t.run.Change(i, &b.room)
		if l := t.uses[i].slot; l != nil {
			if place, wiped := t.run.Place(l.Key, false), t.wipedAt(l); wiped != 0 {
				l.writeAndWipe(kind, value, place, wiped)
			} else {
				l.write(kind, value, place)
			}
			continue
		}
		for l := range t.slots {
			if kind == seampb.Step_DELETE && t.plan.Legs[i].Covers(l.Key) && t.wipedAt(l) == 0 {
				l.write(kind, nil, t.run.Place(l.Key, l.IsSpan()))
			}
		}
	}
}

func (t *Transaction) wipedAt(l *slot) uint32 {
	if l.IsSpan() {
		return 0
	}
	return t.plan.WipedAt(l.Key, &t.run.Outcome)
}

// writeAndWipe deletes a key, and leaves word of a put that no read can see. The deletion of the key's old value, if it has one, is a version.
func (l *slot) writeAndWipe(kind seampb.Step_Kind, value []byte, place, wiped uint32) {
	put := l.cell
	own, earlier := seampb.SplitPlace(place)
	if earlier != 0 {
		put = cell.Cell{}
	}
	put.Write(kind, value, l.last)
	fleeting := seampb.Changes{Versions: []*seampb.Item{{Value: put.Value, Created: put.Created, Version: put.Version}}, Places: []uint32{own}}
	if put.Version == 1 {
		fleeting.Versions, fleeting.Places = append(fleeting.Versions, new(seampb.Item)), append(fleeting.Places, wiped)
	}
	data, _ := fleeting.MarshalVT() // which cannot fail
	l.cell, l.changes = cell.Cell{}, steps.AppendChange(l.changes, steps.Change{Kind: steps.Delete, Timestamp: l.last, Value: data, Place: cmp.Or(earlier, wiped)})
}

// write changes the slot at its last timestamp.
func (l *slot) write(kind seampb.Step_Kind, value []byte, place uint32) {
	switch own, wipe := seampb.SplitPlace(place); {
	case kind == seampb.Step_READ, kind == seampb.Step_DELETE && wipe != 0: // the put stands for both
	case kind != seampb.Step_DELETE:
		if !l.cell.Live() {
			place = own
		} else if wipe != 0 {
			l.cell = cell.Cell{}
		}
		l.cell.Write(kind, value, l.last)
		l.unwritten++
		l.place = place
	case l.IsSpan() && len(l.changes) == 0:
		l.changes = steps.AppendChange(l.changes, steps.Change{Kind: steps.Delete, Timestamp: l.last, Extent: l.Extent, Place: place})
	case l.cell.Live():
		l.cell, l.changes = cell.Cell{}, steps.AppendChange(l.changes, steps.Change{Kind: steps.Delete, Timestamp: l.last, Place: place})
	}
}

// record keeps the outcome under the request ID, even if it is a decline (R32).
func (t *Transaction) record(b *batch) {
	l, call, from := t.uses[t.plan.Name].slot, t.plan.Txn, len(b.room)
	if receipts := t.hasAddLock(); receipts || !call.Generated { // nobody asks about an ID that a client has made up
		o := &t.run.Outcome
		o.Effects = make([]byte, 0, t.plan.EffectBytes()+steps.ReceiptBytes*len(t.uses))
		for e := range t.plan.Effects(o) {
			if receipts {
				e = t.withReceipt(e)
			}
			o.Effects = steps.AppendEffect(o.Effects, e)
		}
	}
	b.room = steps.AppendRecord(b.room, t.plan.Fingerprint, &t.run.Outcome)
	change := steps.Change{Kind: steps.Record, Timestamp: l.last, Value: b.room[from:], Date: call.Date}
	if call.Generated {
		change.Kind = steps.Generated
	}
	l.changes, l.recorded, b.room = steps.AppendChange(l.changes, change), true, b.room[:from]
}
