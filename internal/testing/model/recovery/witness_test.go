package recovery

import "testing"

// A witnessed read (R2) asks the leader for a value and another voter for its term, at
// the same time. The two answers are steps of their own, in either order, and anything may
// happen between them. The model follows one such read, of either key.

// read is the caller's side of it.
type read struct {
	begun bool
	// floor is what each range had committed when the read began, and merged says whether L had absorbed R by then.
	floor  [2]uint8
	merged bool
	claim  claim
	word   word
}

// claim comes with the leader's answer. It lists the voters of which any one makes a majority with the leader.
type claim struct {
	rng, term       uint8
	witnesses       set
	id, incarnation [maxNodes]uint8
}

// word is a witness's answer. Its id is 0 until there is one.
type word struct{ rng, store, id, incarnation, term uint8 }

func (m *model) readMoves(s *state, l *moveList) {
	rd := &s.read
	l.add(!rd.begun, move{op: opBeginRead})
	for n := range m.running(s).all {
		for rng := range m.ranges {
			r := &s.node[n].replica[rng]
			l.add(rd.begun && rd.claim.witnesses == 0 && r.role == leader, move{op: opClaim, n: n, rng: rng})
			l.add((rd.begun || !m.has(wordAfterBegin)) && rd.word.id == 0 && r.id != 0, move{op: opWitness, n: n, rng: rng})
		}
	}
}

// stepRead ends a run in which the read can no longer go wrong.
func (m *model) stepRead(s *state, mv move) bool {
	rd, r := &s.read, &s.node[mv.n].replica[mv.rng]
	switch mv.op {
	case opBeginRead:
		rd.begun, rd.floor = true, [2]uint8{s.committed[left].last, s.committed[right].last}
		rd.merged = m.latest(s, left).wide && s.origin[right].members != 0
		return rd.floor != [2]uint8{}
	case opClaim:
		if rd.claim = m.claim(s, mv.n, mv.rng); rd.claim.witnesses == 0 || !m.answersStale(s, mv.n, mv.rng) {
			return false
		}
	case opWitness:
		rd.word = word{mv.rng, m.store[mv.n], r.id, s.node[mv.n].incarnation, r.term}
		if !m.has(wordHasPromise) {
			rd.word.term = r.lastEntry().term
		}
	}
	if rd.claim.witnesses == 0 || rd.word.id == 0 {
		return true
	}
	s.broken = staleRead
	return m.bearsOut(&rd.word, &rd.claim)
}

// claim has no witnesses if the replica may not answer, or would have to confirm the read itself.
func (m *model) claim(s *state, n, rng uint8) (c claim) {
	r, d, self := &s.node[n].replica[rng], m.applied(s, n, rng), m.store[n]
	if !m.mayRead(r) || d.frozen != 0 && m.has(readUnfrozen) || m.has(readSelf) && !m.isFull(r, &d, self, s.node[n].incarnation) {
		return c
	}
	if !m.has(claimOwnVoters) {
		d = s.origin[rng]
	}
	c.rng, c.term = rng, r.term
	for store := range (d.members &^ only(self)).all {
		both := only(self) | only(store)
		enough := majority(d.in, both) && (d.out == 0 || majority(d.out, both) || !m.has(readHalves))
		if (enough || !m.has(claimVoters)) && m.isFull(r, &d, store, d.incarnation[store]) {
			c.witnesses |= only(store)
			c.id[store], c.incarnation[store] = d.id[store], d.incarnation[store]
		}
	}
	return c
}

// answersStale reports whether a leader's answer for some key would miss an entry that was
// committed before the read began, in its own range or in the other one.
func (m *model) answersStale(s *state, n, rng uint8) bool {
	rd := &s.read
	switch {
	case s.node[n].replica[rng].applied < rd.floor[rng]:
		return true
	case rng == right:
		return rd.merged
	}
	servesSecondKey := m.applied(s, n, left).wide || !m.has(readInBounds)
	holdsRightsWrites := m.applied(s, n, left).wide && m.applied(s, n, left).generation > s.origin[right].generation
	return servesSecondKey && rd.floor[right] > 0 && !holdsRightsWrites
}

// bearsOut is all that the caller checks.
func (m *model) bearsOut(w *word, c *claim) bool {
	return c.witnesses.has(w.store) &&
		(w.rng == c.rng || !m.has(wordOfRange)) &&
		(w.id == c.id[w.store] || !m.has(wordOfReplica)) &&
		(w.incarnation == c.incarnation[w.store] || !m.has(readFull)) &&
		(w.term <= c.term || !m.has(wordNotLater))
}

// deposed is an opening in which C elects B, and A does not hear of it.
const deposed = "B campaigns in term 2; B asks C for its vote; B wins"

