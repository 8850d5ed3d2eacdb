package eval

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A question with a subject is about what a transaction did to some keys. Only the leader answers it, and that changes nothing (R32).

// leavesOut reports whether a record is that of a transaction which is known not to name a key.
func leavesOut(record, key []byte) bool {
	var o seampb.Outcome
	if record == nil || openRecord(record, &o) != nil || o.Effects == nil {
		return false
	}
	for e := range steps.Effects(o.Effects) {
		if e.Meets(steps.Extent{Key: key}) {
			return false
		}
	}
	return true
}

// mayHaveChanged stands in for the effects of a request whose record lists none, and which changed no key outside a span.
// A salvage may have kept the record and lost some of those changes, so it is nil unless a restore has brought the record.
// No range has the history of that time, so each goes only by its doubt.
func (a *attempt) mayHaveChanged(span keys.Span, ts int64) []byte {
	if !a.proposed.Strict || ts == 0 || ts >= a.proposed.Restored {
		return nil
	}
	e := steps.Effect{Extent: steps.Extent{Key: span.Start, End: append([]byte{}, span.End...)}, Did: steps.Deleted}
	if len(e.Key) == 0 {
		e.Key = keys.Next(nil)
	}
	if !e.Valid() { // it is empty
		return nil
	}
	return steps.AppendEffect(nil, e)
}

// unprovedPiece returns what must be borne out before a repeat gets a piece's recorded answer, or nil. Its range may have split since.
func (a *attempt) unprovedPiece(answer *seampb.Response) *seampb.RequestStatus {
	piece := keys.Span{Start: a.w.Key, End: a.w.Mutation.End}.Intersect(keys.Span{End: answer.Resume})
	if effects := a.mayHaveChanged(piece, answer.Timestamp); effects != nil {
		return &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Timestamp: answer.Timestamp, Effects: effects}
	}
	return nil
}

// isOfPiece reports whether a write's record is that of a span delete. See fingerprintOf.
func isOfPiece(record []byte) bool {
	fingerprint, _, _ := steps.OpenRecord(record)
	return fingerprint>>63 == 1
}

// tellOfEffect says whether the range has some of the effects, and gives back the rest to be asked about:
// what lies in other ranges, and what one question, which holds up the worker, has no time to search.
func (a *attempt) tellOfEffect(out *seampb.Response) error {
	var rest []byte
	budget := searchedKeys
	for e := range steps.Effects(a.w.Subject.Effects) {
		if !a.bounds.Contains(e.Key) {
			rest = steps.AppendEffect(rest, e)
			continue
		}
		has, resume, err := a.hasEffect(e, a.w.Subject.Timestamp, &budget)
		if !has || err != nil {
			out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN}
			return err
		}
		if resume == nil && e.IsSpan() {
			resume = resumeAfter(a.bounds, e.Span())
		}
		if e.Key = resume; resume != nil {
			rest = steps.AppendEffect(rest, e)
		}
	}
	out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Effects: rest}
	return nil
}

// hasEffect goes by the losses that the range knows of, as a repeat does, and then by the history for as long as that lasts.
// If resume is not nil, it vouches for a span only up to there.
func (a *attempt) hasEffect(e steps.Effect, ts int64, budget *int) (has bool, resume []byte, err error) {
	var g steps.Grant
	if !e.IsSpan() {
		if err := a.readFor(steps.Lock{Extent: e.Extent, Flags: steps.WantsItem}, &g); err != nil {
			return false, nil, err
		}
	}
	if e.Did == steps.Added { // a version at its timestamp may be another session's
		if has, err := a.s.HasAdd(a.b, e.Key, ts, e.Grant); has || err != nil || g.Dropped.Name(e.Grant) {
			return has, nil, err
		}
		g.Modified = 0
	}
	switch {
	case g.MayHaveLost(ts, a.memory(new(seampb.RequestMemory))):
		return false, nil, nil
	case ts <= a.s.GCThreshold:
		return true, nil, nil
	case ts > a.s.Closed: // its part would have raised that
		return false, nil, nil
	case e.Did == steps.Added:
		return false, nil, nil
	case e.IsSpan():
		found, resume, err := a.b.FindsLive(e.Span().Intersect(a.bounds), a.s.Tombstones, ts, budget)
		return !found, resume, err
	}
	v, err := a.b.Get(e.Key, ts, a.s.Tombstones)
	if e.Did == steps.Deleted {
		return !v.Live(), nil, err
	}
	return v.Live() && v.Timestamp == ts, nil, err
}

func validateQuestion(w *seampb.Write) *seampb.Error {
	switch s := w.Subject; {
	case s == nil:
	case len(w.RequestId) > 0, (len(s.Key) > 0) == (s.Timestamp != 0), len(s.Key) > maxBound:
		return invalid("a question's subject is either a key or a timestamp, of a transaction")
	case len(s.Effects) > 0 && s.Timestamp == 0:
		return invalid("effects need a timestamp")
	}
	for e := range steps.Effects(w.Subject.GetEffects()) {
		if !e.Valid() || e.IsSpan() && e.Did != steps.Deleted {
			return invalid("no transaction has such an effect")
		}
	}
	return validateSpan(w.Key, nil)
}
