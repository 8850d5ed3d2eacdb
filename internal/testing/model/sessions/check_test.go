//go:build !race

package sessions

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// takeEffect runs a call on the store that does one at a time.
func (m *model) takeEffect(s *state, i int) {
	t, c, p := &s.truth, m.calls[i], &s.calls[i]
	if c.named && t.record.at != 0 {
		m.fail("a request ID applies twice")
	} else if c.named {
		t.record, t.first = record{p.at, p.seen}, int8(i)
	}
	next := t.now()
	if p.line != c.lineFor(next[0], p.at) {
		m.fail("a line is not where its sequence number or its commit time puts it")
	}
	c.uses = c.choosing(p.line)
	declined := false
	for k, u := range c.uses {
		declined = declined || u.floored() && m.balance(k, next[k]) < 1
	}
	if declined != p.declined {
		m.fail("a call is not judged on the balance at its Commit")
	}
	for k, u := range c.uses {
		shared := p.addLocks[k] != 0
		switch {
		case u == unused:
			continue
		case p.seen[k] != next[k] && !(shared && u.quiet()):
			m.fail("a call commits on values that are out of date")
		case p.at <= t.excluded[k], p.at <= t.used[k] && !shared:
			m.fail("a key's timestamps are not in the order of its calls")
		case u.changes() && !declined:
			next[k] = next[k].after(i, u)
			if t.wrote[i][k] = next[k]; shared {
				t.wrote[i][k], t.added[i][k] = value{}.after(i, u), receipt{p.at, p.addLocks[k]}
			}
		}
		if t.used[k] = max(t.used[k], p.at); !shared {
			t.excluded[k] = p.at
		}
	}
	t.length++
	t.history[t.length], t.applied[i] = next, true
	if m.ordered {
		t.at[i] = p.at
		m.checkOrder(t)
	}
}

// answer acknowledges a transaction or a write.
func (m *model) answer(s *state, i int) {
	t, p, of := &s.truth, &s.calls[i], i
	if m.calls[i].named && t.record.at != 0 {
		if of = int(t.first); p.seen != t.record.seen {
			m.fail("a repeat gets another answer")
		}
	}
	if !t.applied[of] && !m.wasTrue(s, i) {
		m.fail("a call that has not committed is answered")
	}
	for k, wrote := range t.wrote[of] {
		there := slices.ContainsFunc(s.keys[k].versions[:], func(v version) bool { return v.value == wrote })
		if t.added[of][k].at != 0 {
			there = s.keys[k].applied().adds&wrote.adds != 0
		}
		if wrote != (value{}) && !there {
			m.fail("an acknowledged write is not in its range")
		}
	}
	*p = progress{phase: answered}
}

// deny tells a caller that nothing has changed.
func (m *model) deny(s *state, i int) {
	if s.truth.applied[i] {
		m.fail("a call that has committed is said to have failed")
	}
}

func (m *model) readAt(s *state, i int, ts int8) {
	for k, u := range m.calls[i].uses {
		if u != unused {
			s.calls[i].seen[k] = s.keys[k].at(ts)
		}
	}
	if !m.wasTrue(s, i) {
		m.fail("a read returns what was never so during its call")
	}
	s.calls[i] = progress{phase: answered}
}

func (m *model) wasTrue(s *state, i int) bool {
	c, p := m.calls[i], s.calls[i]
	return slices.ContainsFunc(s.truth.history[p.from:s.truth.length+1], func(then values) bool {
		for k, u := range c.uses {
			if u != unused && (u != reads || then[k] != p.seen[k]) {
				return false
			}
		}
		return true
	})
}

func (m *model) resolved(s *state, k int) int8 {
	if l := s.keys[k].earliest(); l.grant != 0 && m.off != resolvedStopsAtLocks && !(l.adds && m.off == resolvedStopsAtAddLocks) {
		return min(l.grant, s.keys[k].closed)
	}
	return s.keys[k].closed
}

// check is done in every state.
func (m *model) check(s *state) {
	for k := range s.keys {
		key := &s.keys[k]
		s.truth.resolved[k] = max(s.truth.resolved[k], m.resolved(s, k))
		m.checkAdds(s, k)
		salvaged := key.applied()
		if m.off == salvageFoldsDeferred {
			salvaged = key.present()
		}
		for session, l := range key.locks {
			for n := 0; n < nBatches && l.grant != 0; n++ {
				p := &s.homes[session].kept[n][k]
				for _, v := range p.versions {
					if v.at != 0 && p.grant == l.grant && p.adds {
						salvaged = m.plus(salvaged, v.value)
					} else if v.at != 0 && p.grant == l.grant {
						salvaged = v.value
					}
				}
			}
		}
		if salvaged != s.truth.now()[k] {
			m.fail("what is stored and kept is not what has committed")
		}
	}
}

