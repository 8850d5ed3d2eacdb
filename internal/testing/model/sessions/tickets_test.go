//go:build !race

package sessions

import "slices"

// An ordered scenario has tickets, and checks that some one order of the calls agrees with real time and with every key's timestamps.
// The other scenarios of add locks have none, and so show that no further promise rests on a sequencer.

var (
	addsNeedTicket       = newGuard("an add has a timestamp of its ticket", "an add after another")
	ticketFollowsLocks   = newGuard("a ticket serves only the locks that came before it", "a write between two adds")
	ticketFollowsCall    = newGuard("a ticket serves only the calls that came before it", "a latecomer")
	batchKeepsToTicket   = newGuard("no add is later than its ticket", "a chain of adds")
	sequencersExclude    = newGuard("add locks of different sequencers exclude each other", "two sequencers")
	ticketIsOfLocksOwner = newGuard("a ticket is from the sequencer that the lock names", "a sequencer that begins again")
)

var (
	giveAndWrite = [nKeys]use{gives, writes}
	giveSecond   = [nKeys]use{unused, gives}
	secondIsLate = [nKeys]int8{1: 4}
)

var orderedScenarios = []scenario{
	{name: "an add after another", ordered: true, opening: one, closed: secondIsLate, calls: inTurn(pay, give), budget: budget{suspicions: 1, leaderChanges: 1}},
	{name: "a write between two adds", ordered: true, closed: secondIsLate, calls: append(inTurn(giveAndWrite, [nKeys]use{gives, unused, writes}), call{kind: plainWrite, uses: [nKeys]use{2: writes}})},
	{name: "a latecomer", ordered: true, closed: secondIsLate, calls: append(inTurn(giveAndWrite, give), call{uses: give, session: 1})},
	{name: "a chain of adds", long: true, ordered: true, calls: []call{{uses: giveAndWrite}, {uses: giveAndWrite}, {uses: giveAndWrite}, {uses: give, session: 1}}},
	{name: "two sequencers", ordered: true, closed: secondIsLate, calls: inTurn(giveAndWrite, give), sequencers: [nSessions]int8{1: 1}, budget: budget{suspicions: 1}},
	{name: "a sequencer that begins again", ordered: true, closed: secondIsLate, calls: inTurn(giveAndWrite, give), budget: budget{restarts: 1}},
	{name: "three adds on two counters", long: true, ordered: true, closed: [nKeys]int8{2: 4}, calls: inTurn([nKeys]use{gives, unused, writes}, giveBoth, giveSecond)},
}

// A ticket has one timestamp, and none if that is 0. It lists the calls and the locks that it may serve.
type ticket struct {
	at, sequencer int8
	calls         uint8
	grants        [nKeys]int8
}

// seekTicket may take one at any time between two batches, and may leave it unused.
func (m *model) seekTicket(s *state, session int) {
	co := &s.coordinators[session]
	t := ticket{sequencer: m.sequencers[session] + s.restarted}
	for i, c := range m.calls {
		if c.kind == transaction && c.session == session && s.calls[i].phase == waiting {
			t.calls |= 1 << i
		}
	}
	for k, l := range co.slots {
		t.at, t.grants[k] = max(t.at, l.grant+1), l.grant
	}
	isNews := t.calls != co.ticket.calls || t.grants != co.ticket.grants
	if t.at = max(t.at, s.issued[t.sequencer]+1); isNews && !co.lost && t.calls != 0 && co.batch.calls[0] == 0 && slices.ContainsFunc(co.slots[:], func(l slot) bool { return l.adds }) {
		m.move(s, "a ticket is issued to session", func(s *state) {
			co := &s.coordinators[session]
			s.issued[t.sequencer], co.ticket, co.sequencer = t.at, t, t.sequencer
		}, session)
	}
	if s.budget.restarts > 0 {
		m.move(s, "the sequencer begins again, under another name", func(s *state) { s.budget.restarts--; s.restarted++ })
	}
}

// isStale reports whether an add lock names a sequencer that its session no longer asks.
func (m *model) isStale(co *coordinator, l slot) bool {
	return l.adds && co.ticket.at != 0 && l.sequencer != co.ticket.sequencer && m.off != ticketIsOfLocksOwner
}

// dated returns the timestamp of a call that has its locks, or 0 if it must wait for another ticket.
func (m *model) dated(co *coordinator, i int) int8 {
	c, t := m.calls[i], co.ticket
	at, adds := m.timestamp(co, c), false
	if !m.ordered || m.off == addsNeedTicket {
		return at
	}
	for k, u := range c.uses {
		if l := co.slots[k]; u != unused {
			if adds = adds || l.adds; m.isStale(co, l) || t.at != 0 && t.grants[k] != l.grant && m.off != ticketFollowsLocks {
				return 0
			}
		}
	}
	switch {
	case t.at != 0 && t.calls>>i&1 == 0 && m.off != ticketFollowsCall:
		return 0
	case !adds:
		return at
	case t.at == 0, at > t.at && m.off != batchKeepsToTicket:
		return 0
	}
	return max(at, t.at)
}

// checkOrder looks for a cycle among the calls that have taken effect. One precedes another if
// it had committed when that was made, or has the earlier timestamp on a key of both.
func (m *model) checkOrder(t *truth) {
	follows := t.madeAfter
	for i, a := range m.calls {
		for j, b := range m.calls {
			for k := range nKeys {
				if t.applied[i] && t.applied[j] && a.uses[k] != unused && b.uses[k] != unused && t.at[j] < t.at[i] {
					follows[i] |= 1 << j
				}
			}
		}
	}
	for via := range m.calls {
		for i := range m.calls {
			if follows[i]>>via&1 == 1 {
				follows[i] |= follows[via]
			}
			if follows[i]>>i&1 == 1 {
				m.fail("no order of the calls agrees with both real time and the keys' timestamps")
			}
		}
	}
}
