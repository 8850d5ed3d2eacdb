package seampb

// IsSystemOp reports whether the request is for the system keyspace.
func (r *Request) IsSystemOp() bool { return r.RangeOp.GetKind() == RangeOp_SYSTEM }

// DeletesSpan reports whether a write is a span delete. It may be nil.
func (w *Write) DeletesSpan() bool { return w.GetMutation().GetKind() == Mutation_DELETE_SPAN }
