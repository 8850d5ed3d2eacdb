package links

import (
	"cmp"
	"fmt"
	"slices"
)

const ranges, maxSends, maxPackets = 2, 3, 15

// A log is the terms of its entries, and then zeros.
type log [maxSends]uint8

func (l log) len() uint8 {
	if i := slices.Index(l[:], 0); i >= 0 {
		return uint8(i)
	}
	return maxSends
}

func (l log) upTo(n uint8) (prefix log) {
	copy(prefix[:], l[:n])
	return prefix
}

// A record is what one end of a link remembers of a number.
type record struct {
	number, rng, replica, term, last uint8
	// done is set at the leader once it is acknowledged, and at the follower once that has been sent.
	done bool
}

type kind uint8

const (
	appendKind kind = 1 + iota
	ackKind
	noticeKind
)

type packet struct {
	kind kind
	// from and to are boots.
	from, to uint8
	record
	// log is the leader's up to the append's one entry. disk is for the checks alone: the follower's replicas as an acknowledgement left.
	log  log
	disk [ranges]copyOf
}

type copyOf struct {
	replica uint8
	log     log
}

// An end is one process, and its link to the boot that it believes in.
type end struct {
	boot, peer uint8
	records    [maxSends]record
}

func (e *end) find(number uint8) int {
	return slices.IndexFunc(e.records[:], func(r record) bool { return r.number == number })
}

type leading struct {
	term, replica uint8
	log           log
	// matched is how much the follower is counted for, and committed how much is so.
	matched, committed uint8
}

type following struct {
	copyOf
	term, committed uint8
	durable         log
}

type state struct {
	leader, follower end
	nextNumber       uint8
	leads            [ranges]leading
	follows          [ranges]following
	network          [maxPackets]packet
	sends, faults    uint8
}

func initial(sends, faults uint8) state {
	s := state{leader: end{boot: 1, peer: 1}, follower: end{boot: 1, peer: 1}, nextNumber: 1, sends: sends, faults: faults}
	for r := range ranges {
		s.leads[r], s.follows[r] = leading{term: 1, replica: 1}, following{copyOf: copyOf{replica: 1}}
	}
	return s
}

// put keeps the network in order, so that equal sets are equal states. It panics if that is full.
func (s *state) put(p packet) {
	if n := slices.Index(s.network[:], packet{}); !slices.Contains(s.network[:], p) {
		s.network[n] = p
		slices.SortStableFunc(s.network[:n+1], func(a, b packet) int {
			return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.number, b.number))
		})
	}
}

// A guard is one thing that the code does to keep R40.
type guard string

const (
	oneNumber      guard = "a number says nothing of those before it"
	afterSync      guard = "an acknowledgement waits for the log"
	wholeAppend    guard = "an append that is cut short loses its number"
	sameTerm       guard = "an acknowledgement counts only in its append's term"
	sameReplica    guard = "a number is of one replica"
	forThisBoot    guard = "a frame is for one boot"
	fromThatBoot   guard = "a link hears one boot"
	freshNumbers   guard = "a new link begins after all its worker's numbers"
	onlyCommitted  guard = "a notice is only of what is committed"
	noticeOneEntry guard = "a notice commits only up to its own append"
)

var guards = []guard{oneNumber, afterSync, wholeAppend, sameTerm, sameReplica, forThisBoot, fromThatBoot, freshNumbers, onlyCommitted, noticeOneEntry}

// A model has every guard but one, or all.
type model struct{ without guard }

func (m model) has(g guard) bool { return m.without != g }

// A move changes a state, and says what is wrong with that, if anything.
type move func(name string, change func(*state) error)

func (m model) moves(s *state, move move) {
	for r := range uint8(ranges) {
		l := s.leads[r]
		for index := uint8(1); s.sends > 0 && index <= l.log.len()+1; index++ {
			move("send", func(s *state) error { m.send(s, r, index); return nil })
		}
		if n := l.log.len(); n > l.committed && l.log[n-1] == l.term {
			move("commit with others", func(s *state) error { s.leads[r].committed = n; return nil })
		}
		if f := s.follows[r]; f.log.upTo(l.committed) != l.log.upTo(l.committed) {
			move("snapshot", func(s *state) error {
				state := l.log.upTo(l.committed)
				s.follows[r] = following{copyOf{f.replica, state}, l.term, l.committed, state}
				return nil
			})
		}
	}
	for _, p := range s.network {
		switch p.kind {
		case appendKind:
			move("take an append", func(s *state) error { m.takeAppend(s, p, true); return nil })
			move("take none of its entries", func(s *state) error { m.takeAppend(s, p, false); return nil })
		case ackKind:
			move("take an acknowledgement", func(s *state) error { return m.takeAck(s, p) })
		case noticeKind:
			move("take a notice", func(s *state) error { return m.takeNotice(s, p) })
		}
	}
	for _, r := range s.leader.records {
		if l := s.leads[r.rng]; r.done && r.term == l.term && (r.last <= l.committed || !m.has(onlyCommitted)) {
			move("notify", func(s *state) error {
				s.put(packet{kind: noticeKind, from: s.leader.boot, to: s.leader.peer, record: record{number: r.number}})
				return nil
			})
		}
	}
	move("sync", func(s *state) error {
		for r := range s.follows {
			s.follows[r].durable = s.follows[r].log
		}
		acknowledge(s)
		return nil
	})
	if s.leader.peer != s.follower.boot {
		move("the leader hears of a boot", func(s *state) error { m.relink(s, s.follower.boot); return nil })
	}
	if s.follower.peer != s.leader.boot {
		move("the follower hears of a boot", func(s *state) error { s.follower = end{boot: s.follower.boot, peer: s.leader.boot}; return nil })
	}
	if s.faults > 0 {
		m.faults(s, func(name string, change func(*state)) {
			move(name, func(s *state) error { s.faults--; change(s); return nil })
		})
	}
}

