package floors

import (
	"errors"
	"maps"
	"math/bits"
	"testing"
)

// This model has one range, whose voters change, on up to five stores. Each vote and acknowledgement is a step of
// its own and names an incarnation, so a store can go back to an old disk between giving one and its being counted.

const maxStores, maxSteps = 5, 9

// A set has a bit for each store.
type set uint8

const a, b, c, d, e set = 1, 2, 4, 8, 16

func (s set) has(store int) bool { return s&(1<<store) != 0 }
func (s set) len() int           { return bits.OnesCount8(uint8(s)) }

// A step is the range's state once an entry has applied. The stores that do not vote are learners.
type step struct {
	term, generation uint8
	next             side
	// The halves differ only in a joint configuration (R20).
	before, after set
	// recorded has the stores whose second incarnation counts.
	recorded set
	writes   uint8
}

func (s step) voters() set { return s.before | s.after }

type member struct {
	steps               [maxSteps]step
	last, applied, term uint8
	// synced is the store's floor on its disk, and floor the one in its memory.
	synced, floor    side
	campaigns, leads bool
	// heard has those who have voted for a candidate, or acknowledged a leader's log up to acked. later has those who did so in their second incarnation.
	heard, later set
	acked        [maxStores]uint8
}

func (m *member) tip() step   { return m.steps[m.last] }
func (m *member) state() step { return m.steps[m.applied] }

func (m *member) follow(term uint8) {
	m.term, m.campaigns, m.leads, m.heard, m.later, m.acked = term, false, false, 0, 0, [maxStores]uint8{}
}

func (m *member) hear(store int, restarted set) {
	m.heard, m.later = m.heard|1<<store, m.later|restarted&(1<<store)
}

// trusted returns the stores whose words count in full, given which of them are of the second incarnation (R19).
func (m *member) trusted(later set) set {
	return ^(m.state().recorded ^ later) &^ (m.state().recorded ^ m.tip().recorded)
}

// A plot is what may happen.
type plot struct {
	stores, from set
	// to is the voters after a change, if there is one, and back has the range return to from.
	to   set
	back bool
	// candidates may stand, and these may go back to an old disk or reboot with their own, once each.
	candidates, oldDisks, reboots set
	elections                     uint8
}

type group struct {
	plot
	members   [maxStores]member
	committed member
	// restarted are in their second incarnation, and forgetful those of them that went back.
	restarted, forgetful set
	wrote, forked        bool
	// The reader keeps the rows that agree with its first. The leader's gives the writes.
	row      step
	answered set
	led      bool
}

const (
	changeAboveFloor guard = "a change of members is above the floor"
	sameGeneration   guard = "the rows have one generation"
	sameTerm         guard = "the rows have one term"
	onlyVoters       guard = "a learner gives no row"
	oneOldDisk       guard = "a disk goes back only once the last that did has caught up"
)

type membersModel struct{ without guard }

func newGroup(p plot) group {
	g := group{plot: p}
	g.committed.steps[0] = step{term: 1, next: upToT, before: p.from, after: p.from}
	for s := range g.members {
		g.members[s] = member{steps: g.committed.steps, term: 1, synced: upToT, floor: upToT, leads: s == 0}
	}
	return g
}

func (m membersModel) moves(g *group, try func(string, func(*group))) {
	if g.harmless() {
		return
	}
	for s := range g.members {
		if !g.stores.has(s) {
			continue
		}
		at := &g.members[s]
		m.faults(g, s, try)
		if at.leads {
			m.proposals(g, s, try)
		}
		// What a follower has applied matters only when it answers or stands, or to the next disk that goes back. So it applies only then.
		for applied := at.applied; applied <= min(at.last, g.committed.last) && at.steps[applied] == g.committed.steps[applied]; applied++ {
			caughtUp := *at
			caughtUp.applied = applied
			m.answer(g, s, caughtUp, try)
			m.stand(g, s, caughtUp, try)
			if applied == at.applied+1 && (at.leads || g.forgetful.has(s) && !at.campaigns) {
				try("apply", func(g *group) { g.members[s].applied = applied; m.count(g, s) })
			}
		}
		for peer := range g.members {
			switch to := &g.members[peer]; {
			case peer == s || !g.stores.has(peer):
			case at.leads && to.term <= at.term && (at.tip().voters() | at.state().voters() | g.to).has(peer):
				try("append", func(g *group) { m.replicate(g, s, peer) })
			case at.campaigns && to.term < at.term && at.state().voters().has(peer) && (at.tip().term > to.tip().term || at.tip().term == to.tip().term && at.last >= to.last):
				try("vote", func(g *group) { m.vote(g, s, peer) })
			}
		}
	}
}

// harmless reports whether nothing more can be hidden, unless Raft itself fails. The search ends there.
func (g *group) harmless() bool {
	mayWrite, mayAnswer := g.wrote || g.elections > 0, g.led || g.answered == 0 || g.elections > 0
	for s := range g.members {
		if at := &g.members[s]; at.leads || at.campaigns {
			mayWrite, mayAnswer = mayWrite || max(at.tip().next, at.floor) == upToT, mayAnswer || at.term == g.row.term
		}
	}
	tip := g.committed.tip()
	return !mayWrite || !mayAnswer || tip.next == afterT && tip.writes == 0 || g.led && g.row.writes > 0
}

