package membership

// A folder with a damaged store may be a bad backup of a store that is well, even if it has run for
// a while. So its node declares the store gone only once a peer knows it in the folder's own
// incarnation and of no later start, and no other process answers for it.

// Current reports whether a peer bears out that the folder is the last to have run its store.
// Silence does not. The endpoint must be that store's, and is closed.
func Current(cfg Config) bool {
	m := newMembership(cfg)
	defer m.Close()
	later, answered := m.askOfStore(cfg.Saved.succeededIn)
	return answered && later == nil && !m.runsElsewhere(m.self.store, m.self.addr)
}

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

// DisownLate does for a store that this node has set aside what Folder.Disown would have done,
// had a peer answered in time. old is what the folder held then. It reports whether the
// matter is settled, which takes a peer's news of that store's tenure, and whether the store is gone.
func (m *Membership) DisownLate(old *Saved) (settled, gone bool) {
	m.mu.Lock()
	now := m.protocol.record(old.Store())
	m.mu.Unlock()
	switch {
	case old.succeededIn(now) || old.record(old.Store()).GetFacts().GetAddr() != m.self.addr:
		return true, false
	case !old.admittedIn(now):
		return false, false
	case m.runsElsewhere(old.Store(), m.self.addr):
		return true, false
	}
	m.hear([]*Record{{Store: old.Store(), Mark: &Mark{Kind: Mark_GONE, Disowned: true}}})
	gone = m.save() == nil
	return gone, gone
}
