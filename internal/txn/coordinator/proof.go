package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A record shows that a transaction has committed, and not that its other parts have applied. So nobody is
// answered from a record until the range of each key that the transaction changed has borne it out (R32).

const (
	// So many questions may be under way for one proof, and to one range. Others wait in line, unless
	// the range has been silent for silentAfter. So one that is away ties up only a few callers.
	questionsPerProof, questionsPerRange = 16, 128
	// A question about a request ID is given up after statusTimeout with no answer from any range.
	statusTimeout = 8 * time.Second
)

var (
	errUnproved    = &seampb.Error{Message: "the transaction was decided, but not every range has confirmed its part"}
	errNotBorneOut = &seampb.Error{Code: seampb.Error_FORGOTTEN, Message: "the transaction was decided, but a range may have lost its part"}
)

// proofs are a coordinator's.
type proofs struct {
	open []*proof
	// lines are those of the ranges with questions under way, by their IDs.
	lines map[uint64]*rangeLine
}

// A rangeLine has the questions for one range.
type rangeLine struct {
	id      uint64
	asked   int
	waiting []question
	// heard is when the range last answered, or was first asked.
	heard time.Duration
}

// A question is about all of a proof's effects in one range. The first of those is of key.
type question struct {
	*proof
	key, effects []byte
}

// A proof asks the ranges about the effects of one transaction.
type proof struct {
	timestamp int64
	admin     bool
	// left have not been asked about, and asking counts the questions that are under way.
	left   []steps.Effect
	asking int
	// Each answer puts the deadline off, to at least allowance from then.
	deadline, allowance time.Duration
	// then is nil once it has been called.
	then func(*seampb.Error)
}

func (p *proof) end(e *seampb.Error) {
	if then := p.then; then != nil {
		p.then, p.left = nil, nil
		then(e)
	}
}

// Prove takes the status that a range has read from a transaction's record, and responds once with what a caller may be told. Advance must follow.
func (c *Coordinator) Prove(recorded *seampb.RequestStatus, admin bool, respond func(*seampb.Response)) {
	p := &proof{timestamp: recorded.Timestamp, admin: admin, deadline: c.cluster.Mono() + statusTimeout, allowance: statusTimeout}
	for e := range steps.Effects(recorded.Effects) {
		if e.Did != steps.Named {
			p.left = append(p.left, e)
		}
	}
	c.prove(p, func(e *seampb.Error) {
		switch e {
		case nil:
			respond(&seampb.Response{Request: &seampb.RequestStatus{State: recorded.State, Timestamp: recorded.Timestamp}})
		case errNotBorneOut:
			respond(&seampb.Response{Request: &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN}})
		default:
			respond(&seampb.Response{Error: e})
		}
	})
}

// answerOnceProved ends a repeat, which needs its locks no longer.
func (s *session) answerOnceProved(t *Transaction, first *seampb.Outcome, replayed bool) {
	p := &proof{timestamp: first.Timestamp, admin: t.Admin, deadline: t.Deadline}
	effects := t.plan.Effects(first)
	if first.Effects != nil { // only those have receipts
		effects = steps.Effects(first.Effects)
	}
	for e := range effects {
		if e.Did != steps.Named && !t.grantSettles(e, first.Timestamp) {
			p.left = append(p.left, e)
		}
	}
	t.done = true // for the session, which drops it
	s.prove(p, func(e *seampb.Error) {
		if t.done = false; e != nil {
			t.fail(e)
		} else {
			t.answer(first, replayed)
		}
	})
}

// grantSettles reports whether a range could say no more of an effect than its grant has.
func (t *Transaction) grantSettles(e steps.Effect, ts int64) bool {
	leg := t.plan.KeyLeg(e.Key)
	if e.IsSpan() || e.Did == steps.Added || leg < 0 || !t.plan.Legs[leg].Writes {
		return false
	}
	l := t.uses[leg].slot
	return l != nil && !l.adds && (e.Did == steps.Wrote && l.cell.Modified == ts || l.memory.lacksHistory(ts))
}