// mending reports whether a store that went back has yet to apply its record. R19 allows for one such.
func (g *group) mending() bool {
	for s := range g.members {
		if g.forgetful.has(s) && !g.members[s].state().recorded.has(s) {
			return true
		}
	}
	return false
}

func (m membersModel) faults(g *group, s int, try func(string, func(*group))) {
	restart := func(g *group) *member {
		at := &g.members[s]
		at.follow(at.term)
		if at.floor, g.restarted = at.synced, g.restarted|1<<s; m.without == floorIsSynced {
			at.floor = upToT
		}
		return at
	}
	if g.restarted.has(s) {
		return
	}
	if g.reboots.has(s) {
		try("reboot", func(g *group) { restart(g) })
	}
	if !g.oldDisks.has(s) || g.mending() && m.without != oneOldDisk {
		return
	}
	for kept := range g.members[s].last + 1 {
		try("old disk", func(g *group) {
			at := restart(g)
			clear(at.steps[kept+1:])
			at.last, at.applied, at.term, at.synced, at.floor = kept, min(at.applied, kept), at.steps[kept].term, upToT, upToT
			g.forgetful |= 1 << s
		})
	}
}

// A replica knows a change to be committed if another follows it, and does not stand until it has applied that.
func (m membersModel) stand(g *group, s int, at member, try func(string, func(*group))) {
	if g.elections > 0 && g.candidates.has(s) && !at.leads && at.state().voters().has(s) && at.tip().generation <= at.state().generation+1 {
		at.follow(at.term + 1)
		at.hear(s, g.restarted)
		at.campaigns = true
		try("stand", func(g *group) { g.elections, g.members[s] = g.elections-1, at })
	}
}

func (m membersModel) answer(g *group, s int, at member, try func(string, func(*group))) {
	state := at.state()
	switch {
	case m.closed(g), g.answered.has(s), state.before != state.after:
		return
	case !state.after.has(s) && m.without != onlyVoters, !at.trusted(g.restarted).has(s) && m.without != onlyRecorded:
		return
	case at.leads && (at.applied < at.last || g.led):
		return
	}
	row := step{term: at.term, generation: state.generation, after: state.after, recorded: state.recorded & state.after}
	switch {
	case g.answered == 0:
	case row.term != g.row.term && m.without != sameTerm, row.generation != g.row.generation && m.without != sameGeneration:
		return
	case (row.recorded^g.row.recorded)&row.after&g.row.after != 0 && m.without != sameRecords:
		return
	}
	try("answer", func(g *group) {
		if g.answered == 0 || at.leads {
			g.row = row
		}
		if at.leads {
			g.row.writes, g.led = state.writes, true
		}
		g.members[s].synced, g.members[s].floor, g.answered = afterT, afterT, g.answered|1<<s
	})
}

func (m membersModel) proposals(g *group, s int, try func(string, func(*group))) {
	at := &g.members[s]
	tip := at.tip()
	propose := func(name string, above guard, change func(*group, *step)) {
		try(name, func(g *group) {
			next := tip
			if m.without != above {
				next.next = max(next.next, at.floor)
			}
			change(g, &next)
			m.log(g, s, next)
		})
	}
	if !g.wrote && max(tip.next, at.floor) == upToT { // a later write could do no harm
		propose("write", writeAboveFloor, func(g *group, next *step) { g.wrote, next.writes = true, 1 })
	}
	if tip.recorded != g.restarted {
		propose("record", recordAboveFloor, func(g *group, next *step) { next.recorded = g.restarted })
	}
	to := tip.after
	switch {
	case tip.generation != at.state().generation || at.state().term != at.term:
		return
	case tip.before != tip.after:
	case tip.generation == 0 && g.to != 0:
		to = g.to
	case tip.generation == 2 && g.back:
		to = g.from
	default:
		return
	}
	propose("change", changeAboveFloor, func(_ *group, next *step) { next.before, next.after, next.generation = tip.after, to, tip.generation+1 })
}

func (m membersModel) log(g *group, s int, next step) {
	at := &g.members[s]
	next.term = at.term
	at.last++
	at.steps[at.last] = next
}

func (m membersModel) vote(g *group, s, peer int) {
	at, voter := &g.members[s], &g.members[peer]
	voter.follow(at.term)
	if at.hear(peer, g.restarted); m.without != voteCarriesFloor {
		at.floor = max(at.floor, voter.floor)
	}
	m.count(g, s)
}

func (m membersModel) replicate(g *group, s, peer int) {
	leader, follower := &g.members[s], &g.members[peer]
	follower.follow(leader.term)
	follower.steps, follower.last = leader.steps, leader.last
	leader.hear(peer, g.restarted)
	leader.acked[peer] = leader.last
	m.count(g, s)
}

