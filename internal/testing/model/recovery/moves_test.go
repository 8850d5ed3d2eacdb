package recovery

import (
	"fmt"
	"strings"
)

type op uint8

const (
	opCampaign op = iota
	opAskVote
	opPreVote
	opWin
	opPropose
	opAppend
	opSnapshot
	opHeartbeat
	opCommit
	opApply
	opLearn
	opCollect
	opSurvey
	opAnswer
	opMakeBare
	opTruncate
	opBeginRead
	opClaim
	opWitness
	opDeliver
	opRestart
	opReboot
	opPowerCut
	opBackUp
	opRestore
	opClone
	opGone
	opStall
	opSync
	ops
)

type variant uint8

const (
	plain variant = iota
	holdRequest
	holdReply
	duplicate
	forget
	fromStart
	fromBlank
)

// move is a step of node n's replica of a range, perhaps with node k and a term or an index.
type move struct {
	op            op
	n, rng, k, at uint8
	variant       variant
	entry         entry
}

type moveList []move

func (l *moveList) add(when bool, mv move) {
	if when {
		*l = append(*l, mv)
	}
}

// moves lists the steps that may be possible. Some come to nothing.
func (m *model) moves(s *state, l *moveList) {
	*l = (*l)[:0]
	for n := range m.running(s).all {
		for rng := range m.ranges {
			m.replicaMoves(s, n, rng, l)
		}
	}
	if s.held.kind != 0 {
		for k := range (m.nodesOf(s, only(s.held.to)) & m.running(s)).all {
			l.add(true, move{op: opDeliver, k: k})
			l.add(m.fine, move{op: opDeliver, k: k, variant: duplicate})
		}
	}
	if m.witnessed {
		m.readMoves(s, l)
	}
	m.faultMoves(s, l)
}

func (m *model) replicaMoves(s *state, n, rng uint8, l *moveList) {
	r := &s.node[n].replica[rng]
	if r.id == 0 {
		return
	}
	d, running := m.applied(s, n, rng), m.running(s)
	others := func(who set) set { return m.nodesOf(s, who&^only(m.store[n])) & running }
	send := func(when bool, o op, k, at uint8) {
		mv, hold := move{op: o, n: n, rng: rng, k: k, at: at}, s.spent.holds < m.holds && s.held.kind == 0
		l.add(when, mv)
		mv.variant = holdRequest
		l.add(when && hold, mv)
		mv.variant = holdReply
		l.add(when && hold && o != opHeartbeat, mv)
	}
	mayCampaign := s.spent.campaigns < m.campaigns && r.role != leader && r.last < searchable && m.mayCampaign(s, n, rng)
	if mayCampaign {
		for term := r.term + 1; term <= s.topTerm[rng]+1; term++ {
			l.add(true, move{op: opCampaign, n: n, rng: rng, at: term})
		}
	}
	switch r.role {
	case candidate:
		for k := range others(d.voters()).all {
			v := &s.node[k].replica[rng]
			send(m.fine || v.id != d.id[m.store[k]] || !r.end().before(v.lastEntry()), opAskVote, k, 0)
		}
		l.add(true, move{op: opWin, n: n, rng: rng})
	case leader:
		for k := range others(d.members).all {
			v, store := &s.node[k].replica[rng], m.store[k]
			fresh := !v.filled || v.id != d.id[store]
			m.successorMoves(s, n, rng, k, l)
			if !r.canFeed(v) {
				continue
			}
			send(!fresh, opAppend, k, r.last)
			for upTo := v.commit + 1; m.fine && !fresh && upTo < r.last; upTo++ {
				send(true, opAppend, k, upTo)
			}
			behind := s.spent.snapshots < m.snapshots && !v.holds(r.position(r.applied))
			send((fresh || behind || v.bare) && !r.bare && m.maySendSnapshot(s, n, rng), opSnapshot, k, r.applied)
			send(m.fine && r.commit > v.commit, opHeartbeat, k, 0)
			l.add(v.id < d.id[store] && m.fine, move{op: opPreVote, n: n, rng: rng, k: k})
			l.add(m.answering && d.voters().has(store), move{op: opAnswer, n: n, rng: rng, k: k})
		}
		for index := r.commit + 1; index <= r.last; index++ {
			l.add(true, move{op: opCommit, n: n, rng: rng, at: index})
		}
		if r.last < searchable {
			m.proposals(s, n, rng, &d, func(when bool, e entry) { l.add(when, move{op: opPropose, n: n, rng: rng, entry: e}) })
		}
	}
	l.add(r.applied < r.commit && s.hasSynced(n, r.applied+1), move{op: opApply, n: n, rng: rng})
	narrow := m.needsSurvey(s, d.in) || m.needsSurvey(s, d.out)
	l.add((r.role != follower || mayCampaign) && r.surveyed != s.started && (narrow || !m.has(surveyAfresh)), move{op: opSurvey, n: n, rng: rng})
	for k := range running.all {
		v := &s.node[k].replica[rng]
		l.add(v.commit > r.commit, move{op: opLearn, n: n, rng: rng, k: k, at: v.commit})
		if newest, ok := m.known(s, k, rng); ok && r.commit < newest.madeAt && newest.madeAt != v.commit {
			l.add(true, move{op: opLearn, n: n, rng: rng, k: k, at: newest.madeAt})
		}
		l.add(m.plan != nil, move{op: opCollect, n: n, rng: rng, k: k})
	}
}

