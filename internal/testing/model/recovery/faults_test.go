package recovery

// A node that is down is one that takes no step, so a crash and its restart are one step.

// cloneIncarnation is the clone's first, well above any that a reboot draws.
const cloneIncarnation = 8

// restart loses a node's memory, and with forget all of the commit index that may be lost.
func (m *model) restart(s *state, n uint8, forget bool) {
	s.loseUnsynced(n)
	for rng := range m.ranges {
		r := &s.node[n].replica[rng]
		if r.surveyed = 0; forget {
			r.commit, r.applied = r.durable, min(r.applied, r.durable)
		}
		m.follow(s, n, rng)
	}
}

// reboot restarts a node that cannot prove its disk current.
func (m *model) reboot(s *state, n uint8, forget bool) {
	m.restart(s, n, forget)
	s.node[n].incarnation++
	for k := range s.started.all {
		for rng := range m.ranges {
			r := &s.node[k].replica[rng]
			if r.answered = 0; m.has(surveyAfresh) {
				r.surveyed &^= only(n)
			}
		}
	}
}

// copyOfDisk is what a copy of a node's folder holds.
func (n *node) copyOfDisk() [2]replica {
	disk := n.replica
	for rng := range disk {
		disk[rng].tally, disk[rng].surveyed = tally{}, 0
	}
	return disk
}

func (m *model) restore(s *state, n uint8, disk [2]replica) bool {
	s.loseUnsynced(n)
	s.node[n].replica = disk
	m.reboot(s, n, false)
	return m.suspectToo(s, m.store[n])
}

// startClone runs a copy of a store's folder beside the original. It may be idle for
// any time first, and the original may be too, so this covers a copy of any age.
func (m *model) startClone(s *state) bool {
	s.started |= only(m.clone)
	s.node[m.clone] = node{replica: s.node[m.store[m.clone]].copyOfDisk(), incarnation: cloneIncarnation}
	m.restart(s, m.clone, false)
	return m.suspectToo(s, m.store[m.clone])
}

func (m *model) declareGone(s *state, store uint8) bool {
	if s.stalled.has(store) {
		return false // it would never sync
	}
	if s.gone |= only(store); !m.lingers {
		s.node[store].replica = [2]replica{}
	}
	m.noteHealed(s)
	return m.promised(s)
}

// The rest of this file is the promise: which faults the rule claims to survive.

// suspectToo reports whether a store's return is promised to be safe. Only one may be suspect at a time, or two of five voters.
func (m *model) suspectToo(s *state, store uint8) bool {
	s.suspect |= only(store)
	return m.unpromised || s.suspect.size() <= max(1, (len(m.voters)-1)/2) && m.promised(s)
}

// promised reports whether the suspect and gone stores are short of a majority, in each
// half of the newest configuration that any other store knows. One suspect of several voters is safe whoever is gone.
func (m *model) promised(s *state) bool {
	if s.suspect == 0 || m.unpromised {
		return true
	}
	bad := s.suspect | s.gone
	loses := func(half set) bool { return majority(half, bad) && (half.size() == 1 || s.suspect.size() > 1) }
	for rng := range m.ranges {
		newest := s.origin[rng]
		for n := range (m.everyone &^ bad).all {
			for of := range m.ranges {
				if d, ok := m.known(s, n, of); ok && covers(of, &d, rng) && d.generation > newest.generation {
					newest = d
				}
			}
		}
		if loses(newest.in) || loses(newest.out) {
			return false
		}
	}
	return true
}

// healing says when a restored store stops being suspect.
type healing uint8

const (
	// everyReplica waits until each replica that lists the store has applied its record, or
	// is collected. A store that was cloned stays suspect. This is the promise.
	everyReplica healing = iota
	// ownReplicas waits only until the store has applied its record in each range that lists it.
	ownReplicas
	// despiteClone is everyReplica, for the clone's record, while the original can still speak.
	despiteClone
)

func (m *model) noteHealed(s *state) {
	for store := range s.suspect.all {
		n := store
		if m.nodesOf(s, only(store)).has(m.clone) {
			if n = m.clone; m.healing == everyReplica {
				continue
			}
		}
		if m.recordedEverywhere(s, n) {
			s.suspect &^= only(store)
		}
	}
}

func (m *model) recordedEverywhere(s *state, n uint8) bool {
	store := m.store[n]
	for rng := range m.ranges {
		exists := rng == left || !m.latest(s, left).wide
		if exists && m.latest(s, rng).members.has(store) && !s.node[n].replica[rng].filled {
			return false
		}
		for k := range (m.running(s)&^m.nodesOf(s, only(store)) | only(n)).all {
			if !s.node[k].replica[rng].filled || k != n && m.healing == ownReplicas {
				continue
			}
			if d := m.applied(s, k, rng); d.members.has(store) && d.incarnation[store] != s.node[n].incarnation {
				return false
			}
		}
	}
	return true
}
