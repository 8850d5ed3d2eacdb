package eval

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A range only locks, reads and stores for a transaction. Its coordinator runs it (R25, R26).
//
//	ranges                         coordinator              home
//	                               Open -----------------> names the session
//	lock, and give the values <--- Locks
//	                               (runs the batch)
//	                               Commit ---------------> keeps the batch's parts, if the session is open
//	write, and let go         <--- Unlocks, with the next batch's Locks
//	                               (answers the callers)
//
// An entry applies all its Unlocks before anything else. So the plain writes that
// waited for a key get their turn in the same entry that locks it again.

// maxGrantBytes is the size at which a reply takes no more values or records.
const maxGrantBytes = 512 << 10

// Unlock applies the parts of a step. The rest of the step is left to Write.
func Unlock(b *mvcc.Batch, s *State, proposed Proposal, step *seampb.SessionStep) (err error) {
	grown := b.Grown()
	a := attempt{b: b, s: s, proposed: proposed}
	var room [96]byte
	var through int64
	ahead, matched := keysAhead{parts: step.Parts}, 0
	session, adds := locks.AppendSession(room[:0], step.Session), folder{attempt: &a}
	s.Locks, err = s.Locks.Release(session, step.Parts, func(p steps.Part, held steps.Lock) error {
		ahead.next(b)
		if through = max(through, p.Through); held.Covers(p.Extent) {
			matched++
		}
		if held.Flags&steps.Adds != 0 {
			p.Extent = held.Extent
			return adds.take(session, &p)
		}
		return a.applyPart(p, held.Extent)
	})
	s.Locks = s.Locks.Defer(adds.folds, adds.deferred, proposed.Applied)
	for range steps.Parts(step.Parts) {
		matched--
	}
	if matched < 0 {
		s.MissedAt = proposed.At
	}
	if through != 0 || len(adds.folds) > 0 {
		// Even a transaction that only read must keep later writes from landing beneath it.
		s.Closed = max(proposed.after(s.Closed), through)
	}
	s.grow(b.Grown() - grown)
	return err
}

