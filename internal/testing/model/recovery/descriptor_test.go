package recovery

// There are two keys. L always holds the first. The second is R's, or L's if L is wide.
const left, right uint8 = 0, 1

// descriptor is a range's replicated state, as of some entry.
type descriptor struct {
	id, incarnation [maxNodes]uint8
	// out is the outgoing voters of a joint configuration, and otherwise empty.
	in, out, members set
	nextID           uint8
	// madeAt is the index of the entry that made the generation.
	generation, madeAt uint8
	// changes counts those of members, and so is the place in the scenario's plan.
	changes uint8
	wide    bool

	// splitAt is the index of the open split, or 0.
	splitAt uint8
	settled bool
	// attempt is L's open merge, or 0. frozen is the attempt for which R is frozen, or 0.
	attempt, frozen uint8
	aborted         bool
}

func (d descriptor) voters() set { return d.in | d.out }

func (d *descriptor) remove(who set) {
	for store := range who.all {
		d.id[store], d.incarnation[store] = 0, 0
	}
	d.members &^= who
}

// describe returns a range's descriptor once a log is applied up to an index.
func (m *model) describe(s *state, rng uint8, l *log, upTo uint8) descriptor {
	d := s.origin[rng]
	for i, e := range l.entries[:upTo] {
		index, before := uint8(i+1), d.generation
		switch k := e.kind(); {
		case k == write:
		case k == record:
			if d.members.has(e.store()) && (d.frozen == 0 || m.has(recordWhileFrozen)) {
				d.incarnation[e.store()] = e.incarnation()
				if !m.has(recordKeepsGeneration) {
					d.generation++
				}
			}
		case e.changesMembers():
			m.changeMembers(&d, e)
		case k <= closeSplit:
			d.advanceSplit(e, index)
		default:
			m.advanceMerge(s, &d, e)
		}
		if d.generation != before {
			d.madeAt = index
		}
	}
	return d
}

func (m *model) changeMembers(d *descriptor, e entry) {
	d.generation++
	d.changes++
	switch e.kind() {
	case addLearner:
		d.id[e.store()] = d.nextID
		d.members |= only(e.store())
		d.nextID++
	case dropLearner:
		d.remove(only(e.store()))
	case enterJoint:
		if d.in, d.out = set(e.arg()), d.in; !m.has(jointChanges) {
			d.out = 0
		}
	case leaveJoint:
		if !m.has(demoteFirst) {
			d.remove(d.out &^ d.in)
		}
		d.out = 0
	}
}

// applied is the descriptor that a replica acts on.
func (m *model) applied(s *state, n, rng uint8) descriptor {
	r := &s.node[n].replica[rng]
	return m.describe(s, rng, &r.log, r.applied)
}

// decided is the descriptor as of a committed index.
func (m *model) decided(s *state, rng, index uint8) descriptor {
	return m.describe(s, rng, &s.committed[rng], index)
}

// latest is the descriptor after all that is committed, whoever knows it.
func (m *model) latest(s *state, rng uint8) descriptor {
	return m.decided(s, rng, s.committed[rng].last)
}

// known returns the newest descriptor of a range that a node knows to be committed, by a
// replica or a tombstone.
func (m *model) known(s *state, n, rng uint8) (d descriptor, ok bool) {
	r := &s.node[n].replica[rng]
	next := r.remembered
	if r.filled {
		next = max(next, r.commit+1)
	}
	if next == 0 {
		return d, false
	}
	return m.decided(s, rng, next-1), true
}

// covers reports whether a descriptor of one range covers the start key of another, or its own.
func covers(of uint8, d *descriptor, rng uint8) bool { return of == rng || d.wide }