// proposals offers each entry that a leader may log.
func (m *model) proposals(s *state, n, rng uint8, d *descriptor, offer func(bool, entry)) {
	r, used := &s.node[n].replica[rng], &s.spent
	offer(used.writes < m.writes, newEntry(write, 0))
	if used.records < m.records {
		logged := m.describe(s, rng, &r.log, r.last)
		for k := range (m.nodesOf(s, d.members) & m.running(s)).all {
			store, now := m.store[k], s.node[k].incarnation
			offer(logged.incarnation[store] != now, recordOf(store, now))
			// A late message from the incarnation before is enough to have that recorded.
			offer(m.fine && k != n && now%cloneIncarnation > 1 && logged.incarnation[store] != now-1, recordOf(store, now-1))
		}
	}
	if !r.mayChange() {
		return
	}
	if int(d.changes) < len(m.plan) && m.planRight == (rng == right) {
		offer(m.mayChangeMembers(d, m.plan[d.changes]), m.plan[d.changes])
	}
	if m.ranges == 1 {
		return
	}
	if e, ok := m.nextMergeEntry(s, n, rng, d); ok {
		offer(true, e)
	}
	if rng == left {
		e, ok := nextSplitEntry(s, d)
		offer(ok, e)
		offer(used.splits < m.splits && m.maySplit(s, d), newEntry(split, 0))
		offer(used.aborts < m.aborts && d.attempt != 0 && !d.aborted, newEntry(abortMerge, d.attempt))
		if used.merges < m.merges && s.node[n].replica[right].filled {
			neighbor := m.applied(s, n, right)
			// An attempt is named here by its generation alone, so none may expect the same as another.
			begin := newEntry(beginMerge, neighbor.generation)
			offer(m.mayBegin(d, &neighbor) && r.find(begin, 0) == 0, begin)
		}
	}
}

func (m *model) mayChangeMembers(d *descriptor, e entry) bool {
	if d.splitAt != 0 && m.has(membersFixedInSplit) || d.attempt != 0 && m.has(membersFixedInMerge) || d.frozen != 0 && m.has(membersFixedWhileFrozen) {
		return false
	}
	for store := range (set(e.arg()) &^ d.in).all {
		if e.kind() == enterJoint && d.incarnation[store] == 0 && m.has(promoteRecorded) {
			return false
		}
	}
	return true
}

