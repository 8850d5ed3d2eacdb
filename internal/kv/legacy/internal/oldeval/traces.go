package oldeval

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A recovery can lose the record of a request ID, and leave what its transaction or span delete did in other
// ranges. An ID with no date then looks new. So such a request leaves a trace with all that it writes, which
// is kept as long as the ID, and is lost only together with the write. A request is refused if it finds no
// record where a recovery may have lost one, and meets its own trace from an earlier era (R32).
//
// The trace of a single key is a record under it. That of a span is in the range's state, so that a split can cut it.
// Where there is no room, traces are blurred into one that stands for any request.

// These bound what a range saves with every entry: its traces of one kind and era, and their bounds.
const maxTraces, maxTraceBound = 64, 128

// A Trace says that a request with an undated ID wrote to a span, by some time.
type Trace struct {
	keys.Span
	// Name is the request's fingerprint, or 0 if the trace is blurred.
	Name uint64
	// OfKeys is set if it stands for writes to single keys, and not for deletes of spans.
	OfKeys bool
	// Era is that in which the request first applied.
	Era       uint64
	Timestamp int64
}

func (t Trace) kind() uint64 {
	if t.OfKeys {
		return t.Era + 1 // eras are far apart
	}
	return t.Era
}

func (t Trace) mayBeOf(l *oldpb.Leg) bool {
	return (t.Name == l.Trace || t.Name == 0) && t.OfKeys != l.IsSpan() && l.Overlaps(t.Span)
}

// Traces are never changed in place.
type Traces []Trace

