package eval

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/steps"
)

// A question with a subject is about what a transaction did to one key or span. Only the leader answers it, and that changes nothing (R32).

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

// tellOfEffect says whether the range has its share of an effect.
func (a *attempt) tellOfEffect(out *seampb.Response) error {
	e := ExtentOf(a.w)
	switch has, err := a.hasEffect(e, a.w.Subject); {
	case err != nil:
		return err
	case !has:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN}
	case e.IsSpan() && keys.CompareEnds(a.bounds.End, e.End) < 0:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_PARTIAL, Resume: bytes.Clone(a.bounds.End)}
	default:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED}
	}
	return nil
}

// hasEffect goes by the losses that the range knows of, as a repeat does, and then by the history for as long as that lasts.
func (a *attempt) hasEffect(e steps.Extent, of *seampb.Subject) (bool, error) {
	var g steps.Grant
	if !e.IsSpan() {
		if err := a.readFor(steps.Lock{Extent: e, Flags: steps.WantsItem}, &g); err != nil {
			return false, err
		}
	}
	ts := of.Timestamp
	switch {
	case g.MayHaveLost(ts, a.memory(new(seampb.RequestMemory))):
		return false, nil
	case ts <= a.s.GCThreshold:
		return true, nil
	case ts > a.s.Closed: // its part would have raised that
		return false, nil
	case of.Deleted:
		return a.shows(steps.Change{Kind: steps.Delete, Extent: e, Timestamp: ts})
	}
	v, err := a.b.Get(e.Key, ts, a.s.Tombstones)
	return v.Live() && v.Timestamp == ts, err
}

func validateQuestion(w *seampb.Write) *seampb.Error {
	switch s := w.Subject; {
	case s == nil:
	case len(w.RequestId) > 0, (len(s.Key) > 0) == (s.Timestamp != 0), len(s.Key) > maxBound:
		return invalid("a question's subject is either a key or a timestamp, of a transaction")
	case s.Deleted && s.Timestamp == 0, s.End != nil && !s.Deleted:
		return invalid("only a timestamp can be that of a delete, and only a delete can be of a span")
	}
	return validateSpan(w.Key, w.Subject.GetEnd())
}