// applyPart makes a part's changes to the piece of its lock that the range has.
func (a *attempt) applyPart(p steps.Part, held steps.Extent) error {
	for c := range p.Each() {
		if held.IsSpan() {
			var within bool
			if c.Extent, within = c.Clip(held.Span()); !within {
				continue
			}
		}
		if err := a.applyChange(&c); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) applyChange(c *steps.Change) error {
	switch {
	case c.Kind == steps.Add: // no coordinator sends one under an exclusive lock
		return nil
	case c.Kind == steps.Record || c.Kind == steps.Generated:
		a.s.putRecord(a.b, mvcc.Record{Key: c.Key, ID: recordIDOf(c.Kind), Timestamp: max(a.stamp(c.Date), c.Timestamp), Data: c.Value})
		return nil
	case c.IsSpan():
		return a.deleteKeys(c.Span(), c.Timestamp, uint16(c.Place))
	case c.Kind == steps.Delete && len(c.Value) > 0:
		a.s.putRecord(a.b, mvcc.Record{Key: c.Key, ID: mvcc.FleetingRecordID, Timestamp: c.Timestamp, Data: c.Value})
	}
	a.nonce = mvcc.NonceOfPlace(c.Place)
	switch present, err := a.b.Present(c.Key, a.s.Tombstones); {
	case err != nil:
		return err
	case c.Kind == steps.Put:
		if _, wipe := seampb.SplitPlace(c.Place); wipe != 0 && present.Live() {
			a.s.retire(mvcc.LiveSize(c.Key, present.Value), c.Timestamp)
			present = mvcc.Version{}
		}
		return a.put(c.Key, present, c.Value, c.Writes, c.Timestamp)
	case present.Live():
		return a.delete(c.Key, mvcc.LiveSize(c.Key, present.Value), a.nonce, c.Timestamp)
	}
	return nil
}

// A locker takes the locks of one step, in order.
type locker struct {
	*attempt
	session locks.Session
	// near has the range's locks that the step's may meet.
	near *locks.Table
	// grant is that of the locks in taken, which are new.
	grant int64
	taken []byte
	piles locks.Piles
	// hash and others are those of the key in hand.
	hash   uint64
	others holders
	err    error
}

// lock takes a step's locks. Only the leader reads for exclusive ones, so what they find cannot count in State.Handled.
func (a *attempt) lock(session locks.Session, reply *seampb.StepReply) error {
	list := a.w.Step.Locks
	k := locker{attempt: a, session: session, near: a.s.Locks.Near(list), grant: a.proposed.after(a.s.Closed), piles: a.s.Locks.Piles(nil)}
	ahead := keysAhead{locks: list}
	all := true // while every lock is new, and taken as it was asked for, taken is the step's own list
	if reply != nil {
		reply.Memory, reply.Grants = a.memory(new(seampb.RequestMemory)), make([]byte, 0, min(2*len(list)+16, maxGrantBytes))
	}
	for rest := list; len(rest) > 0; {
		var l steps.Lock
		l, rest = steps.FirstLock(rest)
		asked, adds := l.Extent, l.Flags&steps.Adds != 0
		if l.Flags &^= steps.Joined; reply != nil || adds {
			ahead.next(a.b)
		}
		g, fresh := k.decide(&l)
		switch all = all && fresh && !adds && bytes.Equal(l.End, asked.End); {
		case k.err != nil:
			return k.err
		case all:
			end := len(list) - len(rest)
			k.taken = list[:end:end]
		case fresh:
			if cap(k.taken) == len(k.taken) {
				k.taken = slices.Grow(k.taken, len(rest))
			}
			k.taken = steps.AppendLock(k.taken, l)
		}
		if reply == nil {
			continue
		}
		if err := a.answerLock(l, &g, reply); err != nil {
			return err
		}
	}
	if len(k.taken) > 0 {
		a.s.Closed, a.s.Locks = k.grant, a.s.Locks.Grant(session, k.grant, k.taken, a.proposed.Applied)
	}
	return nil
}

// decide says what becomes of a lock, and whether that is a new one. It cuts a span to what it is granted.
func (k *locker) decide(l *steps.Lock) (_ steps.Grant, fresh bool) {
	if !k.bounds.Contains(l.Key) {
		return steps.Grant{Status: steps.Moved}, false
	}
	l.Extent, _ = l.Clip(k.bounds)
	switch g, met := k.meet(l); {
	case met:
		return g, false
	case l.Flags&steps.Flags(k.w.Step.Refused) != 0:
		return steps.Grant{Status: steps.Full}, false
	}
	for fence := range steps.Locks(k.w.Step.Fenced) {
		switch {
		case !fence.Meets(l.Extent), fence.Flags == steps.Joined && k.others.count == 0:
		case fence.Flags == steps.Rival, fence.Flags == steps.Joined:
			return steps.Grant{Status: steps.Busy}, false
		case l.Flags&steps.Insists == 0:
			return steps.Grant{Status: steps.Fenced}, false
		}
	}
	if l.Flags&steps.Adds != 0 {
		return k.allow(l)
	}
	return steps.Grant{Timestamp: k.grant, End: l.End}, true
}

// meet answers a lock by those that the range has. A span stops short of a later one of its own session.
// A key that the session holds gives that lock, of whichever kind. The order of the records decides only between refusals, which change nothing.
func (k *locker) meet(l *steps.Lock) (g steps.Grant, met bool) {
	asked := l.Extent
	k.hash, k.others = locks.Hash(asked.Key), holders{floor: steps.NoFloor}
	for r := range k.near.Each(locks.Held) {
		if !asked.IsSpan() && !r.MayHave(k.hash) {
			continue
		}
		held, meets := r.First(asked)
		switch adds := held.Flags&steps.Adds != 0; {
		case !meets:
		case !r.Of(k.session) && adds && !asked.IsSpan() && (held.Sequencer == l.Sequencer || l.Flags&steps.Adds == 0):
			k.others.add(held.Escrow)
		case !r.Of(k.session):
			return steps.Grant{Status: steps.Busy}, true
		case bytes.Compare(held.Key, asked.Key) > 0:
			l.Extent, _ = l.Clip(keys.Span{End: held.Key})
		case adds && !asked.IsSpan(): // its allowance was for an earlier batch
			g, met = steps.Grant{Status: steps.Unread, Timestamp: r.Number, Adds: true, Escrow: held.Escrow}, true
		case held.IsSpan() == asked.IsSpan() && asked.Covers(held.Extent):
			g, met = steps.Grant{Timestamp: r.Number, End: held.End}, true
		default:
			return steps.Grant{Status: steps.Busy}, true
		}
	}
	if !met && k.others.count > 0 && l.Flags&steps.Adds == 0 {
		return steps.Grant{Status: steps.Busy}, true
	}
	return g, met
}

func (a *attempt) answerLock(l steps.Lock, g *steps.Grant, reply *seampb.StepReply) (err error) {
	switch {
	case g.Status != steps.Granted || l.IsSpan() || g.Adds:
	case len(reply.Grants) >= maxGrantBytes:
		g.Status = steps.Unread
	default:
		err = a.readFor(l, g)
	}
	reply.Grants = steps.AppendGrant(reply.Grants, g)
	return err
}

// readFor fills in what a lock wants of its key. The value lasts until the next read.
func (a *attempt) readFor(l steps.Lock, g *steps.Grant) (err error) {
	if l.Flags&steps.WantsRecord != 0 {
		g.Record, err = a.record(l.Key, TransactionRecordID)
		g.Record = bytes.Clone(g.Record)
	}
	if l.Flags&steps.WantsGenerated != 0 && err == nil {
		g.Generated, err = a.record(l.Key, generatedRecordID)
		g.Generated = bytes.Clone(g.Generated)
	}
	if err == nil {
		g.Dropped, err = a.dropped(l.Key)
	}
	if l.Flags&(steps.WantsItem|steps.WantsValue) == 0 || err != nil {
		return err
	}
	v, err := a.b.Present(l.Key, a.s.Tombstones)
	if v.Live() {
		if g.Modified, g.Created, g.Version = v.Timestamp, v.Created, v.Count; l.Flags&steps.WantsValue != 0 {
			g.Value = v.Value
		}
	}
	return err
}

// droppedLockMark is the record of a key whose lock a salvage has dropped. It has the periods in which writes may be lost.
var droppedLockMark = mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{15: 3}}

