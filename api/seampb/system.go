package seampb

import "slices"

// IsSystemOp reports whether the request is for the system keyspace.
func (r *Request) IsSystemOp() bool { return r.RangeOp.GetKind() == RangeOp_SYSTEM }

// DeletesSpan reports whether a write may delete a span, now or when it is resolved. It may be nil.
func (w *Write) DeletesSpan() bool {
	return w.GetMutation().GetKind() == Mutation_DELETE_SPAN || slices.ContainsFunc(w.GetTxn().GetLegs(), (*Leg).DeletesSpan)
}

// DeletesSpan reports whether the leg is a span that its transaction may delete.
func (l *Leg) DeletesSpan() bool { return l.IsSpan() && len(l.Writes) > 0 }