type scenario struct {
	name   string
	joined bool
	closed [nKeys]int8
	calls  []call
	budget budget
	// opening has the balances before any call. A long scenario is searched only with -long.
	opening [nKeys]int8
	long    bool
	// ordered has batches take tickets, and sequencers says whose.
	ordered    bool
	sequencers [nSessions]int8
}

// A model is one search.
type model struct {
	scenario
	off    guard
	broken string

	seed  maphash.Seed
	seen  map[uint64]bool
	queue []*node
	from  *node
	moves int
	// next is where a move is tried, so that only new states are allocated.
	next state
}

type node struct {
	*state
	parent *node
	move   string
	args   [2]int8
}

func (m *model) fail(why string) {
	if m.broken == "" {
		m.broken = why
	}
}

// move tries one thing that can happen next.
func (m *model) move(s *state, what string, do func(*state), args ...int) {
	if m.broken != "" {
		return
	}
	next := &m.next
	*next = *s
	do(next)
	if m.check(next); *next != *s {
		m.moves++
	}
	hash := maphash.Comparable(m.seed, *next)
	if m.seen[hash] && m.broken == "" {
		return
	}
	n := &node{state: new(*next), parent: m.from, move: what, args: [2]int8{-1, -1}}
	for i, arg := range args {
		n.args[i] = int8(arg)
	}
	if m.seen[hash] = true; m.broken != "" {
		m.from = n
	} else if max(next.keys[0].closed, next.keys[1].closed, next.keys[2].closed, next.issued[0], next.issued[1]) <= lastTime {
		m.queue = append(m.queue, n)
	}
}

// search returns the schedule that breaks a check, or "". It goes breadth first to find the shortest, but a long
// one goes depth first to save memory.
func (m *model) search() string {
	first := &state{joined: m.joined, budget: m.budget}
	for k := range first.keys {
		first.keys[k].closed = m.closed[k] + 1
	}
	for session, q := range m.sequencers {
		first.coordinators[session].sequencer = q
	}
	m.seed, m.seen, m.queue = maphash.MakeSeed(), map[uint64]bool{}, []*node{{state: first}}
	for len(m.queue) > 0 && m.broken == "" {
		if last := len(m.queue) - 1; m.long && m.off == "" {
			m.from, m.queue[last], m.queue, m.moves = m.queue[last], nil, m.queue[:last], 0
		} else {
			m.from, m.queue[0], m.queue, m.moves = m.queue[0], nil, m.queue[1:], 0
		}
		s := m.from.state
		m.from.state = nil
		if m.expand(s); m.moves == 0 && m.anyWaits(s) {
			m.fail("nothing can move, and a call is unanswered")
		}
	}
	if m.broken == "" {
		return ""
	}
	var moves []string
	for n := m.from; n.parent != nil; n = n.parent {
		moves = append(moves, fmt.Sprint(n.move, " ", slices.DeleteFunc(n.args[:], func(a int8) bool { return a < 0 })))
	}
	slices.Reverse(moves)
	return m.broken + ", after: " + strings.Join(moves, "; ")
}

func (m *model) expand(s *state) {
	for i := range m.calls {
		if s.calls[i].phase == unsent {
			m.move(s, "the caller makes call", func(s *state) {
				if s.calls[i].phase = waiting; !m.calls[i].changes() {
					s.calls[i].from = s.truth.length
				}
				for j, applied := range s.truth.applied {
					if applied && m.ordered {
						s.truth.madeAfter[i] |= 1 << j
					}
				}
			}, i)
		}
		m.plain(s, i)
	}
	for session := range nSessions {
		m.coordinate(s, session)
	}
	m.leaders(s)
	m.reshape(s)
}

// anyWaits excuses the calls of a session that was ended or has lost its home, and a read of two keys that a split has parted.
func (m *model) anyWaits(s *state) bool {
	for i, c := range m.calls {
		ended := c.kind == transaction && (s.coordinators[c.session].lost || !s.homes[c.session].open || s.cutOff(c.session))
		if s.calls[i].phase != answered && !ended && (c.kind != currentRead || s.joined || c.uses != audit) {
			return true
		}
	}
	return false
}