func (m *model) faultMoves(s *state, l *moveList) {
	used := &s.spent
	crash := func(when bool, o op, n uint8) {
		l.add(when, move{op: o, n: n})
		l.add(when && m.fine, move{op: o, n: n, variant: forget})
	}
	for n := range (m.running(s) & m.everyone).all {
		crash(used.restarts < m.restarts, opRestart, n)
		crash(used.reboots < m.reboots, opReboot, n)
		l.add(used.stalls < m.stalls && s.stalled == 0 && m.ranges == 1, move{op: opStall, n: n})
		l.add(s.stalled.has(n), move{op: opSync, n: n})
		if used.restores < m.restores && stores(m.victims).has(n) && !s.gone.has(n) {
			l.add(s.backupOf == 0, move{op: opBackUp, n: n})
			l.add(s.backupOf.has(n), move{op: opRestore, n: n})
			l.add(true, move{op: opRestore, n: n, variant: fromStart})
			l.add(true, move{op: opRestore, n: n, variant: fromBlank})
		}
		l.add(used.gone < m.gone && stores(m.losable).has(n) && !s.gone.has(n), move{op: opGone, n: n})
		l.add(stores(m.cloned).has(n) && !s.started.has(m.clone), move{op: opClone, n: n})
	}
	crash(used.powerCuts < m.powerCuts, opPowerCut, 0)
}

// step makes a move. If it returns false, the move is impossible and the state is spoilt.
func (m *model) step(s *state, mv move) bool {
	if mv.op < opRestart && !m.act(s, mv) || mv.op >= opRestart && !m.fail(s, mv) {
		return false
	}
	if m.noteHealed(s); s.started.has(m.clone) && !m.promised(s) {
		return false
	}
	// Acknowledgements of what is committed can no longer matter, and would only tell states apart.
	for n := range s.started.all {
		for rng := range m.ranges {
			if r := &s.node[n].replica[rng]; r.role == leader && m.has(heartbeatOwnAcks) {
				for w := range weights {
					for store, index := range r.heard[w] {
						if index <= r.commit {
							r.heard[w][store] = 0
						}
					}
				}
			}
		}
	}
	return true
}

func (m *model) act(s *state, mv move) bool {
	n, rng := mv.n, mv.rng
	switch mv.op {
	case opCampaign:
		s.spent.campaigns++
		m.campaign(s, n, rng, mv.at)
	case opAskVote:
		return !m.waitsForSync(s, n, requestAfterSync) && m.send(s, voteRequest, mv)
	case opPreVote:
		return m.send(s, preVote, mv)
	case opAppend:
		return m.send(s, appendRequest, mv)
	case opHeartbeat:
		return m.send(s, heartbeat, mv)
	case opSnapshot:
		if v := &s.node[mv.k].replica[rng]; v.filled && !v.bare {
			s.spent.snapshots++
		}
		return m.send(s, snapshot, mv)
	case opWin:
		return m.win(s, n, rng)
	case opPropose:
		s.spent.count(mv.entry)
		m.propose(s, n, rng, mv.entry)
	case opCommit:
		return m.tryCommit(s, n, rng, mv.at)
	case opApply:
		m.applyChange(s, n, rng)
	case opLearn:
		return m.learn(s, n, rng, mv.at)
	case opCollect:
		return m.collect(s, n, rng, mv.k)
	case opSurvey:
		return m.survey(s, n, rng, m.running(s))
	case opAnswer:
		return m.answer(s, n, rng, mv.k)
	case opMakeBare:
		return m.makeBare(s, mv)
	case opTruncate:
		s.node[mv.k].replica[rng].base = mv.at
	case opBeginRead, opClaim, opWitness:
		return m.stepRead(s, mv)
	case opDeliver:
		msg := s.held
		if mv.variant != duplicate {
			s.held = message{}
		}
		m.call(s, &msg, mv.k)
	}
	return true
}

