//go:build !race

package sessions

// A coordinator may run any transaction that has its locks, and close its batch, at any time. An answer
// arrives as its command is applied, since to get it late is only to act on it late.
func (m *model) coordinate(s *state, session int) {
	co := &s.coordinators[session]
	var wanted [nKeys]bool
	busy := false
	for i, c := range m.calls {
		if p := s.calls[i]; c.kind == transaction && c.session == session && p.phase != unsent {
			busy = true
			for k, u := range c.uses {
				wanted[k] = wanted[k] || u != unused && p.phase == waiting && (p.obstacle == 0 || int(p.obstacle) == k+1)
			}
			if !co.lost {
				m.advance(s, session, i)
			}
		}
	}
	switch {
	case !busy:
	case !s.homes[session].opened:
		m.deliver(s, stray{what: strayOpen, session: int8(session)}, "session opens", func(s *state) { s.homes[session] = home{opened: true, open: true} })
	default:
		for k := range nKeys {
			m.stepFor(s, session, k, wanted[k] && !co.lost)
		}
		m.closeBatch(s, session)
	}
}

// deliver makes a move, and makes it again with a copy of its command left on the way.
func (m *model) deliver(s *state, c stray, what string, do func(*state)) {
	m.move(s, what, do, int(c.session), int(c.key))
	if s.budget.leaderChanges == 0 || s.stray.what != 0 {
		return
	}
	m.move(s, what+", and leaves a copy", func(s *state) { s.budget.leaderChanges--; s.stray = c; do(s) }, int(c.session), int(c.key))
	if c.what != strayOpen {
		m.move(s, what+", and the answer is lost", func(s *state) { s.budget.leaderChanges--; m.arrive(s, c) }, int(c.session), int(c.key))
	}
}

func (m *model) advance(s *state, session, i int) {
	co, c, p := &s.coordinators[session], m.calls[i], s.calls[i]
	granted, applied, later := true, true, true
	for k, u := range c.uses {
		if l := &co.slots[k]; u != unused {
			granted, applied = granted && l.grant != 0, applied && (co.owed[k] != p.batch+1 || l.step.part.versions[0].at == 0)
			later = later && (u != writes || l.grant > co.slots[idKey].record.at)
		}
	}
	switch first := co.slots[idKey].record; {
	case p.phase == committed && (applied || m.off == answerAfterUnlocks), p.phase == ran && c.uses[0] != writes && c.uses[1] != writes && m.off == readsCommitToo:
		m.move(s, "the answer goes to call", func(s *state) { m.answer(s, i) }, i)
	case p.phase != waiting || co.committing:
	case c.named && first.at != 0:
		if co.batch.parts[idKey].record.at == 0 && (granted && (later || m.off == repeatNeedsLaterGrants) || m.off == repeatLocksAllKeys) {
			m.move(s, "the record answers call", func(s *state) { s.calls[i].seen = first.seen; m.answer(s, i) }, i)
		}
	case granted && co.batch.number < nBatches:
		m.move(s, "the coordinator runs call", func(s *state) { m.run(s, session, i) }, i)
	}
}

func (m *model) run(s *state, session, i int) {
	co, c, p := &s.coordinators[session], m.calls[i], &s.calls[i]
	for k, u := range c.uses {
		if l := co.slots[k]; u != unused {
			if p.seen[k] = l.value; p.at == 0 || m.off != timestampAboveAllKeys {
				p.at = max(p.at, l.grant+1, l.last+1)
			}
		}
	}
	for k, u := range c.uses {
		if u == unused {
			continue
		}
		l, part := &co.slots[k], &co.batch.parts[k]
		if l.last, part.grant, part.through = p.at, l.grant, p.at; u == writes {
			l.value = l.value.after(i)
			*firstZero(part.versions[:]) = version{p.at, l.value}
		}
		if c.named && k == idKey {
			l.record = record{p.at, p.seen}
			part.record = l.record
		}
	}
	p.phase, p.batch, *firstZero(co.batch.calls[:]) = ran, co.batch.number, int8(i+1)
}