func (a *attempt) dropped(key []byte) (steps.Periods, error) {
	record, err := a.record(key, droppedLockMark)
	if len(record) == 0 {
		return nil, err
	}
	return bytes.Clone(record[1:]), err
}

// MarkDropped notes that a key may lack the writes of transactions between two times, even those that have their records (R37).
func (s *State) MarkDropped(b *mvcc.Batch, key []byte, after, until int64) error {
	return s.mark(b, key, after, until, until)
}

// MarkDroppedAdds is MarkDropped for an add lock. It doubts only what was added under that (R63).
func (s *State) MarkDroppedAdds(b *mvcc.Batch, key []byte, grant, until int64) error {
	return s.mark(b, key, grant, grant, until)
}

func (s *State) mark(b *mvcc.Batch, key []byte, after, through, until int64) error {
	a := attempt{b: b, s: s}
	earlier, err := a.dropped(key)
	s.PutRequestRecord(b, mvcc.Record{Key: key, ID: droppedLockMark, Timestamp: until + markLead, Data: append(steps.UnknownRecord(), earlier.With(after, through)...)})
	return err
}

// ExtentOf returns the keys of a write that is no step of a session.
func ExtentOf(w *seampb.Write) steps.Extent {
	if w.Mutation.GetKind() == seampb.Mutation_DELETE_SPAN {
		return steps.Over(keys.Span{Start: w.Key, End: w.Mutation.End})
	}
	return steps.Extent{Key: w.Key}
}

// Blocked reports whether such a write must wait for a lock (R27). One that was granted since a timestamp changes nothing at it.
func Blocked(held *locks.Table, w *seampb.Write) bool {
	if !w.AsksAboutEffect() {
		return held.Earliest(ExtentOf(w)) != nil
	}
	if held.Resolved(w.Subject.Timestamp) == w.Subject.Timestamp { // as is usual, and much quicker to find
		return false
	}
	for e := range steps.Effects(w.Subject.Effects) {
		if lock := held.Earliest(e.Extent); lock != nil && lock.Number < w.Subject.Timestamp {
			return true
		}
	}
	return false
}
