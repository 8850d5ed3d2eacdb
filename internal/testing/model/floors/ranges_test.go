package floors

import "errors"

const (
	stores, keys = 3, 2
	left, right  = 0, 1
	maxLog       = 7
)

// A side places a timestamp against T, the one time that is being closed. There is no clock: each entry takes the earliest side that it may.
type side uint8

const (
	upToT side = 1 + iota
	afterT
)

// An entry is a range's state once that entry has applied.
type entry struct {
	term uint8
	// next is where the range's closed timestamp lets the next write fall.
	next side
	// grant is that of the lock on the last key, if there is one.
	grant side
	// holds has a bit for each key.
	holds  uint8
	frozen bool
	// recorded has a bit for each store whose second incarnation the range has recorded (R19).
	recorded uint8
	// writes counts each key's versions up to T.
	writes [keys]uint8
}

const firstKey, lastKey, bothKeys = 1, 2, 3

type log struct {
	entries [maxLog]entry
	last    uint8
}

func (l *log) tip() entry { return l.entries[l.last] }

func (l *log) add(e entry) {
	l.last++
	l.entries[l.last] = e
}

type replica struct {
	log
	term, applied uint8
	exists, leads bool
	// inherited is the latest floor among a leader's votes.
	inherited side
}

func (r *replica) state() entry { return r.entries[r.applied] }

// A row is what one answer said of one replica. The reader may use it at any later time, so it may be late or repeated.
type row struct {
	given       bool
	store, term uint8
	recorded    uint8
	// The rest is only in a leader's row.
	index, holds uint8
	writes       [keys]uint8
}

// A budget is how many more of each event there may be.
type budget struct {
	writes, locks, splits, merges, elections, restarts, returns uint8
	// deposed begins the search with an election in the right range, which its leader has not heard of.
	deposed bool
}

type cluster struct {
	floors [stores]side
	// returned has a bit for each store that has come back with the disk that it had at the start.
	returned  uint8
	replicas  [2][stores]replica
	committed [2]log
	// asked is the range that the reader is closing. One leader's row and one witness's are a majority.
	asked           uint8
	leader, witness row
	budget
}

// newCluster has two ranges with different leaders if they may merge, and otherwise one.
func newCluster(b budget, asked uint8) cluster {
	c := cluster{floors: [stores]side{upToT, upToT, upToT}, budget: b, asked: asked}
	bounds := []uint8{bothKeys}
	if b.merges > 0 {
		bounds = []uint8{firstKey, lastKey}
	}
	for r, holds := range bounds {
		c.committed[r].entries[0] = entry{term: 1, next: upToT, holds: holds}
		for s := range stores {
			c.replicas[r][s] = replica{log: c.committed[r], term: 1, exists: true, leads: s == r}
		}
	}
	if b.deposed {
		c.elections++
		rangesModel{}.elect(&c, right, 2, 0)
	}
	return c
}

const (
	writeAboveFloor  guard = "a write is above the floor"
	grantAboveFloor  guard = "a grant is above the floor"
	freezeAboveFloor guard = "a freeze is above the floor"
	mergeTakesLarger guard = "a merge takes the larger closed timestamp"
	voteCarriesFloor guard = "a vote carries the floor"
	floorIsSynced    guard = "the floor is synced before the answer"
	onlyLeader       guard = "only a leader calls a range idle"
	allApplied       guard = "an idle range has applied its whole log"
	entryOfOwnTerm   guard = "an idle range has an entry of its leader's term"
	noLocks          guard = "an idle range has no lock"
	notFrozen        guard = "an idle range is not frozen"
	boundsFromRow    guard = "the bounds are those of the row"
	majority         guard = "a majority answers"
	noLaterTerm      guard = "a witness has no later term"
	witnessHasRow    guard = "a witness has the replica"
	answerNamesFloor guard = "an answer counts only up to its own floor"
	recordAboveFloor guard = "the record of an incarnation is above the floor"
	onlyRecorded     guard = "only a recorded incarnation answers"
	sameRecords      guard = "a witness has applied the same records as the leader"
	oldDiskIsDoubted guard = "an old disk's vote counts only with all the others"
	waitForIndex     guard = "a replica is read only once it has applied the row's index"
)

type rangesModel struct{ without guard }