var witnessRemovals = []removal{
	{"witnessed: own term", readOwnTerm, scenario{witnessed: true, voters: abc, budget: budget{campaigns: 1, writes: 1}}},
	{"witnessed: applied", readApplied, scenario{witnessed: true, voters: abc, learners: "D", plan: swap}},
	{"witnessed: full", readFull, scenario{witnessed: true, voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1}}},
	{"witnessed: self", readSelf, scenario{witnessed: true, voters: abc, cloned: "B", budget: budget{campaigns: 2}, opening: opening("B is cloned; B' campaigns in term 2")}},
	{"witnessed: halves", readHalves, scenario{witnessed: true, voters: abc, learners: "D", plan: swap[:1], budget: budget{campaigns: 1}}},
	{"witnessed: logged replacement", loggedReplacement, scenario{witnessed: true, voters: abc, cloned: "B", budget: budget{campaigns: 1, records: 1}}},
	{"read in bounds", readInBounds, scenario{witnessed: true, voters: abc, budget: budget{splits: 1, campaigns: 1}}},
	{"read unfrozen", readUnfrozen, scenario{witnessed: true, voters: abc, twoRanges: true, budget: budget{merges: 1, campaigns: 1}}},
	{"claim voters", claimVoters, scenario{witnessed: true, voters: abc, learners: "D", budget: budget{campaigns: 1}}},
	{"claim own voters", claimOwnVoters, scenario{witnessed: true, voters: abc, learners: "D", plan: swap[:2], budget: budget{campaigns: 1},
		opening: opening(agree("joint(ABD)", 1, "BD"), agree("leave", 2, "BD"))}},
	{"word after begin", wordAfterBegin, scenario{witnessed: true, voters: abc, budget: budget{campaigns: 1}}},
	{"word not later", wordNotLater, scenario{witnessed: true, voters: abc, budget: budget{campaigns: 1}}},
	{"word of range", wordOfRange, scenario{witnessed: true, voters: abc, twoRanges: true, budget: budget{campaigns: 1}}},
	{"word of replica", wordOfReplica, scenario{witnessed: true, fine: true, voters: abc, plan: plan(joint("BC"), leave, drop('A'), joint("B"), leave, drop('C'), add('C')), budget: budget{campaigns: 1},
		opening: opening(deposed, "B sends C up to 1; B commits 1",
			"B logs joint(BC); B sends C up to 2; B commits 2; B applies the change; B logs leave; B sends C up to 3; B commits 3; B applies the change",
			"B logs drop(A); B sends C up to 4; B commits 4; B applies the change; B logs joint(B); B sends C up to 5; B commits 5; B applies the change",
			"B logs leave; B sends C up to 6; B commits 6; B applies the change")}},
}

var shortWitnessed = []trial{
	{"a restore", scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1, records: 1}}},
	{"a joint change", scenario{voters: abc, learners: "D", plan: swap[:1], budget: budget{campaigns: 1}}},
	{"a split", scenario{voters: abc, budget: budget{splits: 1, campaigns: 1}}},
	{"a merge", scenario{voters: abc, twoRanges: true, budget: budget{merges: 1, aborts: 1}}},
}

var longWitnessed = []trial{
	{"two elections and a restore", scenario{voters: abc, victims: "AB", budget: budget{restores: 1, campaigns: 2, records: 1}}},
	{"a late message", scenario{voters: abc, budget: budget{campaigns: 2, holds: 1}}},
	{"a power cut", scenario{voters: abc, budget: budget{powerCuts: 1, campaigns: 1, records: 2}}},
	{"a clone of a follower", scenario{voters: abc, cloned: "B", budget: budget{campaigns: 1, records: 2, writes: 1}}},
	{"a clone of the leader", scenario{voters: abc, cloned: "A", budget: budget{campaigns: 1, records: 2}}},
	{"a swap", scenario{voters: abc, learners: "D", plan: swap, budget: budget{campaigns: 1}}},
	{"gone but running", scenario{voters: abc, losable: "AB", lingers: true, budget: budget{gone: 1, reboots: 1, campaigns: 1, records: 1}}},
	{"a swap and a restore", scenario{voters: abc, learners: "D", plan: swap[:2], victims: "BD", budget: budget{restores: 1, campaigns: 1, records: 1}}},
	{"a swap of the leader", scenario{voters: abc, learners: "D", plan: plan(joint("BCD"), leave, drop('A')), budget: budget{campaigns: 2}}},
	{"a voter that joins", scenario{voters: abc, spare: "D", plan: plan(add('D'), joint("ABD"), leave), budget: budget{campaigns: 1, records: 1, writes: 1}}},
	{"one voter to three", scenario{voters: "A", spare: "BC", plan: plan(add('B'), joint("AB"), leave, add('C'), joint(abc), leave), budget: budget{campaigns: 1, records: 2}}},
	{"a split and a restore", scenario{voters: abc, victims: "B", budget: budget{splits: 1, restores: 1, campaigns: 1, records: 1}}},
	{"a split and two elections", scenario{voters: abc, budget: budget{splits: 1, campaigns: 2}}},
	{"a merge and an election", scenario{voters: abc, twoRanges: true, budget: budget{merges: 1, aborts: 1, campaigns: 1, snapshots: 1}}},
	{"a merge and a restore", scenario{voters: abc, twoRanges: true, victims: "B", budget: budget{merges: 1, restores: 1, campaigns: 1}}},
	{"a split, then a merge", scenario{voters: abc, budget: budget{splits: 1, merges: 1, campaigns: 1, writes: 1, snapshots: 1}}},
}

// No search has exhausted these bounds, so they are walked. The guards show that the walks can find a stale read.
func TestWitnessedReadAcrossASplitARestoreAndTwoElections(t *testing.T) {
	for _, removed := range []guard{0, readFull, readInBounds, wordOfRange} {
		m, start := begin(t, scenario{witnessed: true, voters: abc, victims: "B", removed: removed, budget: budget{splits: 1, restores: 1, campaigns: 2}})
		if res := m.wander(start, max(10**walks, 2000)); (res.broken == none) != (removed == 0) {
			t.Errorf("without guard %#x: %s", removed, m.report(res))
		}
	}
}

func TestWitnessedReadIsNeverStale(t *testing.T) {
	trials := shortWitnessed
	if *long {
		trials = append(trials, longWitnessed...)
	}
	for _, tr := range trials {
		t.Run(tr.name, func(t *testing.T) {
			tr.witnessed = true
			mustHold(t, tr.scenario)
		})
	}
}