// count elects a candidate, or commits what a leader can.
func (m membersModel) count(g *group, s int) {
	at := &g.members[s]
	if at.campaigns && m.enough(at, at.heard, at.later) {
		at.follow(at.term)
		at.leads = true
		m.log(g, s, at.tip())
	}
	for index := at.last; at.leads && index > at.applied && at.steps[index].term == at.term; index-- {
		heard := set(1 << s)
		for peer, acked := range at.acked {
			if acked >= index {
				heard |= 1 << peer
			}
		}
		if m.enough(at, heard, at.later|g.restarted&(1<<s)) {
			g.commit(at, index)
			break
		}
	}
	for peer, acked := range at.acked {
		if at.leads && acked <= at.applied { // it is of no more use
			at.acked[peer], at.heard, at.later = 0, at.heard&^(1<<peer), at.later&^(1<<peer)
		}
	}
}

// enough is quorum.Count, where no store is gone.
func (m membersModel) enough(at *member, heard, later set) bool {
	full := heard & at.trusted(later)
	if m.without == oldDiskIsDoubted {
		full = heard
	}
	carries := func(half set) bool { return 2*(full&half).len() > half.len() || heard&half == half }
	return carries(at.state().before) && carries(at.state().after)
}

func (g *group) commit(leader *member, index uint8) {
	if common := min(index, g.committed.last); leader.steps[common] != g.committed.steps[common] {
		g.forked = true
	} else if index > g.committed.last {
		g.committed.last = index
		copy(g.committed.steps[:], leader.steps[:index+1])
	}
}

func (m membersModel) closed(g *group) bool { return g.led && 2*g.answered.len() > g.row.after.len() }

func (m membersModel) check(g *group) error {
	switch {
	case g.forked:
		return errors.New("a committed entry is lost")
	case m.closed(g) && g.row.writes != g.committed.tip().writes:
		return errors.New("the leader's row hides a change")
	}
	return nil
}

func searchMembers(without guard, p plot) (states, closed int, violation error) {
	m := membersModel{without}
	return search(m, newGroup(p), m.closed)
}

const three, four, five = a | b | c, a | b | c | d, a | b | c | d | e

// Store a leads at first.
var (
	replacing   = plot{stores: four, from: three, to: a | c | d, candidates: c | d, elections: 1}
	twoOldDisks = plot{stores: three, from: three, candidates: three, oldDisks: a | b, elections: 1}
	powerCut    = plot{stores: three, from: three, candidates: c, oldDisks: b, reboots: a | c, elections: 1}
)

func TestClosedRangeIsExactAsVotersChange(t *testing.T) {
	plots := map[string]plot{
		"a follower is replaced":         replacing,
		"the leader is replaced":         {stores: four, from: three, to: b | c | d, candidates: c | d, elections: 1},
		"a voter is dropped and returns": {stores: three, from: three, to: a | b, back: true, candidates: b | c, elections: 1},
		"two disks go back in turn":      twoOldDisks,
	}
	if !testing.Short() {
		maps.Copy(plots, map[string]plot{
			"a power cut and an old disk": powerCut,
			"three become five":           {stores: five, from: three, to: five, candidates: e, elections: 1},
		})
	}
	if *long {
		maps.Copy(plots, map[string]plot{
			"five become three":               {stores: five, from: five, to: a | d | e, candidates: e, elections: 1},
			"one of five goes back":           {stores: five, from: five, candidates: e, oldDisks: b, elections: 1},
			"a power cut and any candidate":   {stores: three, from: three, candidates: three, oldDisks: b, reboots: a | c, elections: 1},
			"a drop and old disks":            {stores: three, from: three, to: a | c, candidates: b | c, oldDisks: b | c, elections: 1},
			"the outgoing leader goes back":   {stores: four, from: three, to: b | c | d, candidates: c | d, oldDisks: a, elections: 1},
			"the outgoing follower goes back": {stores: four, from: three, to: a | c | d, candidates: c | d, oldDisks: b, elections: 1},
			"the incoming voter goes back":    {stores: four, from: three, to: a | c | d, candidates: c | d, oldDisks: d, elections: 1},
			"two old disks and two elections": {stores: three, from: three, candidates: three, oldDisks: a | b, elections: 2},
		})
	}
	for name, p := range plots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, closed, err := searchMembers("", p)
			if t.Log(states, "states,", closed, "closed"); err != nil {
				t.Fatal(err)
			} else if closed == 0 {
				t.Fatal("the range is never closed")
			}
		})
	}
}

func TestEachGuardIsNeededAsVotersChange(t *testing.T) {
	for _, c := range []struct {
		plot
		guards []guard
	}{
		{replacing, []guard{changeAboveFloor, sameGeneration, sameTerm, onlyVoters, voteCarriesFloor}},
		{twoOldDisks, []guard{recordAboveFloor, sameRecords, onlyRecorded, oldDiskIsDoubted, oneOldDisk}},
		{powerCut, []guard{floorIsSynced}},
	} {
		for _, g := range c.guards {
			t.Run(string(g), func(t *testing.T) {
				t.Parallel()
				_, _, err := searchMembers(g, c.plot)
				if t.Log(err); err == nil {
					t.Fatal("nothing goes wrong without it")
				}
			})
		}
	}
}
