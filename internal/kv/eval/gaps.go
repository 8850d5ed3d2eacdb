package eval

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A recovery may have taken a span's part of any transaction. So a rebuilt span confirms its part only
// on one of three proofs, and none of them rests on a clock (R30):
//
//   - The transaction committed by the time up to which the survivor had every write.
//   - Its attempt began in the knowledge of the recovery, so that no vote of it can be lost.
//     The span votes for no other attempt.
//   - Its hold outlasted the recovery, and the Resolve that applied it noted that.
//
// A gap never shrinks, and is never forgotten.

// These bound what a range saves with every entry. It keeps more than maxGaps only while they fit in roomForGaps.
const maxGaps, roomForGaps, maxProofs = 16, 16 << 10, 16

// A Gap is what a span remembers of a recovery.
type Gap struct {
	keys.Span
	// Generation is the rebuilt range's, or the first of a forfeit's era. No range had one so high until the lost stores had stopped.
	Generation uint64
	// The survivor had every write up to After, and the rebuilt range's history begins at Until.
	After, Until int64
}

// doubts reports whether a decision has neither of the first two proofs.
func (g Gap) doubts(decided *seampb.Outcome) bool {
	return decided.GetTimestamp() > g.After && decided.GetGeneration() < g.Generation
}

func (g Gap) includes(o Gap) bool {
	return g.After <= o.After && o.Until <= g.Until && o.Generation <= g.Generation && g.Covers(o.Span)
}

// Gaps are never changed in place.
type Gaps []Gap

// Include reports whether one of the gaps doubts all that another does.
func (gaps Gaps) Include(o Gap) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.includes(o) })
}

// Forfeit takes in the gap of writes that an operator gave up. As in a rebuilt range, the history begins
// where that ends, since reads at an earlier time may have seen those writes.
func (s *State) Forfeit(g Gap) {
	s.Lost, s.Closed, s.GCThreshold = s.Lost.Join(g), max(s.Closed, g.Until), max(s.GCThreshold, g.Until)
}

// Join returns the gaps of both. If they are too many, those of the oldest recoveries come to be covered by one.
// That also doubts the transactions between them, which are the least likely to be repeated.
func (gaps Gaps) Join(others ...Gap) Gaps {
	all := slices.Clone(gaps)
	for _, o := range others {
		if !all.Include(o) {
			all = append(all, o)
		}
	}
	slices.SortStableFunc(all, func(a, b Gap) int { return cmp.Compare(a.Generation, b.Generation) })
	for ; len(all) > maxGaps && all.size() > roomForGaps; all = all[1:] {
		first, second := all[0], &all[1]
		second.After, second.Until = min(first.After, second.After), max(first.Until, second.Until)
		second.Generation = max(first.Generation, second.Generation)
		second.Span = hull(first.Span, second.Span)
	}
	return all
}

// size is about what the gaps take when they are saved.
func (gaps Gaps) size() (size int) {
	const numbers = 32
	for _, g := range gaps {
		size += len(g.Start) + len(g.End) + numbers
	}
	return size
}

// Within returns the gaps that have a key in a span.
func (gaps Gaps) Within(span keys.Span) Gaps {
	return slices.DeleteFunc(slices.Clone(gaps), func(g Gap) bool { return g.Intersect(span).Empty() })
}

// generation returns that of the latest recovery, or 0.
func (gaps Gaps) generation() (latest uint64) {
	for _, g := range gaps {
		latest = max(latest, g.Generation)
	}
	return latest
}

// until returns when any key of a leg was last rebuilt, or 0.
func (gaps Gaps) until(l *seampb.Leg) (latest int64) {
	for _, g := range gaps {
		if l.Overlaps(g.Span) {
			latest = max(latest, g.Until)
		}
	}
	return latest
}

// losses adds the recoveries of a leg's keys to a list.
func (gaps Gaps) losses(list []*seampb.Moment, l *seampb.Leg) []*seampb.Moment {
	for _, g := range gaps {
		if l.Overlaps(g.Span) {
			list = seampb.Earliest(list, &seampb.Moment{Era: seampb.EraOf(g.Generation), Timestamp: g.After})
		}
	}
	return list
}

// mayHide reports whether the lost stores can have decided an attempt that began at a generation.
func (gaps Gaps) mayHide(home []byte, generation uint64) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return generation < g.Generation && g.Contains(home) })
}

