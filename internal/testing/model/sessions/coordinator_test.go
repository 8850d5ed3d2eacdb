//go:build !race

package sessions

import "slices"

// A coordinator may run any transaction that has its locks, and close its batch, at any time. An answer
// arrives as its command is applied, since to get it late is only to act on it late.
func (m *model) coordinate(s *state, session int) {
	co := &s.coordinators[session]
	var wanted [nKeys][]use
	busy := false
	for i, c := range m.calls {
		if p := s.calls[i]; c.kind == transaction && c.session == session && p.phase != unsent {
			busy = true
			for k, u := range c.uses {
				repeats := c.named && co.slots[c.idKey()].record.at != 0
				if u != unused && p.phase == waiting && (p.obstacle == 0 || int(p.obstacle) == k+1) && !(repeats && u.quiet()) && !m.leavesOut(co, c, k) {
					wanted[k] = append(wanted[k], u)
				}
			}
			if !co.lost {
				m.advance(s, session, i)
			}
		}
	}
	switch {
	case !busy, !s.homes[session].opened && s.cutOff(session):
		return
	case !s.homes[session].opened:
		m.deliver(s, stray{what: strayOpen, session: int8(session)}, "session opens", func(s *state) { s.homes[session] = home{opened: true, open: true} })
		if m.off != openBeforeLock {
			return
		}
	}
	for k := range nKeys {
		if co.lost {
			wanted[k] = nil
		}
		m.stepFor(s, session, k, wanted[k])
	}
	if m.closeBatch(s, session); m.ordered {
		m.seekTicket(s, session)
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
	first := co.slots[c.idKey()].record
	granted, applied, later := true, true, true
	for k, u := range c.uses {
		l := &co.slots[k]
		if u == unused {
			continue
		}
		applied = applied && (co.owed[k] != p.batch+1 || l.step.part.versions[0].at == 0)
		if u.quiet() && m.off == answerWhileDeferred {
			applied = applied && m.resolved(s, k) >= p.at
		}
		if c.named && first.at != 0 && u.quiet() {
			// An add lock's grant proves nothing about the first call, so the range is asked.
			older := s.keys[k].earliest().grant
			later = later && (older == 0 || older >= first.at || m.off == repeatAsksTheRanges)
			continue
		}
		granted, later = granted && (m.leavesOut(co, c, k) || l.grant != 0 && m.covers(l, k, u)), later && (!u.changes() || l.grant > first.at)
	}
	switch {
	case p.phase == committed && (applied || m.off == answerAfterUnlocks), p.phase == ran && !c.changes() && m.off == readsCommitToo:
		m.move(s, "the answer goes to call", func(s *state) { m.answer(s, i) }, i)
	case p.phase != waiting || co.committing:
	case c.named && first.at != 0:
		if co.batch.parts[c.idKey()].record.at == 0 && (granted && (later || m.off == repeatNeedsLaterGrants) || m.off == repeatLocksAllKeys) {
			m.move(s, "the record answers call", func(s *state) { s.calls[i].seen = first.seen; m.answer(s, i) }, i)
		}
	case granted && co.batch.number < nBatches && m.dated(co, i) != 0:
		m.move(s, "the coordinator runs call", func(s *state) { m.run(s, session, i) }, i)
	}
}

func (m *model) run(s *state, session, i int) {
	co, c, p := &s.coordinators[session], m.calls[i], &s.calls[i]
	at := m.dated(co, i)
	chosen := c.lineFor(co.slots[0].value, at)
	if chosen != 0 && co.slots[chosen].grant == 0 && m.off != lineIsLocked && m.off != wrongGuessWidens {
		co.exact[chosen] = true
		return
	}
	p.at, p.line, c.uses = at, chosen, c.choosing(chosen)
	for k, u := range c.uses {
		if l := co.slots[k]; u != unused {
			p.seen[k] = l.value
			if l.adds {
				p.seen[k], p.addLocks[k] = value{}, l.grant
				p.declined = p.declined || u.floored() && m.off == shortIsNoDecline && !m.fits(&l, k)
			} else {
				p.declined = p.declined || u.floored() && m.balance(k, l.value) < 1
			}
		}
	}
	for k, u := range c.uses {
		if u == unused {
			continue
		}
		l, part := &co.slots[k], &co.batch.parts[k]
		if l.last, part.grant, part.through, part.adds = p.at, l.grant, p.at, l.adds; u.changes() && !p.declined {
			l.value = l.value.after(i, u)
			v := version{p.at, l.value}
			if l.adds {
				v.value = value{}.after(i, u)
			}
			*firstZero(part.versions[:]) = v
		}
		if c.named && k == c.idKey() && !(p.declined && m.off == declinesAreRecorded) {
			l.record = record{p.at, p.seen}
			part.record = l.record
		}
	}
	p.phase, p.batch, *firstZero(co.batch.calls[:]) = ran, co.batch.number, int8(i+1)
}

// timestamp is above every grant, and above each key's last use. Adds under an add lock may share one (R29).
func (m *model) timestamp(co *coordinator, c call) (at int8) {
	for k, u := range c.uses {
		l := &co.slots[k]
		if u == unused || at != 0 && m.off == timestampAboveAllKeys || u == line && m.off == timestampAboveLines {
			continue
		}
		if at = max(at, l.grant+1, l.last); !l.adds && m.off != onlyAddsShare {
			at = max(at, l.last+1)
		}
	}
	return at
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
	if s.cutOff(session) {
		return
	}
	m.deliver(s, stray{what: strayCommit, session: int8(session), batch: b}, "the Commit arrives", func(s *state) {
		co := &s.coordinators[session]
		if !m.commit(s, session, b) {
			for _, i := range b.calls {
				if i != 0 && m.off == refusalIsUnknown {
					m.deny(s, int(i-1))
				}
			}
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
		co.committing, co.batch, co.ticket = false, batch{number: b.number + 1}, ticket{}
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

func (m *model) stepFor(s *state, session, k int, wanted []use) {
	co := &s.coordinators[session]
	l, own := co.slots[k], s.keys[k].locks[session]
	step := l.step
	idle := l.grant != 0 && co.batch.parts[k].grant == 0
	giveUp := func(s *state) { s.coordinators[session].slots[k] = slot{step: givingUp(l.grant)} }
	switch {
	case idle && (wanted == nil || m.isStale(co, l)):
		m.move(s, "a lock is given up", giveUp, session, k)
	case l.grant == 0 && wanted != nil:
		if step.locks = true; !co.exact[k] {
			step.asks = escrowFor(wanted, co.sequencer)
		}
	}
	if idle && wanted != nil && s.budget.yields > 0 {
		m.move(s, "a wanted lock is given up", func(s *state) { s.budget.yields--; giveUp(s) }, session, k)
	}
	if idle && slices.ContainsFunc(wanted, func(u use) bool { return !m.covers(&l, k, u) }) {
		m.move(s, "an add lock is given up for an exclusive one", func(s *state) { s.coordinators[session].exact[k] = true; giveUp(s) }, session, k)
	}
	if stray := own.grant != 0 && l.grant == 0 && !l.step.any(); stray && !co.lost {
		m.move(s, "a reminder has a lock given up", func(s *state) { s.coordinators[session].slots[k].step = givingUp(own.grant) }, session, k)
	}
	if bare := step.part.grant != 0 && step.part.through == 0; bare && step.locks && s.stray.what == 0 && m.off == oneStepForKey {
		overtaken := *s
		overtaken.stray = stray{what: strayStep, session: int8(session), key: int8(k), step: l.step}
		step.part = part{}
		m.send(&overtaken, session, k, step)
		return
	}
	if m.send(s, session, k, step); step.asks.adds && s.budget.exclusives > 0 {
		spent := *s
		spent.budget.exclusives--
		step.asks = escrow{}
		m.send(&spent, session, k, step)
	}
}

func (m *model) send(s *state, session, k int, step step) {
	key := &s.keys[k]
	if !step.any() || step.part.grant == 0 && key.fenced && m.off == fenceRefusesAtOnce {
		return
	}
	m.deliver(s, stray{what: strayStep, session: int8(session), key: int8(k), step: step}, "a step arrives", func(s *state) {
		co, key := &s.coordinators[session], &s.keys[k]
		granted := m.exchange(s, session, k, step)
		if co.slots[k], co.owed[k] = (slot{}), 0; granted {
			own := key.locks[session]
			if co.slots[k] = (slot{grant: own.grant, value: key.present(), record: key.record}); step.asks.adds {
				co.slots[k] = slot{grant: own.grant, escrow: own.escrow}
			}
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