func firstZero[T comparable](list []T) *T {
	var zero T
	for i := range list {
		if list[i] == zero {
			return &list[i]
		}
	}
	panic("the scenario is too large")
}

func (m *model) closeBatch(s *state, session int) {
	co := &s.coordinators[session]
	if co.lost || co.batch.calls[0] == 0 {
		return
	}
	b := co.batch
	if !co.committing {
		m.move(s, "a batch is closed by session", func(s *state) {
			co := &s.coordinators[session]
			for _, n := range co.owed {
				if n != 0 {
					co.batch.unfinished[n-1] = true
				}
			}
			if co.committing = true; m.off == unlockAfterCommit {
				co.sendParts()
			}
		}, session)
		return
	}
	m.deliver(s, stray{what: strayCommit, session: int8(session), batch: b}, "the Commit arrives", func(s *state) {
		co := &s.coordinators[session]
		if !m.commit(s, session, b) {
			m.lose(co)
			return
		}
		for _, i := range b.calls {
			if i != 0 && s.calls[i-1].phase == ran {
				s.calls[i-1].phase = committed
			}
		}
		if m.off != unlockAfterCommit {
			co.sendParts()
		}
		co.committing, co.batch = false, batch{number: b.number + 1}
	})
	if s.budget.suspicions > 0 {
		m.move(s, "the Commit is given up for lost by session", func(s *state) {
			if s.budget.suspicions--; s.stray.what == 0 {
				s.stray = stray{what: strayCommit, session: int8(session), batch: b}
			}
			m.lose(&s.coordinators[session])
		}, session)
	}
}

func (co *coordinator) sendParts() {
	for k, p := range co.batch.parts {
		if p.grant != 0 {
			co.slots[k], co.owed[k] = slot{step: step{part: p}}, co.batch.number+1
		}
	}
}

// lose gives a session up. Its calls stay unanswered, and the steps that it has sent may still arrive.
func (m *model) lose(co *coordinator) {
	for k, l := range co.slots {
		if co.slots[k] = (slot{step: l.step}); m.off == lostSessionReleasesNothing && l.grant != 0 {
			co.slots[k].step.part.grant = l.grant
		}
	}
	co.lost, co.batch = true, batch{}
}

func (m *model) stepFor(s *state, session, k int, wanted bool) {
	co := &s.coordinators[session]
	l, key := co.slots[k], &s.keys[k]
	step := l.step
	switch {
	case l.grant != 0 && co.batch.parts[k].grant == 0 && !wanted:
		m.move(s, "a lock is given up", func(s *state) { s.coordinators[session].slots[k] = slot{step: givingUp(l.grant)} }, session, k)
	case l.grant == 0 && wanted:
		step.locks = true
	}
	if stray := key.lock.grant != 0 && int(key.lock.session) == session && l.grant == 0 && !l.step.any(); stray && !co.lost {
		m.move(s, "a reminder has a lock given up", func(s *state) { s.coordinators[session].slots[k].step = givingUp(key.lock.grant) }, session, k)
	}
	if !step.any() || step.part.grant == 0 && key.fenced && m.off == fenceRefusesAtOnce {
		return
	}
	m.deliver(s, stray{what: strayStep, session: int8(session), key: int8(k), step: step}, "a step arrives", func(s *state) {
		co, key := &s.coordinators[session], &s.keys[k]
		granted := m.exchange(s, session, k, step)
		if co.slots[k], co.owed[k] = (slot{}), 0; granted {
			co.slots[k] = slot{grant: key.lock.grant, value: key.present(), record: key.record}
		}
		for i, c := range m.calls {
			if p := &s.calls[i]; step.locks && c.kind == transaction && c.session == session && c.uses[k] != unused && p.phase == waiting {
				if granted && int(p.obstacle) == k+1 {
					p.obstacle = 0
				} else if !granted && m.off != refusedStandsBack {
					p.obstacle = int8(k + 1)
				}
			}
		}
	})
}

func givingUp(grant int8) step { return step{part: part{grant: grant}} }
