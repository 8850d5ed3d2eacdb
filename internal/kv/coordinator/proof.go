package coordinator

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/steps"
)

// A record shows that a transaction has committed, and not that its other parts have applied. So nobody is
// answered from a record until the range of each key that the transaction changed has borne it out (R32).

const (
	// So many questions may be under way for one proof, and to one range. One that is away thus ties up only a few callers.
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
	// asked counts the questions that are under way, by their ranges' IDs.
	asked map[uint64]int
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
	for e := range t.plan.Effects(first) {
		if t.Strict && e.Did != steps.Named && !t.grantSettles(e, first.Timestamp) {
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
	return !e.IsSpan() && slices.ContainsFunc(t.uses, func(u use) bool {
		l := u.slot
		return l != nil && bytes.Equal(l.Key, e.Key) && (e.Did == steps.Wrote && l.cell.Modified == ts || l.memory.lacksHistory(ts))
	})
}

// lacksHistory goes by the records of generated IDs, which last as long as the history.
func (m *memory) lacksHistory(ts int64) bool { return ts <= m.Generated }

func (c *Coordinator) prove(p *proof, then func(*seampb.Error)) {
	p.then = then
	if c.askMore(p); p.then != nil {
		c.proofs.open, c.expireAt = append(c.proofs.open, p), min(c.expireAt, p.deadline)
	}
}

// askMore sends as many questions as it may, and ends a proof that has none under way.
func (c *Coordinator) askMore(p *proof) {
	for len(p.left) > 0 && p.asking < questionsPerProof {
		e := p.left[0]
		of := c.cluster.Range(e.Key)
		if c.proofs.asked[of.GetId()] >= questionsPerRange {
			break
		} else if e.IsSpan() && keys.CompareEnds(of.GetEnd(), e.End) < 0 {
			p.left[0].Key, e.End = of.End, of.End
		} else {
			p.left = p.left[1:]
		}
		c.ask(p, e, of.GetId())
	}
	if p.asking == 0 && len(p.left) > 0 {
		p.end(errUnproved)
	} else if p.asking == 0 {
		p.end(nil)
	}
}

func (c *Coordinator) ask(p *proof, e steps.Effect, rangeID uint64) {
	p.asking++
	c.proofs.asked[rangeID]++
	subject := &seampb.Subject{Timestamp: p.timestamp, Deleted: e.Did == steps.Deleted, End: e.End}
	question := &seampb.Write{Key: e.Key, Mutation: new(seampb.Mutation), Asks: true, Subject: subject}
	c.cluster.Send(&seampb.Request{Write: question, Admin: p.admin}, nil, func(resp *seampb.Response) {
		if c.proofs.asked[rangeID]--; c.proofs.asked[rangeID] == 0 {
			delete(c.proofs.asked, rangeID)
		}
		p.asking, p.deadline = p.asking-1, max(p.deadline, c.cluster.Mono()+p.allowance)
		switch state := resp.Request.GetState(); {
		case p.then == nil:
		case resp.Error != nil:
			p.end(errUnproved)
		case state == seampb.RequestStatus_PARTIAL:
			e.Key = resp.Request.Resume
			p.left = append(p.left, e)
		case state != seampb.RequestStatus_APPLIED:
			p.end(errNotBorneOut)
		}
		c.askMore(p)
	})
}

func (c *Coordinator) expireProofs() {
	c.proofs.open = slices.DeleteFunc(c.proofs.open, func(p *proof) bool {
		if c.now >= p.deadline {
			p.end(errUnproved)
		} else if p.then != nil {
			c.expireAt = min(c.expireAt, p.deadline)
		}
		return p.then == nil
	})
}
