package recovery

// state has no pointers and no padding, so its bytes identify it.
type state struct {
	node [maxNodes]node
	// held is a message that the network delivers late.
	held message
	// backup is a copy of the disk of backupOf, taken during the run.
	backup [2]replica
	// synced is what the disk of the node in stalled has, while that node runs ahead of it.
	synced replica

	// The rest is known to the checker alone.
	committed [2]log
	// led has a bit for each term that has had a leader.
	led     [2]uint16
	origin  [2]descriptor
	topTerm [2]uint8
	// started is the nodes that have ever run, and gone the stores that are declared gone.
	started, gone, backupOf, stalled set
	// suspect is the stores that were restored or cloned, until the ranges have healed.
	suspect set
	spent   budget
	read    read
	broken  violation
}

// node is a process and its disk. Each store has one. A store whose folder was
// copied and started has a second, the clone.
type node struct {
	replica     [2]replica
	incarnation uint8
	_           uint8
}

type replica struct {
	log
	// id is 0 if the store has no replica. Those up to tombstone are never created again.
	id, tombstone uint8
	// filled is false while the replica waits for its first state.
	filled     bool
	term, vote uint8
	commit     uint8
	// applied lags behind commit only in a leader, which alone may act on the lag.
	applied uint8
	// durable is as far as a power cut takes commit back, in scenarios where it does.
	durable uint8
	// remembered is 1 more than the index of the descriptor that a tombstone keeps, or 0.
	remembered uint8
	// A bare replica has the descriptor and the log, but no data. Its log has only the entries after base (successor_test.go).
	bare bool
	base uint8
	// surveyed is the nodes whose present incarnations a survey has covered. A restart loses it.
	surveyed set
	tally
}

func (r *replica) holds(p position) bool {
	return r.filled && p.index <= r.last && r.termAt(p.index) == p.term
}

func (r *replica) lastEntry() position {
	if !r.filled {
		return position{}
	}
	return r.end()
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// weight says what a word was worth when it was heard.
type weight uint8

const (
	anyWord weight = iota
	fullWord
	// surveyedWord is from an incarnation that was heard before a survey that passed.
	surveyedWord
	weights
)

// tally is what a candidate or a leader has heard in its term. A restart loses it.
type tally struct {
	role role
	// heard is the highest index that each store has acknowledged. A vote counts as 1.
	heard [weights][maxNodes]uint8
	// answered is for the alternative in which a voter's answer stands in for its acknowledgement.
	answered set
	// matched is the last index acknowledged by the last incarnation heard, for heartbeats.
	matched, matchedBy [maxNodes]uint8
	_                  uint8
}

// budget counts the steps that a scenario bounds.
type budget struct {
	campaigns, writes, records, splits, merges, aborts uint8
	restarts, reboots, powerCuts, restores, gone       uint8
	holds, snapshots, stalls                           uint8
}

type violation uint8

const (
	none violation = iota
	twoLeaders
	lostEntry
	pastTheLog
	twoOwners
	missingHalf
	staleRead
	stuck
)

func (v violation) String() string {
	return [...]string{
		none: "nothing", twoLeaders: "two leaders in a term", lostEntry: "a committed entry changed",
		pastTheLog: "a commit index past the log", twoOwners: "a key with two owners",
		missingHalf: "a merge applied without its right half", staleRead: "a stale read", stuck: "a key that is never served again",
	}[v]
}

type model struct {
	scenario
	// everyone is the stores. The clone, if there is one, is the node after them.
	everyone set
	clone    uint8
	// store says whose folder each node runs on.
	store  [maxNodes]uint8
	ranges uint8
	// first is the state before the opening.
	first state
	// recovers remembers the states that were found to be live.
	recovers *memo
}

func newModel(sc scenario) *model {
	m := &model{scenario: sc, everyone: stores(sc.voters + sc.learners + sc.spare), ranges: 1, recovers: new(memo)}
	m.clone = uint8(m.everyone.size())
	for i := range m.everyone.all {
		m.store[i] = i
	}
	for i := range stores(sc.cloned).all {
		m.store[m.clone] = i
	}
	d := descriptor{in: stores(sc.voters), members: stores(sc.voters + sc.learners), nextID: 1, generation: 1}
	for i := range d.members.all {
		d.id[i], d.incarnation[i] = d.nextID, 1
		d.nextID++
	}
	s := &m.first
	s.started = m.everyone
	for i := range m.everyone.all {
		s.node[i].incarnation = 1
	}
	m.found(left, d)
	if s.origin[left].wide = !sc.twoRanges; sc.twoRanges {
		m.found(right, d)
	}
	if sc.twoRanges || sc.splits > 0 {
		m.ranges = 2
	}
	return m
}

func (m *model) found(rng uint8, d descriptor) {
	s := &m.first
	s.origin[rng], s.led[rng], s.topTerm[rng] = d, 1<<1, 1
	for i := range (d.members &^ stores(m.empty)).all {
		s.node[i].replica[rng] = replica{id: d.id[i], filled: true, term: 1, vote: 1}
	}
	s.node[0].replica[rng].role = leader
}

// nodesOf returns the nodes that run on the folders of some stores.
func (m *model) nodesOf(s *state, who set) set {
	if s.started.has(m.clone) && who.has(m.store[m.clone]) {
		who |= only(m.clone)
	}
	return who
}

// running returns the nodes that may take a step.
func (m *model) running(s *state) set {
	if m.lingers {
		return s.started
	}
	return m.nodesOf(s, m.everyone&^s.gone)
}