// doubtPiece reports whether the lost stores can have applied a piece of a dated span delete, at another timestamp than
// its record has if there is one. The next piece is named by that, so ranges that lost nothing would delete theirs again.
// Any other write is lost together with its record, and so applies once.
func (gaps Gaps) doubtPiece(w *seampb.Write, recorded bool, timestamp int64) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool {
		return g.Contains(w.Key) && w.Date <= g.Until && (!recorded || timestamp > g.After)
	})
}

// A Proof shows that a leg's hold on a span outlasted a recovery, and was applied.
// That of a single key is a record under it, but a span's must be cut when its range splits.
type Proof struct {
	keys.Span
	Timestamp int64
	Nonce     uint64
	Leg       uint32
}

// Proofs are never changed in place.
type Proofs []Proof

// Join returns the proofs of both, or the last of them if they are too many.
func (proofs Proofs) Join(others ...Proof) Proofs {
	all := slices.Concat(proofs, others)
	return all[max(len(all)-maxProofs, 0):]
}

// Clip returns what the proofs say of a span.
func (proofs Proofs) Clip(span keys.Span) (within Proofs) {
	for _, p := range proofs {
		if p.Span = p.Intersect(span); !p.Empty() {
			within = append(within, p)
		}
	}
	return within
}

// cover reports whether a decision has a proof for every key of a leg.
func (proofs Proofs) cover(l *seampb.Leg, decided *seampb.Outcome) bool {
	proven := keys.NewMap[bool]()
	for _, p := range proofs {
		if p.Timestamp == decided.Timestamp && p.Nonce == decided.Nonce && p.Leg == l.Index {
			proven = proven.Assign(p.Span, true)
		}
	}
	for piece := range proven.Overlapping(keys.Span{Start: l.Key, End: l.End}) {
		if !piece.Value {
			return false
		}
	}
	return true
}

func proofRecord(ts int64, nonce uint64) mvcc.RecordID {
	id := mvcc.RecordID{Kind: mvcc.NamedRecord} // whose other IDs are hashes
	binary.BigEndian.PutUint64(id.ID[:], uint64(ts))
	binary.BigEndian.PutUint64(id.ID[8:], nonce)
	return id
}

// noteOutlasted leaves the proofs of the holds that a decision is about to be applied to. A span that begins
// at its own home gets none: if its range has lost the decision, the other holds may have been dropped.
func (a *attempt) noteOutlasted(taken []holds.Hold, decided *seampb.Outcome) {
	for _, h := range taken {
		l, ts := h.Leg, decided.Timestamp
		switch outlasted := func(g Gap) bool { return h.Timestamp < min(g.Until, ts) && g.doubts(decided) && l.Overlaps(g.Span) }; {
		case !slices.ContainsFunc(a.s.Lost, outlasted):
		case !l.IsSpan():
			a.s.putRecord(a.b, mvcc.Record{Key: l.Key, ID: proofRecord(ts, h.Nonce), Timestamp: a.stamp(), Data: newRecord(0, 0)})
		case !bytes.Equal(l.Key, h.Home):
			a.s.Proofs = a.s.Proofs.Join(Proof{keys.Span{Start: l.Key, End: l.End}, ts, h.Nonce, l.Index})
		}
	}
}

// admitLoss says so if a recovery may have taken this range's part of some legs, or their decision.
func (a *attempt) admitLoss(decided *seampb.Outcome, reply *seampb.TxnReply) error {
	for _, g := range a.s.Lost {
		for _, whole := range a.w.Txn.Legs {
			if l := whole.Clip(g.Intersect(a.bounds)); l != nil && g.doubts(decided) {
				if proven, err := a.outlasted(l, decided); !proven || err != nil {
					reply.Status = seampb.TxnReply_LOST
					return err
				}
			}
		}
	}
	return nil
}

func (a *attempt) outlasted(l *seampb.Leg, decided *seampb.Outcome) (bool, error) {
	if l.IsSpan() {
		return a.s.Proofs.cover(l, decided), nil
	}
	_, found, err := a.b.Record(l.Key, proofRecord(decided.Timestamp, decided.Nonce), a.s.RequestThreshold)
	return found, err
}

func (a *attempt) doubtsPiece(recorded bool, out *seampb.Response) bool {
	return a.w.Date != 0 && a.deletesSpan() && a.s.Lost.doubtPiece(a.w, recorded, out.GetTimestamp())
}
