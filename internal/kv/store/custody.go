package store

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
)

// answerCustody answers only if this store has a newer copy of the keys. A damaged one names no sources, so the asker
// goes on to compare its keys, which shows whether they can be read.
func (w *worker) answerCustody(from raftgroup.Sender, rangeID uint64, q *wire.Custody) {
	s := w.store
	if s.Stalled() {
		return
	}
	if s.supersedes(keys.Span{Start: q.Start, End: q.End}, q.Generation) {
		answer := q.CloneVT()
		if r := w.Local(rangeID); r != nil && !s.Damaged() {
			answer.Sources = r.Handover().SourcesFor(q)
		}
		w.Answer(from, s.env.Control(0, &wire.Control{CustodyAnswer: answer})) // it is the store's word, and no range's
	}
}

func (s *Store) supersedes(span keys.Span, generation uint64) bool {
	for !span.Empty() {
		r := s.index.holder(span.Start)
		if r == nil {
			return false
		}
		v := r.View()
		if !r.Handover().Supersedes(v, generation) || !v.Span.Contains(span.Start) {
			return false
		}
		if v.Span.Covers(span) {
			return true
		}
		span.Start = v.Span.End
	}
	return false
}

func (s *Store) takeCustody(answer *wire.Custody) {
	if r := s.index.get(answer.Range); r != nil {
		s.workerOf(answer.Range).Post(func() { r.Handover().TakeCustody(answer) })
	}
}
