package recovery

import "slices"

// This file is the rule for counting. A word is a vote, an acknowledgement or the
// confirmation of a read. Its counter is the candidate or leader that receives it.

// isFull reports whether a counter takes a node's word in full: it has applied the
// record of that incarnation, and has logged no record of another since.
func (m *model) isFull(r *replica, d *descriptor, store, incarnation uint8) bool {
	recorded, replaced := d.incarnation[store], false
	for _, e := range r.entries[r.applied:r.last] {
		if e.kind() == record && e.store() == store {
			replaced = replaced || e.incarnation() != incarnation
			if !m.has(recordApplied) {
				recorded, replaced = e.incarnation(), false
			}
		}
	}
	return recorded == incarnation && !(replaced && m.has(loggedReplacement))
}

// hear adds a word to a tally. It keeps the weight that it has now.
func (m *model) hear(s *state, n, rng, from, incarnation, index uint8) {
	r, d, store := &s.node[n].replica[rng], m.applied(s, n, rng), m.store[from]
	weighed := m.has(weighVotes) && r.role == candidate || m.has(weighAcks) && r.role == leader
	if from == n {
		weighed = weighed && m.has(weighSelf)
	}
	for w, counts := range [weights]bool{
		anyWord:      true,
		fullWord:     !weighed || m.isFull(r, &d, store, incarnation),
		surveyedWord: r.surveyed.has(from),
	} {
		if counts {
			r.heard[w][store] = max(r.heard[w][store], index)
		}
	}
}

func majority(half, yes set) bool { return 2*(half&yes).size() > half.size() }

// wide reports whether yes shares two stores with every majority of a half.
func wide(half, yes set) bool { return (half & yes).size() >= half.size()-(half.size()/2+1)+2 }

// quorum reports whether the words at or above an index elect the counter, or commit that entry.
func (m *model) quorum(s *state, n, rng, index uint8) bool {
	r, d := &s.node[n].replica[rng], m.applied(s, n, rng)
	var yes [weights]set
	for w := range weights {
		for store := range d.voters().all {
			if r.heard[w][store] >= index {
				yes[w] |= only(store)
			}
		}
	}
	if !m.has(surveyFirst) {
		yes[surveyedWord] = yes[anyWord]
	}
	heard := yes[anyWord] | r.answers(&d)
	carries := func(half set, weighed guard) bool {
		switch {
		case m.isLastOfTwo(s, half):
			return half&^s.gone&^(yes[fullWord]&yes[surveyedWord]) == 0 || half&^heard == 0
		case !majority(half, yes[anyWord]):
			return false
		case majority(half, yes[fullWord]), !m.has(weighed):
			return true
		case wide(half, heard) && (half&^heard == 0 || !m.has(wideIsAll)):
			return m.has(wideQuorums)
		}
		return m.needsSurvey(s, half) && half&^s.gone&^yes[surveyedWord] == 0 && m.has(excuseGone)
	}
	if d.out == 0 {
		return carries(d.in, 0)
	}
	return carries(d.in, weighIncoming) && carries(d.out, weighOutgoing)
}

// needsSurvey reports whether a survey would make a quorum of all the voters that a half has left.
func (m *model) needsSurvey(s *state, half set) bool {
	return half.size() == 1 || m.isLastOfTwo(s, half) || half&s.gone != 0 && (wide(half, ^s.gone) || !m.has(restAreWide))
}

// isLastOfTwo is an alternative that the store does not use. Whoever has not heard that the voter is gone goes on counting it.
func (m *model) isLastOfTwo(s *state, half set) bool {
	return m.lastOfTwo && half.size() == 2 && (half&s.gone).size() == 1
}

// survey asks every store that is not gone for a newer descriptor that covers the
// range's start key. If there is none, the incarnations that are running now need not
// wait for a voter that is gone, until the members change. Knowledge only grows, so a
// survey that takes time passes no more often than one that is done as it begins.
func (m *model) survey(s *state, n, rng uint8, up set) bool {
	r, mine := &s.node[n].replica[rng], m.applied(s, n, rng)
	var agree set
	for k := range up.all {
		if k == n || !m.knowsNewer(s, k, rng, mine.generation) {
			agree |= only(m.store[k])
		}
	}
	if m.everyone&^s.gone&^agree != 0 {
		return false
	}
	r.surveyed, r.heard[surveyedWord] = s.started, r.heard[anyWord]
	return true
}

func (m *model) knowsNewer(s *state, n, rng, generation uint8) bool {
	for of := range m.ranges {
		d, ok := m.known(s, n, of)
		if s.node[n].replica[of].filled && !m.has(surveySeesCommitted) {
			d = m.applied(s, n, of)
		}
		if ok && covers(of, &d, rng) && d.generation > generation && (of == rng || m.has(surveyByKey)) {
			return true
		}
	}
	return false
}

func (m *model) mayRead(r *replica) bool {
	return r.role == leader && !r.bare && (r.termAt(r.applied) == r.term || !m.has(readOwnTerm)) && (r.applied == r.commit || !m.has(readApplied))
}

// confirmsRead reports whether a leader could answer a current read at this moment,
// on the word of some nodes. Terms only rise within an incarnation, so a read that is
// confirmed later could have been confirmed when it began.
func (m *model) confirmsRead(s *state, n, rng uint8, up set) bool {
	r := &s.node[n].replica[rng]
	if !m.mayRead(r) {
		return false
	}
	d, yes := m.applied(s, n, rng), set(0)
	for k := range up.all {
		v, store := &s.node[k].replica[rng], m.store[k]
		weighed := m.has(readFull) && (k != n || m.has(readSelf))
		if v.id == d.id[store] && v.term <= r.term && (!weighed || m.isFull(r, &d, store, s.node[k].incarnation)) {
			yes |= only(store)
		}
	}
	return majority(d.in, yes) && (d.out == 0 || majority(d.out, yes) || !m.has(readHalves))
}

// answer is an alternative that the store does not use. A voter that says that it has
// seen no later term makes up a wide quorum, without holding the entry.
func (m *model) answer(s *state, n, rng, k uint8) bool {
	r, v, d := &s.node[n].replica[rng], &s.node[k].replica[rng], m.applied(s, n, rng)
	r.answered |= only(m.store[k])
	return v.id == d.id[m.store[k]] && v.term <= r.term && m.isFull(r, &d, m.store[k], s.node[k].incarnation)
}

// answers count only while no change of members is logged or under way.
func (r *replica) answers(d *descriptor) set {
	if r.answered == 0 || d.out != 0 || slices.ContainsFunc(r.entries[r.applied:r.last], entry.changesMembers) {
		return 0
	}
	return r.answered
}
