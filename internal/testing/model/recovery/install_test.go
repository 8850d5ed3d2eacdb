package recovery

// install takes a snapshot in place of a replica's log, if nothing is in the way.
func (m *model) install(s *state, msg *message, n uint8) bool {
	r, d := &s.node[n].replica[msg.rng], m.describe(s, msg.rng, &msg.log, msg.last)
	switch {
	case d.id[m.store[n]] != r.id:
		return false
	case r.bare && r.holds(msg.end()) && m.keeps(dataKeepsTheLog):
		return r.takeData(msg.last)
	case r.bare && msg.last >= r.base:
	case r.holds(msg.end()) || msg.last < r.commit:
		m.learn(s, n, msg.rng, msg.last)
		return false
	case d.splitAt > r.applied && r.holds(msg.position(d.splitAt)) && m.has(splitBeforeSnapshot):
		m.learn(s, n, msg.rng, d.splitAt)
		return false
	}
	if other := 1 - msg.rng; s.node[n].replica[other].filled {
		held := m.applied(s, n, other)
		switch {
		case held.wide && m.has(subsumeByStartKey):
			return false
		case d.wide && held.generation >= d.generation && m.has(subsumeOlder):
			return false
		case d.wide || held.wide:
			s.node[n].replica[other].destroy()
		}
	}
	r.log, r.filled, r.commit, r.applied, r.surveyed = msg.log, true, msg.last, msg.last, 0
	r.bare, r.base = false, 0
	m.syncState(r)
	return true
}

// collect destroys a node's replica if a descriptor that node k knows proves it obsolete (R7).
func (m *model) collect(s *state, n, rng, k uint8) bool {
	r, store := &s.node[n].replica[rng], m.store[n]
	if r.id == 0 || rng == right && r.filled && m.pinned(s, n) {
		return false
	}
	for of := range m.ranges {
		d, ok := m.known(s, k, of)
		if !ok || !covers(of, &d, rng) {
			continue
		}
		removed := of == rng && r.id < d.nextID && d.id[store] != r.id
		merged := of != rng && d.generation > m.applied(s, n, rng).generation && !d.members.has(store)
		if removed || merged {
			r.destroy()
			proof := &s.node[n].replica[of]
			proof.remembered = max(proof.remembered, d.madeAt+1)
			return true
		}
	}
	return false
}

func (r *replica) destroy() {
	if r.filled {
		r.remembered = max(r.remembered, r.commit+1)
	}
	*r = replica{tombstone: max(r.tombstone, r.id), remembered: r.remembered}
}
