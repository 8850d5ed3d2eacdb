package recovery

// A split gives the second key to R. It stays open in L until R has committed an entry (R12).

func (m *model) maySplit(s *state, d *descriptor) bool {
	return d.wide && s.origin[right].members == 0 && (d.out == 0 || !m.has(splitOutsideJoint))
}

func (d *descriptor) advanceSplit(e entry, index uint8) {
	switch e.kind() {
	case split:
		d.wide, d.splitAt = false, index
		d.generation++
	case settleSplit:
		d.settled = true
	case closeSplit:
		d.splitAt, d.settled = 0, false
	}
}

// nextSplitEntry returns what L's leader may propose for an open split.
func nextSplitEntry(s *state, d *descriptor) (e entry, ok bool) {
	if s.committed[right].last > 0 {
		return newEntry(closeSplit, 0), d.splitAt != 0
	}
	return newEntry(settleSplit, 0), d.splitAt != 0 && !d.settled
}

// applySplit gives a node's right half its first state (R11).
func (m *model) applySplit(s *state, n uint8) {
	d := m.applied(s, n, left)
	d.splitAt, d.madeAt, d.changes = 0, 0, 0
	if !m.has(splitCopiesRecords) {
		clear(d.incarnation[:])
	}
	s.origin[right], s.topTerm[right] = d, max(s.topTerm[right], 1)
	m.syncState(&s.node[n].replica[left])

	r, id := &s.node[n].replica[right], d.id[m.store[n]]
	if r.filled || id < r.id || id == 0 || id <= r.tombstone && m.has(splitHeedsTombstone) {
		return
	}
	if id != r.id || !m.has(splitKeepsVote) {
		r.term, r.vote = 0, 0
	}
	r.id, r.filled, r.term = id, true, max(r.term, 1)
}

// maySendSnapshot holds back R's snapshots until a majority knows that the split is committed.
func (m *model) maySendSnapshot(s *state, n, rng uint8) bool {
	if rng == left || s.node[n].replica[right].applied > 0 || !s.node[n].replica[left].filled || !m.has(settleBeforeSnapshot) {
		return true
	}
	d := m.applied(s, n, left)
	return d.splitAt == 0 || d.settled
}
