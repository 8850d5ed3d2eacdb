package seampb

// A message's kind goes by which of its fields are set. Only these methods decide it, so that validation and apply cannot differ.

// WriteKind is what a Write is for.
type WriteKind uint8

const (
	// MixedWrite is of several kinds, or of none. It is never valid.
	MixedWrite WriteKind = iota
	// MutationWrite changes a key, or deletes a span.
	MutationWrite
	// QuestionWrite asks what became of a request ID.
	QuestionWrite
	// LoadWrite is part of a restore.
	LoadWrite
	// StepWrite is a step of a session.
	StepWrite
)

// Kind returns the write's. It may be nil.
func (w *Write) Kind() WriteKind {
	switch {
	case w == nil:
	case w.Step == nil && w.Load == nil && !w.Asks:
		if w.Mutation != nil {
			return MutationWrite
		}
	case w.Mutation.SizeVT() > 0, count(w.Step != nil, w.Load != nil, w.Asks) > 1:
	case w.Asks:
		return QuestionWrite
	case len(w.RequestId) > 0:
	case w.Load != nil:
		return LoadWrite
	default:
		return StepWrite
	}
	return MixedWrite
}

// AsksForStatus reports whether a write asks for the whole status of a request ID.
func (w *Write) AsksForStatus() bool { return w.GetAsks() && w.Subject == nil }

// AsksAboutEffect reports whether a write asks if its key has what a transaction did to it.
func (w *Write) AsksAboutEffect() bool { return w.GetSubject().GetTimestamp() != 0 }

// Mixed reports whether a request is of several kinds.
func (r *Request) Mixed() bool {
	return r != nil && count(r.Write != nil, r.Read != nil, r.RangeOp != nil, r.Txn != nil, r.Reminder != nil, r.Ticket != nil, r.Tally != nil) > 1
}

// AboutSession reports whether a request is from one node to another's coordinator.
func (r *Request) AboutSession() bool { return r.Reminder != nil || r.Ticket != nil || r.Tally != nil }

func count(set ...bool) (n int) {
	for _, is := range set {
		if is {
			n++
		}
	}
	return n
}