func (m model) faults(s *state, fault func(string, func(*state))) {
	elect := func(l *leading) { l.term, l.log, l.matched = l.term+1, l.log.upTo(l.committed), 0 }
	for r := range ranges {
		fault("a new term", func(s *state) { elect(&s.leads[r]) })
		fault("a new replica", func(s *state) {
			l := &s.leads[r]
			l.replica, l.matched = l.replica+1, 0
			s.follows[r] = following{copyOf: copyOf{replica: l.replica}}
		})
	}
	fault("the leader restarts", func(s *state) {
		s.leader, s.nextNumber = end{boot: s.leader.boot + 1, peer: s.leader.peer}, 1
		for r := range s.leads {
			elect(&s.leads[r])
		}
	})
	for _, empty := range []bool{false, true} {
		fault("the follower restarts", func(s *state) {
			s.follower = end{boot: s.follower.boot + 1, peer: s.follower.peer}
			for r := range s.follows {
				f := &s.follows[r]
				if f.committed = 0; empty {
					f.durable, f.term = log{}, 0
				}
				f.log = f.durable
			}
		})
	}
	fault("the leader believes in another boot for a moment", func(s *state) { m.relink(s, s.leader.peer) })
	fault("the follower believes in another boot for a moment", func(s *state) { s.follower.records = [maxSends]record{} })
}

func (m model) relink(s *state, boot uint8) {
	if s.leader = (end{boot: s.leader.boot, peer: boot}); !m.has(freshNumbers) {
		s.nextNumber = 1
	}
}

// send sends one entry, and proposes it first if it is after the last.
func (m model) send(s *state, rng, index uint8) {
	l := &s.leads[rng]
	if index > l.log.len() {
		l.log[index-1] = l.term
	}
	r := record{number: s.nextNumber, rng: rng, replica: l.replica, term: l.term, last: index}
	s.leader.records[s.leader.find(0)] = r
	s.put(packet{kind: appendKind, from: s.leader.boot, to: s.leader.peer, record: r, log: l.log.upTo(index)})
	s.nextNumber, s.sends = s.nextNumber+1, s.sends-1
}

func (m model) hears(e *end, p packet) bool {
	return (p.to == e.boot || !m.has(forThisBoot)) && (p.from == e.peer || !m.has(fromThatBoot))
}

func (m model) takeAppend(s *state, p packet, whole bool) {
	e, f := &s.follower, &s.follows[p.rng]
	if !m.hears(e, p) || p.replica != f.replica || p.term < f.term {
		return
	}
	if f.term = p.term; f.log.upTo(p.last-1) != p.log.upTo(p.last-1) || !whole && m.has(wholeAppend) {
		return // it answers with a message
	}
	if whole && f.log.upTo(p.last) != p.log {
		f.log = p.log
	}
	if at := e.find(0); at == 0 || at > 0 && e.records[at-1].number < p.number {
		if e.records[at] = p.record; !m.has(afterSync) {
			acknowledge(s)
		}
	}
}

func acknowledge(s *state) {
	e := &s.follower
	for i, r := range e.records {
		if r.number != 0 && !r.done {
			ack := packet{kind: ackKind, from: e.boot, to: e.peer, record: record{number: r.number}}
			for rng, f := range s.follows {
				ack.disk[rng] = copyOf{f.replica, f.durable}
			}
			if e.records[i].done = true; r.replica == s.follows[r.rng].replica { // or it would speak for a replica that is gone
				s.put(ack)
			}
		}
	}
}

func (m model) takeAck(s *state, p packet) error {
	e := &s.leader
	for i, r := range e.records {
		if !m.hears(e, p) || r.number == 0 || r.number > p.number || r.number < p.number && m.has(oneNumber) {
			continue
		}
		e.records[i].done = true
		l := &s.leads[r.rng]
		if r.term != l.term && m.has(sameTerm) || r.replica != l.replica && m.has(sameReplica) || r.last > l.log.len() {
			continue
		}
		l.matched = max(l.matched, r.last)
		if had := p.disk[r.rng]; p.from != e.peer || had.replica != l.replica || had.log.upTo(r.last) != l.log.upTo(r.last) {
			return fmt.Errorf("replica %d of boot %d counts for %v, but boot %d had %v", l.replica, e.peer, l.log.upTo(r.last), p.from, had)
		}
	}
	return nil
}

func (m model) takeNotice(s *state, p packet) error {
	at := s.follower.find(p.number)
	if !m.hears(&s.follower, p) || at < 0 {
		return nil
	}
	r := s.follower.records[at]
	f, l := &s.follows[r.rng], s.leads[r.rng]
	if r.term != f.term || r.replica != f.replica && m.has(sameReplica) {
		return nil
	}
	if f.committed = max(f.committed, r.last); !m.has(noticeOneEntry) {
		f.committed = f.log.len()
	}
	if f.committed > l.committed || f.log.upTo(f.committed) != l.log.upTo(f.committed) {
		return fmt.Errorf("the follower commits %d of %v, but %v is committed", f.committed, f.log, l.log.upTo(l.committed))
	}
	return nil
}