// Join returns the traces of both. If those of one kind and era are too many, the oldest are blurred.
func (traces Traces) Join(others ...Trace) Traces {
	all := slices.Clone(traces)
	for _, o := range others {
		if i := slices.IndexFunc(all, func(t Trace) bool { return t.kind() == o.kind() && t.Name == o.Name && t.Covers(o.Span) }); i >= 0 {
			all[i].Timestamp = max(all[i].Timestamp, o.Timestamp)
		} else {
			all = append(all, o)
		}
	}
	slices.SortStableFunc(all, func(a, b Trace) int {
		return cmp.Or(cmp.Compare(a.kind(), b.kind()), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	kept := all[:0]
	for i, t := range all {
		if i+maxTraces < len(all) && all[i+maxTraces].kind() == t.kind() {
			all[i+1].Span, all[i+1].Name = hull(t.Span, all[i+1].Span), 0
		} else {
			kept = append(kept, t)
		}
	}
	return kept
}

// Clip returns what the traces say of a span.
func (traces Traces) Clip(span keys.Span) Traces {
	return slices.DeleteFunc(slices.Clone(traces), func(t Trace) bool { return !t.Overlaps(span) })
}

// After returns the traces that are later than a time.
func (traces Traces) After(threshold int64) Traces {
	return slices.DeleteFunc(slices.Clone(traces), func(t Trace) bool { return t.Timestamp <= threshold })
}

// hull returns the least span that covers two.
func hull(a, b keys.Span) keys.Span {
	if bytes.Compare(b.Start, a.Start) < 0 {
		a.Start = b.Start
	}
	if keys.CompareEnds(b.End, a.End) > 0 {
		a.End = b.End
	}
	return a
}

// leaveTrace notes that a leg is being written, by a request that first applied at a generation.
func (a *attempt) leaveTrace(l *oldpb.Leg, generation uint64) {
	t := Trace{Name: l.Trace, Era: min(oldpb.EraOf(generation), a.proposed.Era), Timestamp: max(a.s.Closed, a.proposed.Latest)}
	switch {
	case l.Trace == 0:
		return
	case l.IsSpan():
		t.Span = keys.Span{Start: l.Key, End: l.End}
	case a.proposed.TracesFull:
		t.Span, t.Name, t.OfKeys = keys.Only(l.Key), 0, true
	default:
		a.putRecord(l.Key, traceID(l.Trace), t.Timestamp, newRecord(t.Era, 0)) // with its era for a fingerprint
		return
	}
	if len(t.End) > maxTraceBound {
		t.End = keys.Prefix(t.End[:maxTraceBound]).End
	}
	t.Start, t.End = bytes.Clone(t.Start[:min(len(t.Start), maxTraceBound)]), bytes.Clone(t.End)
	a.s.Traces = a.s.Traces.Join(t)
}

// findTraces adds to a vote when a leg's transaction may have written it, in earlier eras.
func (a *attempt) findTraces(l *oldpb.Leg, vote *oldpb.Outcome) error {
	if l.Trace == 0 || a.proposed.Era == 0 {
		return nil
	}
	note := func(era uint64, by int64) {
		if era < a.proposed.Era {
			vote.Traces = oldpb.Latest(vote.Traces, &oldpb.Moment{Era: era, Timestamp: by})
		}
	}
	if cmp.Or(a.w.Txn.Asked, a.w.Born) < a.s.earliestCall(false) { // its trace may have expired meanwhile
		note(0, a.s.Closed)
	}
	for _, t := range a.s.Traces {
		if t.mayBeOf(l) {
			note(t.Era, t.Timestamp)
		}
	}
	if l.IsSpan() {
		return nil
	}
	record, found, err := a.b.Record(l.Key, traceID(l.Trace), a.s.RequestThreshold)
	if found && err == nil {
		var era uint64
		_, era, err = decodeOutcome(record[:min(len(record), recordHeaderSize)])
		note(era, a.s.Closed)
	}
	return err
}

// mayLeaveTrace reports whether a hold is of another attempt at the same request, which a recovery may have cut short.
// Two adds would otherwise share their key, and the second would vote before the first had left its trace.
func mayLeaveTrace(h oldholds.Hold, l *oldpb.Leg, w *oldpb.Write) bool {
	return l.Trace != 0 && h.Leg.Trace == l.Trace && oldpb.EraOf(w.Txn.Generation) != 0 && h.Undecided() && !h.Of(oldholds.IDOf(w))
}

// sweeps reports whether the write is a piece of a span delete whose request ID has no date.
func (a *attempt) sweeps() bool { return NamesPiece(a.w) && !a.w.Dated }

// continuesSweep reports whether it is a later piece, whose caller's ID another key has had room for.
func (a *attempt) continuesSweep() bool { return a.sweeps() && a.w.Sweep != nil && !a.w.WantPrevious }

// piece returns such a write as a leg, and what is known of its whole.
func (a *attempt) piece() (*oldpb.Leg, *oldpb.Sweep) {
	w, sweep := a.w, a.w.Sweep.CloneVT()
	if sweep == nil {
		sweep = &oldpb.Sweep{Name: oldpb.SweepName(w.RequestId, w.Key, w.Mutation.End), Era: a.proposed.Era}
	}
	sweep.Losses = a.s.Lost.losses(sweep.Losses, &oldpb.Leg{Key: w.Key})
	l := LegOf(w).Clip(a.bounds)
	l.Trace = (&oldpb.Scope{Digest: sweep.Name}).Fingerprint(nil) // no node can check the name, so it must match no transaction's
	return l, sweep
}

// pieceMayRepeat reports whether a piece that has no record may have deleted some of its keys already, under
// a name that has changed with the timestamp of an earlier piece.
func (a *attempt) pieceMayRepeat() bool {
	l, sweep := a.piece()
	return slices.ContainsFunc(a.s.Traces, func(t Trace) bool {
		earlier := oldpb.MayHaveLost(sweep.Losses, &oldpb.Moment{Era: t.Era, Timestamp: t.Timestamp})
		// A call that was paused through a recovery has not heard of it, and a repeat may have got here first.
		overtaken := sweep.Era < a.proposed.Era && (t.Name != 0 || t.Timestamp > a.w.Born)
		return t.mayBeOf(l) && (earlier || overtaken)
	})
}

// tracePiece leaves the trace of a piece that is being deleted, and has its record keep the era.
func (a *attempt) tracePiece(out *oldpb.Response) {
	l, sweep := a.piece()
	if a.leaveTrace(l, sweep.Era); sweep.Era != 0 {
		out.Sweep = &oldpb.Sweep{Era: sweep.Era}
	}
}

// passOnLoss tells the next piece of the recoveries that this one has come through, even if it had a record.
func (a *attempt) passOnLoss(out *oldpb.Response) {
	if _, sweep := a.piece(); out != nil && out.Error == nil && len(sweep.Losses) > 0 {
		out.Sweep = &oldpb.Sweep{Era: out.Sweep.GetEra(), Losses: sweep.Losses}
	}
}

// tracePrefix begins the ID of a trace. No hash or timestamp does.
var tracePrefix = []byte{0xff, 0, 0, 0, 0, 0, 0, 0}

func traceID(name uint64) mvcc.RecordID {
	id := mvcc.RecordID{Kind: mvcc.NamedRecord}
	binary.BigEndian.PutUint64(id.ID[copy(id.ID[:], tracePrefix):], name)
	return id
}

func isTrace(id mvcc.RecordID) bool {
	return id.Kind == mvcc.NamedRecord && bytes.HasPrefix(id.ID[:], tracePrefix)
}
