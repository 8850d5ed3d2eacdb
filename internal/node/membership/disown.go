package membership

// A folder whose store will not open may be a bad backup of a store that is well. So its node
// declares the store gone only once a peer has answered, and knows of no later start.

// Current reports whether a peer bears out that the folder is the last to have run its store.
// Silence does not. The endpoint must be that store's, and is closed.
func Current(cfg Config) bool {
	m := newMembership(cfg)
	defer m.Close()
	later, answered := m.askOfStore(cfg.Saved.succeededIn)
	return answered && later == nil
}

// succeededIn reports whether a record shows the folder's store to have started since.
func (s *Saved) succeededIn(r *Record) bool {
	last := s.record(s.Store()).GetTenure()
	return last != nil && r.GetTenure() != nil && r.Tenure.supersedes(last)
}

// DisownLate does for a store that this node has set aside what Folder.Disown would have done,
// had a peer answered in time. old is what the folder held then. It reports whether the
// matter is settled, which takes news from a store that the folder knew.
func (m *Membership) DisownLate(old *Saved) bool {
	m.mu.Lock()
	now, answered := m.protocol.record(old.Store()), false
	for _, r := range old.records.Records {
		heard := r.Store != old.Store() && m.protocol.record(r.Store).Facts.GetVersion() > r.Facts.GetVersion()
		answered = answered || heard
	}
	m.mu.Unlock()
	if old.succeededIn(now) || old.record(old.Store()).GetFacts().GetAddr() != m.self.addr {
		return true
	}
	return answered && m.Mark(old.Store(), Mark_GONE) == nil
}
