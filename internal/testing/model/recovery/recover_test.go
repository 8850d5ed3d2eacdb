package recovery

// maxRounds is how many rounds the nodes get to serve every key again.
const maxRounds = 8

// recover lets some nodes run with no more faults, by the model's own steps. It assumes
// the worst of truncation: a leader has no entry left that it has applied.
func (m *model) recover(s state, up set) violation {
	for range maxRounds {
		for rng := range m.ranges {
			m.spreadNews(&s, rng, up)
			if n, ok := m.elect(&s, rng, up); ok {
				m.lead(&s, n, rng, up)
				if s.node[n].replica[rng].bare { // it has handed on its log, and gives way
					m.follow(&s, n, rng)
				}
			}
		}
		if s.broken != none || m.serves(&s, up) {
			return s.broken
		}
	}
	return stuck
}

// serves reports whether each key has a leader that has committed in its term and can confirm a read.
func (m *model) serves(s *state, up set) bool {
	for rng := range m.ranges {
		n, ok := m.leaderOf(s, rng, up)
		if !ok || !m.confirmsRead(s, n, rng, up) {
			return false
		}
		if d := m.applied(s, n, rng); d.wide || d.frozen != 0 || d.attempt != 0 {
			return d.wide
		}
	}
	return true
}

func (m *model) leaderOf(s *state, rng uint8, up set) (n uint8, ok bool) {
	for n := range up.all {
		if s.node[n].replica[rng].role == leader {
			return n, true
		}
	}
	return 0, false
}

// spreadNews collects what is obsolete, and has replicas learn what is committed: from
// the newest descriptor, and from the pre-votes of those that think themselves voters.
func (m *model) spreadNews(s *state, rng uint8, up set) {
	var newest uint8
	for k := range up.all {
		if d, ok := m.known(s, k, rng); ok && m.has(learnFromDescriptors) {
			newest = max(newest, d.madeAt)
		}
	}
	for n := range up.all {
		for k := range up.all {
			if m.plan != nil {
				m.collect(s, n, rng, k)
			}
		}
		m.learn(s, n, rng, newest)
	}
	for n := range up.all {
		if !m.mayCampaign(s, n, rng) || !m.has(learnFromVotes) {
			continue
		}
		d, r := m.applied(s, n, rng), &s.node[n].replica[rng]
		for k := range (m.nodesOf(s, d.voters()) & up).all {
			if v := &s.node[k].replica[rng]; v.id == d.id[m.store[k]] {
				m.learn(s, k, rng, r.commit)
				m.learn(s, n, rng, v.commit)
			}
		}
	}
}

// elect returns the leader, or the first node that can become it.
func (m *model) elect(s *state, rng uint8, up set) (uint8, bool) {
	if n, ok := m.leaderOf(s, rng, up); ok {
		return n, true
	}
	for n := range up.all {
		if !m.mayCampaign(s, n, rng) {
			continue
		}
		t := *s // a campaign that fails is only a pre-vote
		m.campaign(&t, n, rng, t.topTerm[rng]+1)
		for k := range (m.nodesOf(s, m.applied(s, n, rng).voters()) & up &^ only(n)).all {
			m.call(&t, new(m.request(&t, voteRequest, n, rng, m.store[k], 0)), k)
		}
		if m.survey(&t, n, rng, up); m.win(&t, n, rng) {
			*s = t
			return n, true
		}
	}
	return 0, false
}

// lead is a leader's round: it records who it hears, commits its log, and takes a split or
// a merge one step on. If it cannot commit, it steps down.
func (m *model) lead(s *state, n, rng uint8, up set) {
	r := &s.node[n].replica[rng]
	logged := m.describe(s, rng, &r.log, r.last)
	for k := range (m.nodesOf(s, logged.members) & up).all {
		e := recordOf(m.store[k], s.node[k].incarnation)
		if logged.incarnation[m.store[k]] != e.incarnation() && r.find(e, r.applied) == 0 && r.last < maxLog-maxRounds {
			m.propose(s, n, rng, e)
		}
	}
	if !m.replicate(s, n, rng, up) {
		if m.has(stepDown) || rng == right {
			m.follow(s, n, rng)
		}
		return
	}
	if m.ranges == 1 || r.role != leader {
		return
	}
	d := m.applied(s, n, rng)
	e, ok := m.nextMergeEntry(s, n, rng, &d)
	if !ok && rng == left {
		// A merge that cannot be committed at once times out.
		if e, ok = nextSplitEntry(s, &d); d.attempt != 0 && !d.aborted {
			e, ok = newEntry(abortMerge, d.attempt), true
		}
	}
	if ok {
		m.propose(s, n, rng, e)
		m.replicate(s, n, rng, up)
	}
}

// replicate reports whether the leader could commit its whole log.
func (m *model) replicate(s *state, n, rng uint8, up set) bool {
	r := &s.node[n].replica[rng]
	for k := range (m.nodesOf(s, m.applied(s, n, rng).members) & up &^ only(n)).all {
		v, send := &s.node[k].replica[rng], func(kind messageKind, upTo uint8) {
			m.call(s, new(m.request(s, kind, n, rng, m.store[k], upTo)), k)
		}
		send(preVote, 0)
		if r.bare || v.bare { // no data arrives in time, and the log is kept meanwhile
			if r.canFeed(v) {
				send(appendRequest, r.last)
			}
			continue
		}
		for range 2 { // a refusal may teach the follower what makes the second try succeed
			if !v.holds(r.position(r.applied)) && m.maySendSnapshot(s, n, rng) {
				send(snapshot, r.applied)
			}
			if v.holds(r.position(r.applied)) {
				send(appendRequest, r.last)
			}
			if v.holds(r.end()) {
				break
			}
		}
	}
	if r.commit < r.last && !m.tryCommit(s, n, rng, r.last) && !(m.survey(s, n, rng, up) && m.tryCommit(s, n, rng, r.last)) {
		return false
	}
	for r.applied < r.commit && s.broken == none {
		m.applyChange(s, n, rng)
	}
	return true
}
