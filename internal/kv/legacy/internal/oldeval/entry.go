package oldeval

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// maxHandled is how many bytes of stored values an entry may copy or examine before it takes no more writes.
const maxHandled = 4 << 20

// Apply applies an entry to a range that is not frozen.
func Apply(b *mvcc.Batch, s *State, span keys.Span, entry *oldpb.Writes) error {
	if entry.Forfeit != nil {
		s.Forfeit(gapOf(entry.Forfeit))
	}
	if len(entry.Writes) == 0 {
		s.Closed = max(s.Closed, entry.Proposed)
	}
	handled := s.Handled
	proposed := Proposal{
		At: entry.Proposed, Latest: entry.Latest, NamesFull: entry.NamesFull, TracesFull: entry.TracesFull,
		Era: oldpb.Era(int(entry.Recoveries)),
	}
	for _, w := range entry.Writes {
		if !span.Contains(w.Key) { // a split came first
			continue
		}
		if s.Handled-handled > maxHandled {
			break
		}
		if _, err := Write(b, s, span, proposed, w, nil); err != nil {
			return err
		}
	}
	return nil
}

func gapOf(g *oldpb.Gap) Gap {
	return Gap{Span: keys.Span{Start: g.Start, End: g.End}, Generation: g.Generation, After: g.After, Until: g.Until}
}

// TakeRemains sets the state's gaps, proofs and traces. It drops what
// thresholds would have, since the present code applies those, and passes the remains on unread.
func (s *State) TakeRemains(r *oldpb.Remains) {
	for _, g := range r.Lost {
		s.Lost = append(s.Lost, gapOf(g))
	}
	for _, p := range r.Proofs {
		s.Proofs = append(s.Proofs, Proof{keys.Span{Start: p.Start, End: p.End}, p.Timestamp, p.Nonce, p.Leg})
	}
	for _, t := range r.Traces {
		s.Traces = append(s.Traces, Trace{keys.Span{Start: t.Start, End: t.End}, t.Name, t.OfKeys, t.Era, t.Timestamp})
	}
	s.Traces = s.Traces.After(s.RequestThreshold)
}

// GiveRemains is the reverse of TakeRemains.
func (s *State) GiveRemains(r *oldpb.Remains) {
	r.Lost, r.Proofs, r.Traces = nil, nil, nil
	for _, g := range s.Lost {
		r.Lost = append(r.Lost, &oldpb.Gap{Start: g.Start, End: g.End, Generation: g.Generation, After: g.After, Until: g.Until})
	}
	for _, p := range s.Proofs {
		r.Proofs = append(r.Proofs, &oldpb.Proof{Start: p.Start, End: p.End, Timestamp: p.Timestamp, Nonce: p.Nonce, Leg: p.Leg})
	}
	for _, t := range s.Traces {
		r.Traces = append(r.Traces, &oldpb.Trace{Start: t.Start, End: t.End, Name: t.Name, OfKeys: t.OfKeys, Era: t.Era, Timestamp: t.Timestamp})
	}
}

// BeganBefore reports whether a record is that of a transaction whose attempt began before an era.
func BeganBefore(record []byte, era uint64) bool {
	decided, _, err := decodeOutcome(record)
	return err == nil && decided.Generation < era
}
