package recovery

// This is Raft as etcd's library runs it. A configuration takes effect when it is
// applied, a learner votes when it is asked, and a leader that is no voter steps down.
//
// A request and its reply are one step, unless the network holds one of them. Counting
// is a step of its own, so any reply can take effect late, or never.

type messageKind uint8

const (
	voteRequest messageKind = iota + 1
	voteReply
	appendRequest
	appendReply
	heartbeat
	snapshot
	// preVote creates a replica and leaves its term alone.
	preVote
)

type message struct {
	// log is a prefix of the leader's. In a snapshot it stands for the state after it.
	log
	kind messageKind
	rng  uint8
	// from is a node. to is a store, so that a clone may receive what was meant for the original.
	from, to                       uint8
	fromID, toID                   uint8
	fromIncarnation, toIncarnation uint8
	term, commit                   uint8
	// at is a candidate's last entry, or what is acknowledged.
	at position
}

func (m *model) request(s *state, k messageKind, n, rng, to, upTo uint8) message {
	r := &s.node[n].replica[rng]
	msg := message{
		kind: k, rng: rng, from: n, to: to, term: r.term,
		fromID: r.id, toID: m.applied(s, n, rng).id[to], fromIncarnation: s.node[n].incarnation,
	}
	switch k {
	case voteRequest:
		msg.at = r.end()
	case appendRequest, snapshot:
		msg.log, msg.commit = r.log, min(r.commit, upTo)
		msg.cut(upTo)
	case heartbeat:
		msg.commit, msg.toIncarnation = min(r.commit, r.matched[to]), r.matchedBy[to]
		if !m.has(heartbeatOwnAcks) {
			msg.commit = min(r.commit, r.heard[anyWord][to])
		}
	}
	return msg
}

// call delivers a message to node k, and any reply to the sender.
func (m *model) call(s *state, msg *message, k uint8) {
	if reply := m.receive(s, msg, k); reply.kind != 0 {
		m.receive(s, &reply, msg.from)
	}
}

func (m *model) receive(s *state, msg *message, n uint8) (reply message) {
	r, incarnation := &s.node[n].replica[msg.rng], s.node[n].incarnation
	if msg.kind == voteReply || msg.kind == appendReply {
		m.takeReply(s, msg, n)
		return
	}
	if msg.toID > r.id && (msg.toID > r.tombstone || !m.has(tombstones)) {
		r.destroy()
		r.id = msg.toID
	}
	if msg.kind == preVote || msg.toID != r.id || msg.term < r.term {
		return
	}
	if msg.term > r.term {
		r.term, r.vote = msg.term, 0
		m.follow(s, n, msg.rng)
	}
	reply = message{
		rng: msg.rng, from: n, to: m.store[msg.from], term: r.term,
		fromID: r.id, toID: msg.fromID, fromIncarnation: incarnation, toIncarnation: msg.fromIncarnation,
	}
	if msg.kind == voteRequest {
		if (r.vote == 0 || r.vote == msg.fromID && !m.has(voteOnce)) && !msg.at.before(r.lastEntry()) {
			r.vote, reply.kind, reply.at.index = msg.fromID, voteReply, 1
		}
		if m.waitsForSync(s, n, voteAfterSync) {
			return message{}
		}
		return reply
	}
	switch m.follow(s, n, msg.rng); {
	case msg.kind == appendRequest && r.filled:
		reply.kind, reply.at.index = appendReply, m.takeEntries(s, msg, n)
	case msg.kind == snapshot && m.install(s, msg, n):
		reply.kind, reply.at.index = appendReply, msg.last
	case msg.kind == heartbeat && (msg.toIncarnation == incarnation || !m.has(heartbeatNamed)):
		m.commitTo(s, n, msg.rng, msg.commit)
	}
	if m.waitsForSync(s, n, ackAfterSync) {
		return message{}
	}
	return reply
}

// takeEntries returns the index to acknowledge. Like raftgroup, it answers a message
// from below its commit index with that index, although the sender may never have had it.
func (m *model) takeEntries(s *state, msg *message, n uint8) uint8 {
	r := &s.node[n].replica[msg.rng]
	same := min(r.last, msg.last)
	for r.termAt(same) != msg.termAt(same) {
		same--
	}
	if same < r.commit {
		return r.commit
	}
	upTo := m.admit(s, n, &msg.log, same)
	if same < upTo {
		r.cut(same)
		for _, e := range msg.entries[same:upTo] {
			r.add(e)
		}
	}
	if m.commitTo(s, n, msg.rng, min(msg.commit, upTo)); same < upTo {
		m.syncLog(r)
	}
	return upTo
}

func (m *model) takeReply(s *state, msg *message, n uint8) {
	r, store := &s.node[n].replica[msg.rng], m.store[msg.from]
	switch {
	case r.id != msg.toID || r.term != msg.term || m.applied(s, n, msg.rng).id[store] != msg.fromID:
	case msg.kind == voteReply && r.role == candidate:
		if msg.toIncarnation == s.node[n].incarnation || !m.has(grantNamed) {
			m.hear(s, n, msg.rng, msg.from, msg.fromIncarnation, 1)
		}
	case msg.kind == appendReply && r.role == leader:
		if m.hear(s, n, msg.rng, msg.from, msg.fromIncarnation, msg.at.index); m.fine {
			r.matched[store], r.matchedBy[store] = msg.at.index, msg.fromIncarnation
		}
	}
}