// lacksHistory goes by the records of generated IDs, which last as long as the history.
func (m *memory) lacksHistory(ts int64) bool { return ts <= m.Generated }

func (c *Coordinator) prove(p *proof, then func(*seampb.Error)) {
	if p.then = then; c.proofs.lines == nil {
		c.proofs.lines = map[uint64]*rangeLine{}
	}
	if c.askMore(p); p.then != nil {
		c.proofs.open, c.expireAt = append(c.proofs.open, p), min(c.expireAt, p.deadline)
	}
}

// askMore puts as many questions as it may, and ends a proof that has none left.
func (c *Coordinator) askMore(p *proof) {
	for len(p.left) > 0 && p.asking < questionsPerProof {
		of := c.cluster.Range(p.left[0].Key)
		l := c.proofs.lines[of.GetId()]
		if l == nil {
			l = &rangeLine{id: of.GetId(), heard: c.cluster.Mono()}
			c.proofs.lines[l.id] = l
		}
		l.waiting, p.asking = append(l.waiting, p.take(keys.Span{Start: of.GetStart(), End: of.GetEnd()})), p.asking+1
		c.moveUp(l)
	}
	if p.asking == 0 {
		p.end(nil)
	}
}

// take makes a question of the effects that begin in a range, as far as its end.
func (p *proof) take(bounds keys.Span) question {
	q, rest := question{proof: p, key: p.left[0].Key}, p.left[:0]
	for _, e := range p.left {
		if !bounds.Contains(e.Key) {
			rest = append(rest, e)
			continue
		} else if e.IsSpan() && keys.CompareEnds(bounds.End, e.End) < 0 {
			rest = append(rest, steps.Effect{Extent: steps.Extent{Key: bounds.End, End: e.End}, Did: e.Did})
			e.End = bounds.End
		}
		q.effects = steps.AppendEffect(q.effects, e)
	}
	p.left = rest
	return q
}

// moveUp sends the questions that a line has room for, and fails the rest if its range is silent.
func (c *Coordinator) moveUp(l *rangeLine) {
	silent := c.cluster.Mono()-l.heard > c.stretch(silentAfter)
	for len(l.waiting) > 0 && (l.asked < questionsPerRange || silent) {
		q := l.waiting[0]
		if l.waiting = l.waiting[1:]; l.asked == questionsPerRange {
			q.end(errUnproved)
		} else if q.then != nil {
			c.ask(l, q)
		}
	}
	if l.asked == 0 {
		delete(c.proofs.lines, l.id)
	}
}

func (c *Coordinator) ask(l *rangeLine, q question) {
	l.asked++
	w := &seampb.Write{Key: q.key, Mutation: new(seampb.Mutation), Asks: true, Subject: &seampb.Subject{Timestamp: q.timestamp, Effects: q.effects}}
	c.cluster.Send(&seampb.Request{Write: w, Admin: q.admin}, nil, func(resp *seampb.Response) {
		if l.asked--; resp.Error == nil {
			l.heard = c.cluster.Mono()
		}
		q.asking, q.deadline = q.asking-1, max(q.deadline, l.heard+q.allowance)
		switch {
		case q.then == nil:
		case resp.Error != nil:
			q.end(errUnproved)
		case resp.Request.GetState() != seampb.RequestStatus_APPLIED:
			q.end(errNotBorneOut)
		default:
			q.left = slices.AppendSeq(q.left, steps.Effects(resp.Request.Effects))
		}
		c.moveUp(l)
		c.askMore(q.proof)
	})
}

func (c *Coordinator) expireProofs() {
	for _, id := range slices.Sorted(maps.Keys(c.proofs.lines)) {
		c.moveUp(c.proofs.lines[id])
	}
	c.proofs.open = slices.DeleteFunc(c.proofs.open, func(p *proof) bool {
		if c.now >= p.deadline {
			p.end(errUnproved)
		} else if p.then != nil {
			c.expireAt = min(c.expireAt, p.deadline)
		}
		return p.then == nil
	})
}
