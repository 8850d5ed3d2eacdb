package salvage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// examine returns what a source has at the end of its tail. A batch that the tail has dropped had no part left to apply.
func (d Disk) examine(s *Source, req *Request) (*Sessions, error) {
	type batch struct {
		session string
		number  int64
	}
	committed := map[batch]bool{}
	var unread error
	b, data, err := d.replay(s, req.Values, func(index uint64, _ *wire.Writes, data *eval.State) {
		if index > s.Committed {
			return
		}
		table, err := legacy.Sessions(data.Locks, 0)
		for r := range table.Each(locks.Batch) {
			committed[batch{string(r.Session), r.Number}] = true
		}
		unread = cmp.Or(unread, err)
	})
	if err = cmp.Or(err, unread); err != nil {
		return nil, err
	}
	found, table := &Sessions{Closed: data.Closed}, data.Locks.Clip(s.Span())
	for r := range table.Each(locks.Held) {
		found.Held = append(found.Held, &Held{Session: r.Session.Message(), Grant: r.Number, Locks: r.List})
	}
	for r := range table.Each(locks.Batch) {
		step := &seampb.SessionStep{Session: r.Session.Message(), Batch: uint64(r.Number), Parts: r.List, Decision: r.Legacy}
		found.Batches = append(found.Batches, &Batch{Step: step, Committed: committed[batch{string(r.Session), r.Number}]})
	}
	for _, step := range req.Sought {
		if has, err := hasAnyWrite(b, data, s.Span(), step.Parts); err != nil {
			return nil, err
		} else if has {
			found.Proven = append(found.Proven, &seampb.SessionStep{Session: step.Session, Batch: step.Batch})
		}
	}
	return found, nil
}

// hasAnyWrite reports whether a span has a version or a record just as one of some parts would leave it.
func hasAnyWrite(b *mvcc.Batch, data *eval.State, span keys.Span, parts []byte) (has bool, err error) {
	for p := range steps.Parts(parts) {
		for c := range p.Each() {
			switch {
			case !span.Contains(c.Key):
			case c.Kind == steps.Put:
				var v mvcc.Version
				v, err = b.Get(c.Key, c.Timestamp, mvcc.Tombstones{})
				has = v.Timestamp == c.Timestamp && v.Nonce == mvcc.NonceOfPlace(c.Place) && bytes.Equal(v.Value, c.Value)
			case c.Kind == steps.Add:
				has, err = data.HasAdd(b, c.Key, c.Timestamp, p.Grant)
			case c.Kind == steps.Record:
				var record []byte
				record, has, err = b.Record(c.Key, eval.TransactionRecordID, 0)
				has = has && bytes.Equal(record, c.Value)
			}
			if has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}

// endLocks releases every lock on the part's keys, as its leader would, and leaves the marks of those in doubt.
func (p *Part) endLocks(b *mvcc.Batch, data *eval.State) error {
	data.Locks = data.Locks.Clip(p.Source.Span())
	unlocks := slices.Clip(p.Unlocks)
	for r := range data.Locks.Each(locks.Held) {
		unlocks = append(unlocks, &seampb.SessionStep{Session: r.Session.Message(), Parts: r.Bare()})
	}
	for _, step := range unlocks {
		if err := legacy.Unlock(b, data, eval.Proposal{}, step); err != nil {
			return err
		}
	}
	for dropped := range steps.Parts(p.Dropped) {
		mark := data.MarkDropped
		if dropped.Through != 0 {
			mark = data.MarkDroppedAdds
		}
		if dropped.IsSpan() {
			continue
		} else if err := mark(b, dropped.Key, dropped.Grant, p.Until); err != nil {
			return err
		}
	}
	for _, id := range p.Unknown {
		if _, answered, err := b.Record(id, eval.TransactionRecordID, data.RequestThreshold); err != nil {
			return err
		} else if !answered {
			data.PutRequestRecord(b, eval.UnknownRecord(id, p.Until))
		}
	}
	return nil
}

// A doubt is that of a range: see eval.State.
type doubt struct{ before, intact int64 }

func (d doubt) raised(before, intact int64) doubt {
	s := eval.State{Doubt: d.before, Intact: d.intact}
	s.RaiseDoubt(before, intact)
	return doubt{s.Doubt, s.Intact}
}

// pieces returns the doubt about each of the part's keys. The lock of a span
// has no one place for a mark, so a piece is cut out for it if it was dropped.
func (p *Part) pieces(data *eval.State) *keys.Map[doubt] {
	var all doubt
	if data.InDoubt() {
		all = doubt{data.Doubt, data.Intact}
	}
	if p.Source.Doubtful() {
		// The restore says when that doubt ends. Only an upgrade's begins at 0.
		all.intact = max(all.raised(p.Until, p.Source.Complete).intact, 1)
	}
	doubts := keys.NewMap[doubt]().Assign(p.Source.Span(), all)
	for dropped := range steps.Parts(p.Dropped) {
		if !dropped.IsSpan() {
			continue
		}
		for piece := range doubts.Overlapping(dropped.Span()) {
			d := piece.Value
			if p.Source.Doubtful() {
				d.before = p.Until
			}
			doubts = doubts.Assign(piece.Intersect(dropped.Span()), d.raised(p.Until, dropped.Grant))
		}
	}
	return doubts
}
