//go:build !race

package sessions

// exchange applies a step, and reports whether its session then has the lock.
func (m *model) exchange(s *state, session, k int, step step) bool {
	key, p := &s.keys[k], step.part
	if held := key.lock; p.grant != 0 && int(held.session) == session && (held.grant == p.grant || held.grant != 0 && m.off == partNamesGrant) {
		for _, v := range p.versions {
			if v.at != 0 {
				m.store(s, k, v)
			}
		}
		if p.record.at != 0 {
			key.record = p.record
		}
		if key.lock = (lock{}); p.versions[0].at != 0 && m.off != unlockRaisesClosedAnew {
			s.raise(k, key.closed+1)
		}
		if p.versions[0].at != 0 || m.off != readRaisesClosed {
			s.raise(k, p.through)
		}
	}
	switch {
	case !step.locks:
		return false
	case key.lock.grant != 0 && (m.off != lockExcludes || int(key.lock.session) == session):
		return int(key.lock.session) == session
	case key.fenced:
		return false
	}
	grant := key.closed + 1
	for i := 0; i < len(s.rangeOf(k)) && !s.rangeIsLocked(k); i++ {
		s.rangeOf(k)[i].since = grant
	}
	if key.lock = (lock{int8(session), grant}); m.off != grantRaisesClosed {
		s.raise(k, grant)
	}
	return true
}

func (m *model) store(s *state, k int, v version) {
	if v.at <= s.truth.resolved[k] {
		m.fail("a version lands at or below a resolved timestamp")
	}
	for i, old := range s.keys[k].versions {
		if old.at == 0 {
			s.keys[k].versions[i] = v
			return
		} else if old.at >= v.at {
			break
		}
	}
	m.fail("a version is written twice, or out of order")
}

// commit reports whether the batch has committed, now or before.
func (m *model) commit(s *state, session int, b batch) bool {
	h := &s.homes[session]
	if h.kept[b.number] != [nKeys]part{} {
		return true
	} else if !h.open && m.off != onlyOpenSessionsCommit {
		return false
	}
	for n := range h.kept {
		if earlier := n < int(b.number) || m.off == dropOnlyEarlierBatches; earlier && (!b.unfinished[n] || m.off == keepUntilApplied) {
			h.kept[n] = [nKeys]part{}
		}
	}
	h.kept[b.number] = b.parts
	for _, i := range b.calls {
		if i != 0 && !s.truth.applied[i-1] {
			m.takeEffect(s, int(i-1))
		}
	}
	return true
}

func (m *model) arrive(s *state, c stray) {
	switch session := int(c.session); c.what {
	case strayStep:
		m.exchange(s, session, int(c.key), c.step)
	case strayCommit:
		m.commit(s, session, c.batch)
	case strayOpen: // it opens a session of another name, which nobody uses
		s.homes[session].open = s.homes[session].open || m.off == homeNamesSession
	}
}

// leaders end sessions, and finish their locks.
func (m *model) leaders(s *state) {
	if c := s.stray; c.what != 0 {
		m.move(s, "a copy arrives", func(s *state) { s.stray = stray{}; m.arrive(s, c) })
	}
	for k, key := range s.keys {
		if c := s.recoveries[k]; c.what != 0 {
			m.move(s, "a leader unlocks key", func(s *state) { s.recoveries[k] = stray{}; m.arrive(s, c) }, k)
			continue
		}
		session := int(key.lock.session)
		live := s.homes[session].open && !s.coordinators[session].lost
		if key.lock.grant == 0 || live && s.budget.suspicions == 0 {
			continue
		}
		m.move(s, "a leader ends the session that has key", func(s *state) {
			if live {
				s.budget.suspicions--
			}
			p := part{grant: key.lock.grant}
			for _, b := range s.homes[session].kept {
				if b[k].grant == p.grant && m.off != endGivesKeptParts {
					p = b[k]
				}
			}
			s.homes[session].open, s.recoveries[k] = false, stray{what: strayStep, session: int8(session), key: int8(k), step: step{part: p}}
		}, k)
	}
	for session, h := range s.homes {
		owed := false
		for _, b := range h.kept {
			for k, p := range b {
				owed = owed || p.grant != 0 && s.keys[k].lock == lock{int8(session), p.grant}
			}
		}
		if !h.open && h.kept != [nBatches][nKeys]part{} && (!owed || m.off == forgetOnceApplied) {
			m.move(s, "the home forgets session", func(s *state) { s.homes[session].kept = [nBatches][nKeys]part{} }, session)
		}
	}
}

func (m *model) reshape(s *state) {
	for k := 0; k < nKeys && s.budget.leaps > 0; k++ {
		m.move(s, "an empty entry raises the range of key", func(s *state) { s.budget.leaps--; s.raise(k, s.keys[k].closed+2) }, k)
	}
	if s.budget.reshapes == 0 {
		return
	}
	m.move(s, "the keys split or merge", func(s *state) {
		s.budget.reshapes--
		if s.joined = !s.joined; s.joined && m.off != mergeTakesClosed {
			s.raise(0, max(s.keys[0].closed, s.keys[1].closed))
		} else if s.joined {
			s.keys[1].closed = s.keys[0].closed
		}
		if m.off == locksGoWithKeys {
			s.keys[1].lock = lock{}
		}
		s.keys[1].since, s.keys[0].fenced, s.keys[1].fenced = s.keys[0].since, false, false
		for i, c := range m.calls {
			if c.kind == currentRead {
				s.calls[i].found = [nKeys]int8{}
			}
		}
	})
}
