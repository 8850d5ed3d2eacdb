package coordinator

import (
	"time"

	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Transactions whose spans meet cannot each have a lock. So the oldest takes the others with it, as a party, which
// locks all their spans as if it were one transaction. They then run in turn, in one batch. This file says who
// goes with whom, and no answer depends on it. journal/bugs/bug-crowded-scans-and-transactions.md has the gain and the cost.

const (
	// A party has no more different keys and spans than one transaction may, and its followers bring at most followerBytes of those.
	mostMembers, followerBytes = 256, 32 << 10
	// mostSurveyors bounds the session's followers that read their spans, since each keeps what it has read.
	mostSurveyors = 32
)

// A party is the one owner of some pieces. Its first member leads it.
type party struct {
	// members have pieces, and have not run.
	members []*Transaction
	// shared is set if it has ever had more than one.
	shared bool
	// begun is set once one has run.
	begun bool
	// Its leader waits for the others' surveys until goAt, unless that is 0.
	formedAt, goAt time.Duration
}

// A gathering is a party that is being chosen.
type gathering struct {
	members []*Transaction
	spans   cover
	legs    map[legName]bool
	bytes   int
	stores  steps.Flags
}

type legName struct {
	key, end string
	isSpan   bool
}

func nameOf(l *plan.Leg) legName { return legName{string(l.Key), string(l.End), l.IsSpan()} }

// gather returns a transaction with spans, and then those younger ones that may go with it.
func (s *session) gather(t *Transaction, younger []*Transaction, older *claims) []*Transaction {
	g := gathering{legs: map[legName]bool{}}
	g.add(t)
	g.bytes = 0
	surveyors := s.surveyors()
	for _, m := range younger {
		if t.alone || len(g.members) == mostMembers {
			break
		} else if !m.hasSpans || m.joined || m.done || m.alone || m.notBefore > s.now || !g.spans.meetsLegOf(m) {
			continue
		}
		if surveys := m.surveys(); (!surveys || surveyors < mostSurveyors) && !older.meet(m) && g.hasRoomFor(m) {
			if g.add(m); surveys {
				surveyors++
			}
		}
	}
	return g.members
}

func (s *session) surveyors() (n int) {
	for _, t := range s.active {
		if t.party != nil && t.party.members[0] != t && t.surveys() {
			n++
		}
	}
	return n
}

// hasRoomFor also keeps apart those that need different room on the disks, or a Lock that is refused for one would fail the other.
func (g *gathering) hasRoomFor(t *Transaction) bool {
	legs, bytes := len(g.legs), g.bytes
	for i := 0; i < len(t.plan.Legs) && legs <= plan.MaxLegs && bytes <= followerBytes; i++ {
		if l := &t.plan.Legs[i]; !g.legs[nameOf(l)] {
			legs, bytes = legs+1, bytes+len(l.Key)+len(l.End)
		}
	}
	return legs <= plan.MaxLegs && bytes <= followerBytes && (t.stores == g.stores || t.stores == 0 || g.stores == 0)
}

func (g *gathering) add(t *Transaction) {
	g.members, g.spans, g.stores = append(g.members, t), g.spans.union(t.spans), g.stores|t.stores
	for i := range t.plan.Legs {
		if l := &t.plan.Legs[i]; !g.legs[nameOf(l)] {
			g.legs[nameOf(l)], g.bytes = true, g.bytes+len(l.Key)+len(l.End)
		}
	}
}

// hasItsTurn reports whether a transaction that has all it needs may run. A follower never runs before its
// leader, which would cost that its locks. A leader waits only for surveys, and only as long again as it has taken.
func (s *session) hasItsTurn(t *Transaction) bool {
	p := t.party
	if p == nil || p.begun {
		return true
	} else if p.members[0] != t {
		return false
	}
	waits := false
	for _, m := range p.members[1:] {
		waits = !m.done && m.hasLocks() && !s.isSurveyed(m) || waits
	}
	if p.goAt == 0 {
		p.goAt = s.now + max(s.patience(), s.now-p.formedAt)
	}
	if waits = waits && s.now < min(p.goAt, t.Deadline-(t.Deadline-p.formedAt)/2); waits {
		s.wakeAt = min(s.wakeAt, p.goAt)
	}
	return !waits
}

func (t *Transaction) hasLocks() bool {
	for l, wants := range t.slots {
		if !l.serves(wants) {
			return false
		}
	}
	return true
}

// goAlone has a transaction start again, in a party of its own. It returns false.
func (s *session) goAlone(t *Transaction) bool {
	t.leave()
	t.alone, t.since, s.news = true, s.now, true
	return false
}