func (b *budget) count(e entry) {
	switch e.kind() {
	case write:
		b.writes++
	case record:
		b.records++
	case split:
		b.splits++
	case beginMerge:
		b.merges++
	case abortMerge:
		b.aborts++
	}
}

func (m *model) send(s *state, k messageKind, mv move) bool {
	msg := m.request(s, k, mv.n, mv.rng, m.store[mv.k], mv.at)
	switch mv.variant {
	case plain:
		m.call(s, &msg, mv.k)
		return true
	case holdReply:
		msg = m.receive(s, &msg, mv.k)
	}
	s.held = msg
	s.spent.holds++
	return msg.kind != 0
}

func (m *model) fail(s *state, mv move) bool {
	switch n := mv.n; mv.op {
	case opRestart:
		s.spent.restarts++
		m.restart(s, n, mv.variant == forget)
	case opReboot:
		s.spent.reboots++
		m.reboot(s, n, mv.variant == forget)
	case opPowerCut:
		s.spent.powerCuts++
		for k := range m.running(s).all {
			m.reboot(s, k, mv.variant == forget)
		}
	case opBackUp:
		s.backup, s.backupOf = s.node[n].copyOfDisk(), only(n)
		return s.backup != m.first.node[n].copyOfDisk()
	case opRestore:
		disk := s.backup
		switch mv.variant {
		case fromStart:
			disk = m.first.node[n].copyOfDisk()
		case fromBlank:
			disk = [2]replica{}
		}
		if s.spent.restores++; s.spent.restores == m.restores {
			s.backup, s.backupOf = [2]replica{}, 0
		}
		return m.restore(s, n, disk)
	case opClone:
		return m.startClone(s)
	case opGone:
		s.spent.gone++
		return m.declareGone(s, n)
	case opStall:
		m.stall(s, n)
	case opSync:
		m.sync(s, n)
	}
	return true
}

// name is a store's letter, and marks the clone as A'.
func (m *model) name(n uint8) string {
	if n == m.clone {
		return letter(m.store[n]) + "'"
	}
	return letter(n)
}

func (m *model) format(mv move) string {
	text := strings.NewReplacer("$n", m.name(mv.n), "$k", m.name(mv.k), "$at", fmt.Sprint(mv.at), "$e", mv.entry.String()).Replace([ops]string{
		opCampaign:  "$n campaigns in term $at",
		opAskVote:   "$n asks $k for its vote",
		opPreVote:   "$n has $k create its replica",
		opWin:       "$n wins",
		opPropose:   "$n logs $e",
		opAppend:    "$n sends $k up to $at",
		opSnapshot:  "$n sends $k a snapshot at $at",
		opHeartbeat: "$n sends $k a heartbeat",
		opCommit:    "$n commits $at",
		opApply:     "$n applies the change",
		opLearn:     "$n learns from $k that $at is committed",
		opCollect:   "$n collects its replica on $k's word",
		opSurvey:    "$n surveys the stores",
		opAnswer:    "$k answers $n",
		opMakeBare:  "$n sends $k only the descriptor at $at",
		opTruncate:  "$n has $k truncate its log through $at",
		opBeginRead: "a read begins",
		opClaim:     "$n answers the read",
		opWitness:   "$n gives its word",
		opDeliver:   "the held message reaches $k",
		opRestart:   "$n restarts",
		opReboot:    "$n reboots",
		opPowerCut:  "all lose power",
		opBackUp:    "$n is backed up",
		opRestore:   "$n is restored",
		opClone:     "$n is cloned",
		opGone:      "$n is declared gone",
		opStall:     "$n stalls",
		opSync:      "$n syncs",
	}[mv.op])
	if mv.rng == right {
		text = "R: " + text
	}
	return text + [...]string{
		holdRequest: " (held)", holdReply: " (the reply is held)", duplicate: " (and stays held)",
		forget: " (losing commit indexes)", fromStart: " to the start", fromBlank: " to before it held any range",
	}[mv.variant]
}
