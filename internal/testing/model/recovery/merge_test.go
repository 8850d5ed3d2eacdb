package recovery

// A merge gives the second key back to L. L logs Begin, R logs Freeze, and L logs Commit
// or Abort. After an Abort, R logs Thaw and L logs Close.
//
// L's leader does not wait here for a majority to report the freeze, as the store's
// does. It is R8's check at each store that the merge rests on, and not that count.

// mayBegin compares L with the R on its leader's store, which may be out of date.
func (m *model) mayBegin(l, r *descriptor) bool {
	simple := func(d *descriptor) bool {
		return (d.out == 0 || !m.has(mergeOutsideJoint)) && (d.members == d.voters() || !m.has(mergeWithoutLearners))
	}
	return !l.wide && l.attempt == 0 && l.splitAt == 0 && simple(l) && simple(r) && (l.voters() == r.voters() || !m.has(mergeOnSameStores))
}

func (m *model) advanceMerge(s *state, d *descriptor, e entry) {
	switch attempt := e.arg(); e.kind() {
	case beginMerge:
		d.attempt = attempt
	case abortMerge:
		d.aborted = true
	case closeMerge:
		d.attempt, d.aborted = 0, false
	case commitMerge:
		d.attempt, d.wide, d.generation = 0, true, max(d.generation, attempt)+1
		if !m.has(mergeKeepsRecords) {
			d.incarnation = m.decided(s, right, freezeIndex(s, attempt)).incarnation
		}
	case freeze:
		if attempt == d.generation {
			d.frozen = attempt
		}
	case thaw:
		if attempt == d.generation {
			d.frozen = 0
			d.generation++
		}
	}
}

// freezeIndex is the position of the Freeze, which a Commit carries.
func freezeIndex(s *state, attempt uint8) uint8 {
	return s.committed[right].find(newEntry(freeze, attempt), 0)
}

// nextMergeEntry returns what a leader may propose for a merge that has begun, apart from Abort.
// R may hear of a Begin or an Abort at any time after it is committed.
func (m *model) nextMergeEntry(s *state, n, rng uint8, d *descriptor) (e entry, ok bool) {
	switch {
	case rng == right && s.committed[left].find(newEntry(abortMerge, d.generation), 0) != 0:
		return newEntry(thaw, d.generation), true
	case rng == right:
		return newEntry(freeze, d.generation), d.frozen == 0 && s.committed[left].find(newEntry(beginMerge, d.generation), 0) != 0
	case d.aborted:
		return newEntry(closeMerge, d.attempt), m.latest(s, right).generation > d.attempt
	}
	return newEntry(commitMerge, d.attempt), d.attempt != 0 && m.frozenHere(s, n, d.attempt)
}

func (m *model) frozenHere(s *state, n, attempt uint8) bool {
	if !s.node[n].replica[right].filled {
		return false
	}
	d := m.applied(s, n, right)
	return d.frozen == attempt && d.generation == attempt
}

// admit returns how far a node may take a log: not as far as a Commit whose R is not
// frozen here (R8). The Commit proves that the Freeze is committed.
func (m *model) admit(s *state, n uint8, l *log, from uint8) uint8 {
	for i := from + 1; i <= l.last; i++ {
		if e := l.at(i); e.kind() == commitMerge && !m.frozenHere(s, n, e.arg()) && m.has(admitWhenFrozen) {
			if m.has(commitProvesFreeze) {
				m.learn(s, n, right, freezeIndex(s, e.arg()))
			}
			return i - 1
		}
	}
	return l.last
}

func (m *model) applyCommit(s *state, n uint8, e entry) {
	if !m.frozenHere(s, n, e.arg()) {
		s.broken = missingHalf
	}
	s.node[n].replica[right].destroy()
	m.syncState(&s.node[n].replica[left])
}

// pinned reports whether a Commit that L has yet to apply needs the node's R (R9).
func (m *model) pinned(s *state, n uint8) bool {
	l, attempt := &s.node[n].replica[left], m.applied(s, n, right).frozen
	return attempt != 0 && l.find(newEntry(commitMerge, attempt), l.applied) != 0 && m.has(pinRightHalf)
}
