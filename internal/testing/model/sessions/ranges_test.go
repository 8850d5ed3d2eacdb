//go:build !race

package sessions

import "slices"

// exchange applies a step, and reports whether its session then has the lock.
func (m *model) exchange(s *state, session, k int, step step) bool {
	key := &s.keys[k]
	m.unlock(s, session, k, step.part)
	switch own := &key.locks[session]; {
	case !step.locks:
		return false
	case own.grant != 0:
		if own.adds && step.asks.adds && m.off == repeatedLockChangesNothing {
			own.escrow = m.allow(s, session, k, step.asks)
		}
		return own.adds == step.asks.adds || m.off == ownLockOfOtherKindIsBusy
	case key.fenced, slices.ContainsFunc(key.locks[:], func(l lock) bool { return m.excludes(l, step.asks) }):
		return false
	}
	grant := key.closed + 1
	for i := 0; i < len(s.rangeOf(k)) && !s.rangeIsLocked(k); i++ {
		s.rangeOf(k)[i].since = grant
	}
	if key.locks[session] = (lock{grant, m.allow(s, session, k, step.asks), key.locked()}); m.off != grantRaisesClosed {
		s.raise(k, grant)
	}
	return true
}

func (m *model) unlock(s *state, session, k int, p part) {
	key := &s.keys[k]
	if held := key.locks[session]; p.grant == 0 || held.grant == 0 && m.off != partNeedsLock || held.grant != 0 && held.grant != p.grant && m.off != partNamesGrant {
		return
	}
	for _, v := range p.versions {
		if v.at != 0 && p.adds {
			m.deferAdd(key, v, p.grant)
		} else if v.at != 0 {
			m.store(s, k, v)
		}
	}
	if p.record.at != 0 {
		key.record = p.record
	}
	if key.locks[session] = (lock{}); p.through != 0 || m.off != bareUnlockFolds {
		m.fold(s, k)
	}
	if p.adds && m.off == deferredAddRaisesClosed {
		return
	}
	if p.versions[0].at != 0 && m.off != unlockRaisesClosedAnew {
		s.raise(k, key.closed+1)
	}
	if wrote := p.versions[0].at != 0; wrote && m.off != writeRaisesClosed || !wrote && m.off != readRaisesClosed {
		s.raise(k, p.through)
	}
}

func (m *model) store(s *state, k int, v version) {
	if v.at <= s.truth.resolved[k] {
		m.fail("a version lands at or below a resolved timestamp")
	}
	m.checkFloor(k, s.keys[k].present(), v.value)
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
	} else if forgotten := h.kept == ([nBatches][nKeys]part{}); !h.open && m.off != onlyOpenSessionsCommit && !(forgotten && m.off == unknownSessionCannotCommit) {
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
	for k, p := range b.parts {
		if v := p.versions[0]; v.at != 0 && p.grant == 0 && m.off == lineIsLocked {
			m.store(s, k, v)
			s.raise(k, v.at)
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
			m.move(s, "a leader unlocks key", func(s *state) {
				s.recoveries[k] = stray{}
				m.arrive(s, c)
				for j := 0; j < len(s.rangeOf(k)) && m.off == endUnlocksOnlyKeysAsked; j++ {
					s.rangeOf(k)[j].locks[c.session] = lock{}
				}
			}, k)
			continue
		}
		for session, l := range key.locks {
			if l.grant != 0 && !s.cutOff(session) {
				m.end(s, session, k)
			}
		}
	}
	for session, h := range s.homes {
		owed := false
		for _, b := range h.kept {
			for k, p := range b {
				owed = owed || p.grant != 0 && s.keys[k].locks[session].grant == p.grant
			}
		}
		if !h.open && h.kept != [nBatches][nKeys]part{} && (!owed || m.off == forgetOnceApplied) {
			m.move(s, "the home forgets session", func(s *state) { s.homes[session].kept = [nBatches][nKeys]part{} }, session)
		}
	}
}

func (m *model) end(s *state, session, k int) {
	live := s.homes[session].open && !s.coordinators[session].lost
	if live && s.budget.suspicions == 0 {
		return
	}
	m.move(s, "a leader ends the session that has key", func(s *state) {
		if live {
			s.budget.suspicions--
		}
		p := part{grant: s.keys[k].locks[session].grant}
		for _, b := range s.homes[session].kept {
			if b[k].grant == p.grant && m.off != endGivesKeptParts {
				p = b[k]
			}
		}
		s.homes[session].open, s.recoveries[k] = false, stray{what: strayStep, session: int8(session), key: int8(k), step: step{part: p}}
	}, session, k)
}

// handOver gives key 1 and the home of session 0 to another replica. That changes nothing unless it leaves something behind.
func (m *model) handOver(s *state, locks, sessions guard) {
	switch m.off {
	case locks, locksGoWithKeys:
		s.keys[1].locks = [nSessions]lock{}
	case sessions:
		s.homes[0] = home{opened: s.homes[0].opened}
	case deferredAddsGoWithKeys:
		s.keys[1].deferred = [nVersions]version{}
	}
}

func (m *model) reshape(s *state) {
	if s.budget.losses > 0 {
		m.move(s, "the home of session 0 is lost", func(s *state) { s.budget.losses, s.homeLost = 0, true })
	}
	for k := 0; k < nPaired && s.budget.leaps > 0; k++ {
		m.move(s, "an empty entry raises the range of key", func(s *state) { s.budget.leaps--; s.raise(k, s.keys[k].closed+2) }, k)
	}
	if s.budget.reshapes == 0 {
		return
	}
	if m.off == snapshotCarriesLocks || m.off == snapshotCarriesSessions {
		m.move(s, "a replica takes a snapshot, and leads", func(s *state) { m.handOver(s, snapshotCarriesLocks, snapshotCarriesSessions) })
	}
	m.move(s, "the keys split or merge", func(s *state) {
		s.budget.reshapes--
		if s.joined = !s.joined; s.joined && m.off != mergeTakesClosed {
			s.raise(0, max(s.keys[0].closed, s.keys[1].closed))
		} else if s.joined {
			s.keys[1].closed = s.keys[0].closed
		}
		if s.joined {
			m.handOver(s, mergeCarriesLocks, mergeCarriesSessions)
		} else {
			m.handOver(s, splitCarriesLocks, splitCarriesSessions)
		}
		for session := 0; session < nSessions && !s.joined && m.off == stepIsAnsweredByKey; session++ {
			s.coordinators[session].slots[1].step = step{} // the left half skips the key, and reports the whole step done
		}
		s.keys[1].since, s.keys[0].fenced, s.keys[1].fenced = s.keys[0].since, false, false
		for i, c := range m.calls {
			if c.kind == currentRead {
				s.calls[i].found = [nKeys]int8{}
			}
		}
	})
}
