package legacy

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldeval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Convert gives a marked range the present format, and returns its next state. The view must have all its writes.
//
// It calls commit whenever the batch is large. That is safe, since it only adds records, and would add the same again.
func Convert(b *mvcc.Batch, commit func() error, view *mvcc.View, data *eval.State, state rangestate.State, c *wire.Convert) (rangestate.State, error) {
	old, remains, err := oldState(data, state)
	if err != nil {
		return state, err
	}
	if data.Locks, err = Sessions(data.Locks, 0); err != nil {
		return state, err
	}
	// Even a range that lost nothing may lack a record: it dropped its hold on the request ID if the home lost the decision.
	recovered := max(remains.Forfeited, c.GetRebuilt())
	if c.GetRebuilt() == unknownTime {
		recovered = max(recovered, data.Closed)
	}
	for _, gap := range old.Lost {
		recovered = max(recovered, gap.Until)
	}
	data.RaiseDoubt(recovered, 0)
	if data.DatedSince != 0 || data.RequestsSince != 0 && data.InDoubt() { // or it has none to convert, and need not be read
		if err := convertRecords(b, commit, data, view, remains.Era); err != nil {
			return state, err
		}
	}
	dropped := data.EndDated(b, state.Range.Span())
	if recovered <= c.GetForgotten() {
		data.ClearDoubt()
	}
	if dropped > c.GetForgotten() { // a retry that is dated anew would pass for a new request
		data.RaiseDoubt(dropped, dropped)
	}
	data.Closed = seampb.Round(data.Closed)
	return marked(state, nil), nil
}

// convertRecords copies each dated record to where its request ID alone finds it. The originals expire unread.
//
// It also hides the outcome of each transaction from before a recovery, which may have lost some of its writes.
// Format 13 asked the ranges of those at every repeat. A record does not say which they are.
func convertRecords(b *mvcc.Batch, commit func() error, data *eval.State, view *mvcc.View, era uint64) error {
	return view.Records(func(r mvcc.Record) error {
		dated := r.ID.Kind == mvcc.DatedRecord && r.Timestamp > data.DatedThreshold
		if dated {
			r = eval.Undate(r)
		} else if r.ID.Kind != mvcc.NamedRecord || r.Timestamp <= data.RequestThreshold {
			return nil
		}
		if r.ID == eval.TransactionRecordID && oldeval.BeganBefore(r.Data, era) {
			data.PutRequestRecord(b, eval.UnknownRecord(r.Key, r.Timestamp+1))
		} else if dated {
			data.PutRequestRecord(b, r)
		}
		if b.Large() {
			return commit()
		}
		return nil
	})
}