func (m rangesModel) moves(c *cluster, try func(string, func(*cluster))) {
	for s := range stores {
		m.answers(c, s, try)
		if c.restarts > 0 {
			try("restart", func(c *cluster) {
				c.restarts--
				c.replicas[left][s].leads, c.replicas[right][s].leads = false, false
				if m.without == floorIsSynced {
					c.floors[s] = upToT
				}
			})
		}
		if c.returns > 0 {
			try("old disk", func(c *cluster) {
				c.returns--
				c.floors[s], c.returned = upToT, c.returned|1<<s
				c.replicas[left][s] = replica{term: 1, exists: true}
				c.replicas[left][s].entries[0] = c.committed[left].entries[0]
			})
		}
		for r := range c.replicas {
			if !c.replicas[r][s].exists {
				continue
			}
			try("apply", func(c *cluster) { c.apply(r, s) })
			if c.replicas[r][s].leads {
				m.proposals(c, r, s, try)
			}
			for peer := range stores {
				if peer != s && c.replicas[r][peer].exists {
					try("append", func(c *cluster) { c.replicate(r, s, peer) })
					if c.elections > 0 {
						try("elect", func(c *cluster) { m.elect(c, r, s, peer) })
					}
				}
			}
		}
	}
}

func (m rangesModel) answers(c *cluster, s int, try func(string, func(*cluster))) {
	at := &c.replicas[c.asked][s]
	if !c.trusts(at, s) && m.without != onlyRecorded {
		return
	}
	if !c.leader.given && m.idle(at) {
		try("leader answers", func(c *cluster) {
			c.floors[s] = afterT
			c.leader = row{true, uint8(s), at.term, at.state().recorded, at.applied, at.state().holds, at.state().writes}
			if m.without == boundsFromRow {
				c.leader.holds = at.entries[0].holds
			}
		})
	}
	if !c.witness.given && (at.exists || m.without == witnessHasRow) {
		try("witness answers", func(c *cluster) {
			if m.without != answerNamesFloor { // Otherwise this answers an earlier round.
				c.floors[s] = afterT
			}
			c.witness = row{given: true, store: uint8(s), term: at.term, recorded: at.state().recorded}
		})
	}
}

// trusts reports whether a replica counts a store's words in full (R19).
func (c *cluster) trusts(r *replica, s int) bool {
	return (r.state().recorded^c.returned)&(1<<s) == 0
}

func (m rangesModel) idle(r *replica) bool {
	return r.exists &&
		(r.leads || m.without == onlyLeader) &&
		(r.applied == r.last || m.without == allApplied) &&
		(r.state().grant == 0 || m.without == noLocks) &&
		(!r.state().frozen || m.without == notFrozen)
}

func (m rangesModel) proposals(c *cluster, r, s int, try func(string, func(*cluster))) {
	tip := c.replicas[r][s].tip()
	if tip.frozen {
		return
	}
	// propose logs an entry above the floor, unless the guard that says so is out.
	propose := func(name string, above guard, change func(*budget, *entry)) {
		try(name, func(c *cluster) {
			e := tip
			e.term = c.replicas[r][s].term
			if above == "" || m.without != above {
				e.next = max(e.next, c.floors[s], c.replicas[r][s].inherited)
			}
			change(&c.budget, &e)
			c.replicas[r][s].add(e)
		})
	}
	for k := range keys {
		if c.writes > 0 && tip.holds&(1<<k) != 0 && (k == 0 || tip.grant == 0) {
			propose("write", writeAboveFloor, func(b *budget, e *entry) { b.writes--; e.write(k, e.next) })
		}
	}
	if tip.recorded != c.returned {
		propose("record", recordAboveFloor, func(_ *budget, e *entry) { e.recorded = c.returned })
	}
	if c.locks > 0 && tip.holds&lastKey != 0 && tip.grant == 0 {
		propose("lock", grantAboveFloor, func(b *budget, e *entry) { b.locks--; e.grant = e.next })
	}
	if tip.grant != 0 { // R28: the holder writes just above its grant, whatever has been closed since.
		propose("unlock", "", func(_ *budget, e *entry) { e.write(keys-1, e.grant); e.grant = 0 })
	}
	if c.splits > 0 && tip.holds == bothKeys {
		propose("split", "", func(b *budget, e *entry) { b.splits--; e.holds, e.grant = firstKey, 0 })
	}
	if c.merges > 0 && r == right {
		propose("freeze", freezeAboveFloor, func(_ *budget, e *entry) { e.frozen = true })
	}
	if frozen := c.committed[right].tip(); c.merges > 0 && r == left && frozen.frozen {
		propose("merge", "", func(b *budget, e *entry) {
			b.merges--
			e.holds, e.grant, e.writes[keys-1] = bothKeys, frozen.grant, frozen.writes[keys-1]
			if m.without != mergeTakesLarger {
				e.next = max(e.next, frozen.next)
			}
		})
	}
}

