//go:build !race

package sessions

import "slices"

// plain makes the moves of the requests that go straight to a leader.
func (m *model) plain(s *state, i int) {
	c := m.calls[i]
	k := slices.IndexFunc(c.uses[:], func(u use) bool { return u != unused })
	switch {
	case s.calls[i].phase != waiting:
	case c.kind == plainWrite && !s.keys[k].fenced && (!s.keys[k].locked() || m.off == writeWaits || m.off == writeWaitsForAddLocks && s.keys[k].earliest().adds):
		m.move(s, "a plain write applies for call", func(s *state) {
			s.raise(k, s.keys[k].closed+1)
			s.calls[i].at, s.calls[i].seen[k] = s.keys[k].closed, s.keys[k].present()
			m.store(s, k, version{s.keys[k].closed, s.keys[k].present().after(i, writes)})
			m.takeEffect(s, i)
			m.answer(s, i)
		}, i)
	case c.kind == currentRead:
		m.currentRead(s, i, k)
	case c.kind >= sealedScan:
		m.scan(s, i)
	}
}

func (m *model) currentRead(s *state, i, k int) {
	c, found := m.calls[i], s.calls[i].found[k]
	both := c.uses[0] != unused && c.uses[1] != unused
	earliest := int8(0)
	for j, key := range s.keys {
		if l := key.earliest(); c.uses[j] != unused && l.grant != 0 && (earliest == 0 || l.grant < earliest) {
			earliest = l.grant
		}
	}
	free := earliest
	if both && m.off != spanNeedsFreeMoment {
		free = s.keys[k].since
	}
	switch {
	case both && !s.joined: // it is made as a scan
	case earliest == 0 || m.off == readWaits:
		m.move(s, "the present is read by call", func(s *state) { m.readAt(s, i, s.keys[k].closed) }, i)
	case found == 0:
		m.move(s, "a lock is found by call", func(s *state) { s.calls[i].found[k] = s.keys[k].closed }, i)
	case free > found && (both || !s.keys[k].earliest().beside || m.off == getNeedsGap):
		m.move(s, "the time of a grant is read by call", func(s *state) { m.readAt(s, i, free) }, i)
	}
}

// scan visits each key's range twice, and then reads at the largest timestamp of the first visits (R23).
func (m *model) scan(s *state, i int) {
	p, fences := s.calls[i], m.calls[i].kind == fencedScan
	const all = 1<<nPaired - 1
	at := max(p.found[0], p.found[1])
	for k, key := range s.keys[:nPaired] {
		switch {
		case p.visited>>k&1 == 0 && fences && !key.fenced:
			m.move(s, "a fence is put on key", func(s *state) {
				for j := range s.rangeOf(k) {
					s.rangeOf(k)[j].fenced = true
				}
			}, k)
		case p.visited>>k&1 == 0 && !(fences && s.rangeIsLocked(k)):
			m.move(s, "a scan visits key", func(s *state) { s.calls[i].visited |= 1 << k; s.calls[i].found[k] = key.closed }, k)
		case p.visited == all && p.sealed>>k&1 == 0:
			m.move(s, "a scan seals key", func(s *state) {
				p := &s.calls[i]
				for j := range nPaired {
					if j == k || s.joined {
						p.spoiled = p.spoiled || p.sealed>>j&1 == 0 && (key.closed > p.found[j] || s.keys[j].locked() && m.off != sealFailsOnLock)
						p.sealed, s.keys[j].fenced = p.sealed|1<<j, false
					}
				}
				s.raise(k, at)
			}, k)
		}
	}
	switch {
	case p.sealed != all:
	case !p.spoiled && m.resolved(s, 0) >= at && m.resolved(s, 1) >= at:
		m.move(s, "the scan is read by call", func(s *state) { m.readAt(s, i, at) }, i)
	case p.spoiled:
		m.move(s, "the scan fails for call", func(s *state) {
			if s.calls[i].phase = answered; fences && m.budget.reshapes == 0 {
				m.fail("a scan that kept its fences must begin again")
			}
		}, i)
	}
}
