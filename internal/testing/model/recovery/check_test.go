package recovery

import "sync/atomic"

// judge returns what is wrong with a state. The steps themselves notice the rest.
func (m *model) judge(s *state) violation {
	switch {
	case s.broken != none:
		return s.broken
	case m.ownedTwice(s):
		return twoOwners
	case !m.witnessed && m.readsStale(s):
		return staleRead
	case m.enough != "":
		return m.judgeEnough(*s)
	case m.live:
		return m.judgeLiveness(s)
	}
	return none
}

// ownedTwice reports whether both ranges hold the second key, on one store or at large.
// A frozen R takes no write, and since no committed entry changes it stays frozen.
func (m *model) ownedTwice(s *state) bool {
	if s.origin[right].members == 0 {
		return false
	}
	for n := range s.started.all {
		if r := &s.node[n].replica; r[left].filled && r[right].filled && m.applied(s, n, left).wide {
			return true
		}
	}
	return m.latest(s, left).wide && m.latest(s, right).frozen == 0
}

// readsStale reports whether a leader could confirm a read without having applied some
// committed entry, be that a write, or a split or a Freeze that gave a key away.
func (m *model) readsStale(s *state) bool {
	for n := range m.running(s).all {
		for rng := range m.ranges {
			if s.node[n].replica[rng].applied < s.committed[rng].last && m.confirmsRead(s, n, rng, m.running(s)) {
				return true
			}
		}
	}
	return false
}

// judgeLiveness restarts every node, and asks that each group that ought to be enough
// serves every key again: as it is, and after a power cut.
func (m *model) judgeLiveness(s *state) violation {
	calm := *s
	calm.held, calm.backup, calm.backupOf, calm.suspect, calm.spent = message{}, [2]replica{}, 0, 0, budget{}
	for n := range s.started.all {
		if r := &s.node[n].replica[left]; m.has(stepDown) || r.role != leader || r.term < s.topTerm[left] {
			m.restart(&calm, n, false)
		}
	}
	key := calm.fingerprint()
	if m.recovers.has(key) {
		return none
	}
	present := m.everyone &^ s.gone
	groups := append(make([]set, 0, 3), present)
	if s.started.has(m.clone) && present.has(m.store[m.clone]) {
		groups = append(groups, present&^only(m.store[m.clone])|only(m.clone))
	}
	// A store that has been removed may be switched off, unless a survey must ask it: for a
	// store that is gone, or for a half that some replica still takes to have a sole voter.
	if d := m.latest(s, left); m.ranges == 1 && s.gone == 0 && d.members != present && len(m.voters) > 1 {
		groups = append(groups, d.members)
	}
	for _, up := range groups {
		cut := calm
		for n := range up.all {
			m.reboot(&cut, n, m.fine)
		}
		if v := max(m.recoverOrWait(calm, up), m.recoverOrWait(cut, up)); v != none {
			return v
		}
	}
	for away := range present.all {
		if up := present &^ only(away); m.oneAway && m.allRecorded(&calm, up) {
			if v := m.recover(calm, up); v != none {
				return v
			}
		}
	}
	m.recovers.add(key)
	return none
}

// judgeEnough restarts the processes of the stores that ought to be enough, and lets them run alone.
func (m *model) judgeEnough(s state) violation {
	for n := range stores(m.enough).all {
		m.restart(&s, n, false)
	}
	return m.recover(s, stores(m.enough))
}

// recoverOrWait allows a range to wait for good if some disk has returned, and the newest descriptor
// that survives has a member that is gone, unless that leaves four voters. A range that is still growing from three needs those three.
func (m *model) recoverOrWait(s state, up set) violation {
	v := m.recover(s, up)
	returned, newest := false, s.origin
	for n := range s.started.all {
		returned = returned || s.node[n].incarnation > 1 && !s.gone.has(m.store[n])
		for rng := range m.ranges {
			if d, ok := m.known(&s, n, rng); ok && up.has(n) && d.generation > newest[rng].generation {
				newest[rng] = d
			}
		}
	}
	for _, d := range newest {
		short := d.members&s.gone != 0 && (d.in&^s.gone).size() < 4 || d.out&s.gone != 0 && d.out.size() == 3
		if v == stuck && returned && short {
			return none
		}
	}
	return v
}

// allRecorded reports whether the others must be able to do without one store: no disk
// has returned, or one of them has applied a record of each, which no later one replaces.
func (m *model) allRecorded(s *state, up set) bool {
	returned := false
	var d descriptor
	var newest uint8
	for n := range m.everyone.all {
		returned = returned || s.node[n].incarnation > 1
		if r := &s.node[n].replica[left]; up.has(n) && r.filled && r.applied >= newest {
			d, newest = m.applied(s, n, left), r.applied
		}
	}
	if s.gone != 0 || s.started != m.everyone || returned && m.ranges > 1 {
		return false
	}
	for n := range up.all {
		for k := range up.all {
			later := s.node[k].replica[left]
			later.applied = min(newest, later.last)
			if returned && !m.isFull(&later, &d, n, s.node[n].incarnation) {
				return false
			}
		}
	}
	return true
}

// memo is a set of fingerprints that may forget.
type memo [1 << 22]atomic.Uint64

func (c *memo) has(key uint64) bool { return c[key>>42].Load() == key }
func (c *memo) add(key uint64)      { c[key>>42].Store(key) }
