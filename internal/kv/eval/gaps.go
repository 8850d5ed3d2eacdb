package eval

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A recovery may have taken a span's part of any transaction that committed after its survivor's last
// entry (R30). Such a transaction is confirmed only on proof: its hold outlasted the recovery, and the
// Resolve that applied it left a record under the key. A gap never shrinks, and is never forgotten.

// maxGaps bounds what a range saves with every entry.
const maxGaps = 16

// A Gap is the time between the last that a span's survivor knew of and the span's recovery.
type Gap struct {
	keys.Span
	After, Until int64
}

// Gaps are never changed in place.
type Gaps []Gap

// Join returns the gaps of both. If they are too many, the first come to be covered by one.
func (gaps Gaps) Join(others ...Gap) Gaps {
	all := slices.Clone(gaps)
	for _, o := range others {
		if !slices.ContainsFunc(all, func(g Gap) bool { return g.After <= o.After && o.Until <= g.Until && g.Covers(o.Span) }) {
			all = append(all, o)
		}
	}
	for ; len(all) > maxGaps; all = all[1:] {
		first, second := all[0], &all[1]
		second.After, second.Until = min(first.After, second.After), max(first.Until, second.Until)
		if bytes.Compare(first.Start, second.Start) < 0 {
			second.Start = first.Start
		}
		if keys.CompareEnds(first.End, second.End) > 0 {
			second.End = first.End
		}
	}
	return all
}

// Within returns the gaps that have a key in a span.
func (gaps Gaps) Within(span keys.Span) Gaps {
	return slices.DeleteFunc(slices.Clone(gaps), func(g Gap) bool { return g.Intersect(span).Empty() })
}

func (g Gap) has(ts int64) bool { return g.After < ts && ts <= g.Until }

// places returns a key for each gap that has some of a leg at a timestamp: the first that they share.
func (a *attempt) places(l *seampb.Leg, ts int64) (places [][]byte) {
	for _, g := range a.s.Lost {
		if part := l.Clip(g.Intersect(a.bounds)); part != nil && g.has(ts) {
			places = append(places, part.Key)
		}
	}
	return places
}

func outlastedRecord(ts int64) mvcc.RecordID {
	id := mvcc.RecordID{Kind: mvcc.NamedRecord} // whose other IDs are hashes
	binary.BigEndian.PutUint64(id.ID[:], uint64(ts))
	return id
}

// noteOutlasted leaves the proof for those of a committed transaction's holds that are in a gap.
func (a *attempt) noteOutlasted(taken []holds.Hold, ts int64) {
	for _, h := range taken {
		for _, key := range a.places(h.Leg, ts) {
			if h.Timestamp < ts {
				a.putRecord(key, outlastedRecord(ts), max(a.s.Closed, a.proposed.Latest), newRecord(0, 0))
			}
		}
	}
}

// admitLoss says so if a recovery may have taken this range's part of a transaction, or its decision.
// An Await names the legs. A Resolve has only its key to stand for them.
func (a *attempt) admitLoss(ts int64, reply *seampb.TxnReply) error {
	var places [][]byte
	for _, l := range a.w.Txn.Legs {
		places = append(places, a.places(l, ts)...)
	}
	if len(a.w.Txn.Legs) == 0 && slices.ContainsFunc(a.s.Lost, func(g Gap) bool { return g.has(ts) }) {
		places = append(places, a.w.Key)
	}
	for _, key := range places {
		if _, found, err := a.b.Record(key, outlastedRecord(ts), a.s.RequestThreshold); !found || err != nil {
			reply.Status = seampb.TxnReply_LOST
			return err
		}
	}
	return nil
}
