package membership

// A store that its node has set aside as damaged counts as a wiped one: whoever needs its answer waits for it, or for an
// operator. Only once every range has confirmed that it does without the store does the node declare it gone.
//
// The folder may be a bad backup of a store that is well, even if it has run for a while. So the peers must also know
// the store in the folder's own incarnation and of no later start, and no other process may answer for it.

// admittedIn reports whether a record shows the folder's store in the incarnation that the
// folder last ran. That of a copy which nobody let in is in no peer's record.
func (s *Saved) admittedIn(r *Record) bool {
	return r.GetTenure() != nil && r.Tenure.Incarnation == s.record(s.Store()).GetTenure().GetIncarnation()
}

// succeededIn reports whether a record shows the folder's store to have started since, or an
// operator to have removed it. Either way its ranges may have gone on without some write of its.
func (s *Saved) succeededIn(r *Record) bool {
	if r.GetMark().GetKind() == Mark_GONE && !r.Mark.Disowned {
		return true
	}
	last := s.record(s.Store()).GetTenure()
	return last != nil && r.GetTenure() != nil && r.Tenure.supersedes(last)
}

// Disown declares gone a store that this node has set aside. old is what the folder held then. successors are
// the stores that hold the ranges, if those confirm that the old one is not among them, and otherwise nil.
// Disown reports whether the matter is settled, and whether the store is gone.
func (m *Membership) Disown(old *Saved, successors []uint64) (settled, gone bool) {
	m.mu.Lock()
	now := m.protocol.record(old.Store())
	m.mu.Unlock()
	switch {
	case old.succeededIn(now) || old.record(old.Store()).GetFacts().GetAddr() != m.self.addr:
		return true, false
	case !old.admittedIn(now) || successors == nil:
		return false, false
	case m.runsElsewhere(old.Store(), m.self.addr):
		return true, false
	}
	news := []*Record{{Store: old.Store(), Mark: &Mark{Kind: Mark_GONE, Disowned: true}}}
	for _, store := range successors {
		news = append(news, &Record{Store: store})
	}
	m.hear(news)
	gone = m.save() == nil
	return gone, gone
}
