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
	for k, u := range c.uses {
		switch {
		case u == unused:
			continue
		case p.seen[k] != next[k]:
			m.fail("a call commits on values that are out of date")
		case p.at <= t.used[k]:
			m.fail("a key's timestamps are not in the order of its calls")
		case u == writes:
			next[k] = next[k].after(i)
			t.wrote[i][k] = next[k]
		}
		t.used[k] = p.at
	}
	t.length++
	t.history[t.length], t.applied[i] = next, true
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
		if wrote != 0 && !slices.ContainsFunc(s.keys[k].versions[:], func(v version) bool { return v.value == wrote }) {
			m.fail("an acknowledged write is not in its range")
		}
	}
	*p = progress{phase: answered}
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
		return (c.uses[0] == unused || c.uses[0] == reads && then[0] == p.seen[0]) && (c.uses[1] == unused || c.uses[1] == reads && then[1] == p.seen[1])
	})
}

func (m *model) resolved(s *state, k int) int8 {
	if key := &s.keys[k]; key.lock.grant != 0 && m.off != resolvedStopsAtLocks {
		return min(key.lock.grant, key.closed)
	}
	return s.keys[k].closed
}

// check is done in every state.
func (m *model) check(s *state) {
	for k, key := range s.keys {
		s.truth.resolved[k] = max(s.truth.resolved[k], m.resolved(s, k))
		salvaged := key.present()
		for _, b := range s.homes[key.lock.session].kept {
			for _, v := range b[k].versions {
				if v.at != 0 && b[k].grant == key.lock.grant {
					salvaged = v.value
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
	next := *s
	do(&next)
	if m.check(&next); next != *s {
		m.moves++
	}
	hash := maphash.Comparable(m.seed, next)
	if m.seen[hash] && m.broken == "" {
		return
	}
	n := &node{state: new(next), parent: m.from, move: what, args: [2]int8{-1, -1}}
	for i, arg := range args {
		n.args[i] = int8(arg)
	}
	if m.seen[hash] = true; m.broken != "" {
		m.from = n
	} else if max(next.keys[0].closed, next.keys[1].closed) <= lastTime {
		m.queue = append(m.queue, n)
	}
}

// search goes breadth first, and returns the schedule that breaks a check, or "".
func (m *model) search() string {
	first := &state{joined: m.joined, budget: m.budget}
	first.keys[0].closed, first.keys[1].closed = m.closed[0]+1, m.closed[1]+1
	m.seed, m.seen, m.queue = maphash.MakeSeed(), map[uint64]bool{}, []*node{{state: first}}
	for len(m.queue) > 0 && m.broken == "" {
		m.from, m.queue[0], m.queue, m.moves = m.queue[0], nil, m.queue[1:], 0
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
				if s.calls[i].phase = waiting; m.calls[i].uses[0] != writes && m.calls[i].uses[1] != writes {
					s.calls[i].from = s.truth.length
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

// anyWaits excuses the calls of a session that was ended, and a read of two keys that a split has parted.
func (m *model) anyWaits(s *state) bool {
	for i, c := range m.calls {
		ended := c.kind == transaction && (s.coordinators[c.session].lost || !s.homes[c.session].open)
		if s.calls[i].phase != answered && !ended && (c.kind != currentRead || s.joined) {
			return true
		}
	}
	return false
}
