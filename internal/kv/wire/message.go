// Package wire defines the formats that are Seam's own business: messages
// between stores, log entries, and the records that describe replicas on disk.
package wire

// WorkerOf returns which of a store's workers has a range.
func WorkerOf(rangeID uint64, workers int) int { return int(rangeID % uint64(workers)) }

// Before orders log positions as Raft's elections do.
func (p *Position) Before(o *Position) bool {
	return p.GetTerm() < o.GetTerm() || p.GetTerm() == o.GetTerm() && p.GetIndex() < o.GetIndex()
}

// WaitsForLog reports whether a message may leave its store only once all that was logged before
// it is durable (R34). Every kind does, unless it is listed here with the reason why it need not.
func (m *Message) WaitsForLog() bool {
	switch m.Kind {
	case Message_APPEND, Message_NOTICE, Message_HEARTBEAT, Message_TIMEOUT_NOW:
		// A leader's term and log were durable before it asked for votes. It commits only what its own disk
		// has, and no later process leads in its term, so it may lose the entries that it is sending.
		return false
	case Message_PRE_VOTE, Message_POKE, Message_ADVANCE, Message_HEARTBEAT_RESPONSE:
		// These promise nothing. What they say is committed is so whatever this disk has.
		return false
	case Message_CONTROL:
		// It speaks of what is applied, and only what is durable in the log is ever applied.
		return false
	}
	return true
}

// IsAnswer reports whether a message means something only to the process that asked for it (R35).
func (m *Message) IsAnswer() bool {
	switch m.Kind {
	case Message_APPEND_RESPONSE, Message_HEARTBEAT_RESPONSE, Message_PRE_VOTE_RESPONSE, Message_VOTE_RESPONSE:
		return true
	}
	return m.Control.GetCustodyAnswer() != nil
}