func (e *entry) write(key int, at side) {
	if at == upToT {
		e.writes[key]++
	}
}

func (m rangesModel) elect(c *cluster, r, s, peer int) {
	candidate, voters := &c.replicas[r][s], []int{peer}
	if (!c.trusts(candidate, s) || !c.trusts(candidate, peer)) && m.without != oldDiskIsDoubted {
		voters = append(voters, 0+1+2-s-peer) // a wide quorum
	}
	term := candidate.term + 1
	for _, v := range voters {
		voter := &c.replicas[r][v]
		mine, theirs := candidate.tip().term, voter.tip().term
		if term = max(term, voter.term+1); mine < theirs || mine == theirs && candidate.last < voter.last {
			return
		}
	}
	c.elections--
	candidate.term, candidate.leads, candidate.inherited = term, true, 0
	for _, v := range voters {
		voter := &c.replicas[r][v]
		if voter.term, voter.leads, voter.inherited = term, false, 0; m.without != voteCarriesFloor {
			candidate.inherited = max(candidate.inherited, c.floors[v])
		}
	}
	first := candidate.tip()
	first.term = term
	// The mistake is to answer before the first entry is logged. It is planted for one term, so that a later leader can commit.
	if m.without != entryOfOwnTerm || c.elections == 0 {
		candidate.add(first)
	}
}

// replicate gives a follower the leader's log. The two are a majority, but each learns of the commit only when it applies.
func (c *cluster) replicate(r, s, peer int) {
	leader, follower := &c.replicas[r][s], &c.replicas[r][peer]
	if !leader.leads || follower.term > leader.term {
		return
	}
	follower.log, follower.term, follower.leads = leader.log, leader.term, false
	if c.trusts(leader, s) && c.trusts(leader, peer) && leader.tip().term == leader.term && leader.last > c.committed[r].last {
		c.committed[r] = leader.log
	}
}

func (c *cluster) apply(r, s int) {
	at, neighbor := &c.replicas[r][s], &c.replicas[right][s]
	i := at.applied + 1
	if i > min(at.last, c.committed[r].last) || at.entries[i] != c.committed[r].entries[i] {
		return
	}
	switch before, after := at.state(), at.entries[i]; {
	case after.holds < before.holds:
		half := entry{term: 1, next: after.next, grant: before.grant, holds: lastKey, writes: after.writes}
		*neighbor = replica{exists: true, term: 1}
		neighbor.entries[0], c.committed[right].entries[0] = half, half
	case after.holds > before.holds:
		if !neighbor.state().frozen {
			return
		}
		*neighbor = replica{}
	}
	at.applied = i
}

// closed reports whether the reader takes the range to be closed at T.
func (m rangesModel) closed(c *cluster) bool {
	witnessed := c.witness.given && c.witness.store != c.leader.store &&
		(c.witness.term <= c.leader.term || m.without == noLaterTerm) && (c.witness.recorded == c.leader.recorded || m.without == sameRecords)
	return c.leader.given && (witnessed || m.without == majority)
}

func (m rangesModel) check(c *cluster) error {
	if !m.closed(c) {
		return nil
	}
	for k := range keys {
		if c.leader.holds&(1<<k) == 0 {
			continue
		}
		written := max(c.committed[left].tip().writes[k], c.committed[right].tip().writes[k])
		if c.leader.writes[k] != written {
			return errors.New("the leader's row hides a change")
		}
		for s := range stores {
			at := &c.replicas[c.asked][s]
			served := at.state().holds&(1<<k) != 0 && (at.applied >= c.leader.index || m.without == waitForIndex)
			if served && at.state().writes[k] != written {
				return errors.New("a read at T is wrong")
			}
		}
	}
	return nil
}