func (m *model) follow(s *state, n, rng uint8) {
	s.node[n].replica[rng].tally = tally{}
	m.applyCommitted(s, n, rng)
}

func (m *model) mayCampaign(s *state, n, rng uint8) bool {
	r := &s.node[n].replica[rng]
	if !r.filled || r.applied < r.commit && m.has(applyBeforeCampaign) || r.bare && !m.keeps(successorLeads) {
		return false
	}
	d := m.applied(s, n, rng)
	return d.voters().has(m.store[n]) && d.id[m.store[n]] == r.id
}

func (m *model) campaign(s *state, n, rng, term uint8) {
	r := &s.node[n].replica[rng]
	r.tally, r.term, r.vote = tally{role: candidate}, term, r.id
	s.topTerm[rng] = max(s.topTerm[rng], term)
}

func (m *model) win(s *state, n, rng uint8) bool {
	r := &s.node[n].replica[rng]
	if m.hear(s, n, rng, n, s.node[n].incarnation, 1); !m.quorum(s, n, rng, 1) || m.waitsForSync(s, n, ownVoteAfterSync) {
		return false
	}
	if s.led[rng]&(1<<r.term) != 0 {
		s.broken = twoLeaders
	}
	s.led[rng] |= 1 << r.term
	r.tally = tally{role: leader}
	m.propose(s, n, rng, newEntry(write, 0))
	return true
}

func (m *model) propose(s *state, n, rng uint8, e entry) {
	r := &s.node[n].replica[rng]
	if e.kind() == record && e.store() == m.store[n] {
		m.hear(s, n, rng, n, s.node[n].incarnation, r.last) // what it has told itself stays counted
	}
	r.add(e.inTerm(r.term))
	m.syncLog(r)
}

// syncLog notes that an append has written the commit index too.
func (m *model) syncLog(r *replica) {
	if m.has(commitWithAppend) {
		m.syncState(r)
	}
}

func (m *model) syncState(r *replica) {
	if m.fine {
		r.durable = r.commit
	}
}

// mayChange reports whether a leader is sure that no change of any sort is pending.
func (r *replica) mayChange() bool {
	for _, e := range r.entries[r.applied:r.last] {
		if e.kind() > record || e.term() != r.term {
			return false
		}
	}
	return true
}

func (m *model) tryCommit(s *state, n, rng, index uint8) bool {
	r := &s.node[n].replica[rng]
	if !s.hasSynced(n, index) && m.early != ownAckAfterSync {
		return false
	}
	if m.hear(s, n, rng, n, s.node[n].incarnation, index); r.termAt(index) != r.term || !m.quorum(s, n, rng, index) {
		return false
	}
	m.commitTo(s, n, rng, index)
	return true
}

// commitTo raises a commit index, and checks it against all that was ever committed.
func (m *model) commitTo(s *state, n, rng, index uint8) {
	r, all := &s.node[n].replica[rng], &s.committed[rng]
	if index > r.last {
		s.broken = pastTheLog
		return
	}
	for ; r.commit < index; r.commit++ {
		if e := r.entries[r.commit]; r.commit == all.last {
			all.add(e)
		} else if all.entries[r.commit] != e {
			s.broken = lostEntry
			return
		}
	}
	m.applyCommitted(s, n, rng)
}

// applyCommitted applies at once all but a leader's change of members, which is a step of its own.
func (m *model) applyCommitted(s *state, n, rng uint8) {
	r := &s.node[n].replica[rng]
	lags := r.role == leader || !m.has(applyBeforeCampaign|surveySeesCommitted)
	for r.applied < r.commit && s.hasSynced(n, r.applied+1) && !(lags && r.entries[r.applied].changesMembers()) {
		r.applied++
		e := r.at(r.applied)
		if e.changesMembers() {
			r.surveyed = 0
		}
		switch e.kind() {
		case split:
			m.applySplit(s, n)
		case commitMerge:
			m.applyCommit(s, n, e)
		case freeze:
			m.syncState(r)
		}
	}
}

func (m *model) applyChange(s *state, n, rng uint8) {
	r := &s.node[n].replica[rng]
	r.applied++
	r.surveyed, r.heard[surveyedWord] = 0, [maxNodes]uint8{}
	d := m.applied(s, n, rng)
	for store := range (m.everyone &^ d.members).all {
		for w := range weights {
			r.heard[w][store] = 0
		}
		r.matched[store], r.matchedBy[store] = 0, 0
	}
	if !d.voters().has(m.store[n]) {
		r.tally = tally{}
	}
	m.applyCommitted(s, n, rng)
}

// learn tells a replica that does not lead that an index is committed, if its log holds
// that entry. The news comes with votes, descriptors and snapshots, and raises no term.
func (m *model) learn(s *state, n, rng, index uint8) bool {
	r := &s.node[n].replica[rng]
	if r.role == leader || index <= r.commit || !r.holds(s.committed[rng].position(index)) {
		return false
	}
	r.tally = tally{}
	m.commitTo(s, n, rng, index)
	return true
}
