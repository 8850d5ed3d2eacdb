package eval

import (
	"bytes"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// maxPointDeletes is the most keys that a span delete visits while its range waits.
const maxPointDeletes = 32

// Proposal is what the leader knew when it put a write in the log.
type Proposal struct {
	// At is its clock. Latest is later if another clock was, and may have been right.
	At, Latest int64
	// Spills means that the range's one key has had its share of request IDs, and NamesFull that the range has room for none.
	Spills, NamesFull bool
	// Strict means that every replica follows the rules of version.Strict.
	Strict bool
	// Applied is this replica's monotonic clock. Locks note it, and no outcome depends on it.
	Applied time.Duration
	// Restored is later than all that a restore has loaded, or 0. Only responses depend on it.
	Restored int64
	// Item, unless it is nil, is memory for the response's.
	Item *seampb.Item
}

// after returns the timestamp of the entry's next write, which must be later than another.
func (p *Proposal) after(timestamp int64) int64 {
	if !p.Strict {
		return seampb.CommitAtVersion2(max(p.At, timestamp+1), p.At)
	}
	return seampb.CommitAt(max(p.At, timestamp+1), p.At)
}

// Reach returns the latest that the closed timestamp can be after an entry, if it was no later than closed before.
func Reach(closed int64, p Proposal, writes []*seampb.Write) int64 {
	for _, w := range writes {
		if w.Step.Unlocks() {
			closed = max(p.after(closed), steps.Latest(w.Step.Parts))
		}
	}
	for _, w := range writes {
		if w.Step == nil {
			closed = max(closed, w.Born)
		}
		closed = p.after(closed)
	}
	return max(closed, p.At)
}

// Write applies w, whose key is within bounds, at a timestamp no earlier than
// it was proposed, to which it raises s.Closed. It fills in out unless that is nil. An
// error is a failure of the storage; a refusal is in out. A write that is blocked by a
// lock has changed nothing, out included (R27). A step's Unlocks must have been given to Unlock.
func Write(b *mvcc.Batch, s *State, bounds keys.Span, proposed Proposal, w *seampb.Write, out *seampb.Response) (blocked bool, err error) {
	grown, closed := b.Grown(), s.Closed
	defer func() { s.grow(b.Grown() - grown) }()
	a := attempt{b: b, s: s, bounds: bounds, proposed: proposed, w: w}
	kind := w.Kind()
	switch kind {
	case seampb.LoadWrite:
		return false, a.load(out)
	case seampb.StepWrite:
		return false, new(a).step(out) // a copy, or every write's would be on the heap
	case seampb.MixedWrite:
		return false, refuse(out, ValidateWrite(w))
	}
	if s.Locks != nil && Blocked(s.Locks, w) {
		if repeat, err := a.repeatsPiece(); !repeat {
			return err == nil, err
		}
	}
	s.Closed = proposed.after(max(s.Closed, w.Born))
	if invariant.Thorough {
		invariant.Check(s.Closed > closed, "a write commits at a time that is closed (R1)")
	}
	if kind == seampb.QuestionWrite {
		return false, a.tell(out)
	} else if len(w.RequestId) > 0 {
		return false, a.byRequestID(out)
	}
	a.nonce = w.Nonce
	return false, a.byNonce(out)
}

// attempt is one arrival of a write. Its timestamp is s.Closed.
type attempt struct {
	b        *mvcc.Batch
	s        *State
	bounds   keys.Span
	proposed Proposal
	w        *seampb.Write
	nonce    uint64 // what its version is marked with
}

func (a *attempt) deletesSpan() bool { return a.w.Mutation.GetKind() == seampb.Mutation_DELETE_SPAN }

// replacesUnseen reports whether the write does away with a value that it has no use for.
func (a *attempt) replacesUnseen() bool {
	m := a.w.Mutation
	return (m.Kind == seampb.Mutation_PUT || m.Kind == seampb.Mutation_DELETE) && len(m.Conditions) == 0 && !a.w.WantPrevious
}

// evaluate applies a write that is known not to have been applied.
func (a *attempt) evaluate(out *seampb.Response) error {
	if a.deletesSpan() {
		return a.deleteSpan(out)
	}
	key, ts := a.w.Key, a.s.Closed
	present, err := a.b.Present(key, a.s.Tombstones)
	if err != nil {
		return err
	}
	o := decide(a.w.Mutation, present)
	if before := a.w.Mutation.Before; before != 0 && ts >= before {
		o = outcome{skipped: 1}
	}
	if !a.replacesUnseen() {
		a.s.Handled += int64(len(present.Value))
	}
	if out != nil {
		o.report(a, present, ts, out)
	}
	switch o.change {
	case seampb.Mutation_PUT:
		v := a.successor(present, o.value, max(1, o.leastVersion-present.Count), ts)
		if o.created != 0 {
			v.Created = min(v.Created, o.created)
		}
		return a.store(key, present, v)
	case seampb.Mutation_ADD:
		var digits [20]byte
		return a.put(key, present, o.counter.Append(digits[:0]), 1, ts)
	case seampb.Mutation_DELETE:
		return a.delete(key, mvcc.LiveSize(key, present.Value), a.nonce, ts)
	}
	return nil
}

// put makes the version that some number of writes leave.
func (a *attempt) put(key []byte, present mvcc.Version, value []byte, writes, ts int64) error {
	return a.store(key, present, a.successor(present, value, writes, ts))
}

func (a *attempt) successor(present mvcc.Version, value []byte, writes, ts int64) mvcc.Version {
	v := mvcc.Version{Timestamp: ts, Created: ts, Count: present.Count + writes, Nonce: a.nonce, Value: value}
	if present.Live() {
		v.Created = present.Created
	}
	return v
}

func (a *attempt) store(key []byte, present, v mvcc.Version) error {
	if present.Live() {
		a.s.retire(mvcc.LiveSize(key, present.Value), v.Timestamp)
	} else {
		a.s.DeletedBytes = max(a.s.DeletedBytes-mvcc.LiveSize(key, v.Value), 0)
	}
	a.s.LiveBytes += mvcc.LiveSize(key, v.Value)
	return a.b.Put(key, v)
}

func (a *attempt) delete(key []byte, liveSize int64, nonce uint64, ts int64) error {
	a.s.retire(liveSize, ts)
	a.s.noteDeletion(key, liveSize, ts)
	return a.b.Put(key, mvcc.Version{Timestamp: ts, Nonce: nonce})
}

func (a *attempt) deleteSpan(out *seampb.Response) error {
	asked := keys.Span{Start: a.w.Key, End: a.w.Mutation.End}
	out.Timestamp, out.Resume = a.s.Closed, resumeAfter(a.bounds, asked)
	return a.deleteKeys(asked.Intersect(a.bounds), a.s.Closed, 0)
}

// deleteKeys deletes a few keys one by one, and more with a tombstone. Replicas
// may choose differently, as garbage counts too, and no read can tell. That is
// also why the response cannot say how many keys there were.
func (a *attempt) deleteKeys(span keys.Span, ts int64, place uint16) error {
	live, few, err := a.b.LiveKeys(span, a.s.Tombstones, maxPointDeletes)
	if err != nil {
		return err
	}
	if few {
		for _, k := range live {
			if err := a.delete(k.Key, k.Size, mvcc.NonceOfPlace(uint32(place)), ts); err != nil {
				return err
			}
		}
	} else {
		a.s.Tombstones, a.s.SizeStale = a.s.Tombstones.AddPlaced(span, ts, place), true
		a.s.addGarbage(0, ts)
		if ts <= a.s.GCThreshold {
			a.s.LateTombstones++
		}
	}
	return nil
}

// resumeAfter returns where a span goes on after a range, or nil if it does not.
func resumeAfter(bounds, span keys.Span) []byte {
	if keys.CompareEnds(bounds.End, span.End) < 0 {
		return bytes.Clone(bounds.End)
	}
	return nil
}
