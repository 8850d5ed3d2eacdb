package replay

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

// surelyKept is how long after its first call an undated request ID is used again.
const surelyKept = RequestKeep - 20*time.Second

func (c caller) writeOne() {
	o, s := c.newOp(single, "write"), c.step(true)
	defer c.readAfter(o)
	for s.Kind == seampb.Step_READ || s.End != nil {
		s = c.step(true)
	}
	o.txn = &seampb.Txn{Then: []*seampb.Step{s}}
	if c.IntN(3) == 0 {
		o.txn.Checks = []*seampb.Check{{Key: s.Key, Condition: c.condition(s.Key, false)}}
	}
	if c.publicly {
		o.makePublic()
	}
	if c.IntN(3) > 0 || c.cfg().TimeMayJump || o.public {
		c.giveName(o)
		c.insist(o)
		return
	}
	// With neither a name nor a receipt, the client's own retries must find its fate.
	if a := c.send(c.client(), o, time.Minute); errors.Is(a.err, client.ErrUnknownOutcome) {
		c.giveUp(o, a.err)
	} else {
		c.checkError(o, a.err)
		c.conclude(o, a, false)
	}
}

func (c caller) transact() {
	o := c.newOp(commit, "commit")
	defer c.readAfter(o)
	if o.txn = c.transaction(true); c.publicly {
		o.makePublic()
	}
	if c.IntN(4) > 0 {
		c.giveName(o)
		c.insist(o)
		return
	}
	c.giveReceipt(o)
	a := c.sendRoughly(o)
	c.checkError(o, a.err)
	c.conclude(o, a, errors.Is(a.err, client.ErrUnknownOutcome))
}

func (c caller) checkError(o *op, err error) {
	forgottenEarly := errors.Is(err, client.ErrForgotten) && o.name != "" && c.now()-o.call < surelyKept && !c.cfg().TimeMayJump
	if err != nil && !mayHappen(err) || forgottenEarly {
		c.fail(checkError, "%v\n%v", o, err)
	}
}

// conclude records a write that is sent only once. One that neither happened nor is in doubt
// is left out of the model, so any trace of it makes some answer wrong.
func (c caller) conclude(o *op, a answer, doubt bool) {
	if a.ts != 0 {
		o.ts, o.got, o.answered, o.ret = a.ts, a.text, a.err == nil, c.now()
		c.keep(o)
	} else if doubt {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.doubtful = append(c.doubtful, o)
	}
}

// insist repeats a named write until its fate is known.
func (c caller) insist(o *op) {
	for doubt := false; ; {
		answers, firsts := c.sendOnceOrTwice(o), 0
		for _, a := range answers {
			c.checkError(o, a.err)
			c.dropDate(o, a.err)
			doubt = doubt || errors.Is(a.err, client.ErrUnknownOutcome)
			if a.ts == 0 {
				continue
			}
			if o.ts != 0 && (o.ts != a.ts || o.answered && a.err == nil && o.got != a.text) {
				c.fail(checkOnce, "%v\nwas also answered at %d: %s", o, a.ts, difference(a.text, o.got))
			}
			o.ts, o.ret = a.ts, c.now()
			if a.err == nil {
				o.got, o.answered = a.text, true
			}
			if o.kind == commit && !a.replayed {
				firsts++
			}
		}
		if firsts > 1 {
			c.fail(checkOnce, "two calls say that they were the first: %v", o)
		}
		switch {
		case o.ts != 0:
			c.keep(o)
			return
		case !doubt && c.IntN(2) == 0:
			c.tally("given up, as nothing changed")
			return
		case c.now()-o.call > RequestKeep || c.ctx.Err() != nil:
			c.giveUp(o, answers[0].err)
			return
		case c.moving.Load():
			c.pause(100 * time.Millisecond)
		}
	}
}

// dropDate is for a caller who knows that a salvage has lost nothing. Its span refuses an earlier date even once the doubt is cleared.
func (c caller) dropDate(o *op, err error) {
	if c.moved.Load() && errors.Is(err, client.ErrForgotten) {
		o.date = 0
	}
}

// sendOnceOrTwice now and then sends a write from two callers at once.
func (c caller) sendOnceOrTwice(o *op) []answer {
	answers := make([]answer, 1+c.IntN(8)/7)
	var wg sync.WaitGroup
	for i := range answers {
		twin := caller{Recorder: c.Recorder, Rand: rand.New(rand.NewPCG(c.Uint64(), 0))}
		wg.Go(func() { answers[i] = twin.sendRoughly(o) })
	}
	wg.Wait()
	return answers
}

// someNamed returns a named write that was answered, and its age. It favors the recent ones.
func (c caller) someNamed() (*op, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.named) == 0 {
		return nil, 0
	}
	o := c.named[len(c.named)-1-c.IntN(1+c.IntN(len(c.named)))]
	return o, c.now() - o.call
}

// repeatOld makes a write again that was answered some time ago. A dated one may be of any age.
func (c caller) repeatOld() {
	o, age := c.someNamed()
	if o == nil || o.date == 0 && age > surelyKept {
		return
	}
	switch a := c.send(c.client(), o, callTimeout); {
	case a.ts != 0 && a.ts != o.ts, a.err == nil && (a.text != o.got || o.kind == commit && !a.replayed):
		c.fail(checkOnce, "%v\nrepeated after %v, at %d, replayed %v: %s", o, age, a.ts, a.replayed, difference(a.text, o.got))
	case a.err == nil:
		c.tally("repeat")
	case a.ts != 0 && c.now()-o.call < age+callTimeout/2: // It was found to have happened, and time did not run out.
		c.fail(checkFirstAnswer, "%v\nrepeated after %v: %v", o, age, a.err)
	case !mayHappen(a.err):
		c.fail(checkError, "%v\nrepeated after %v: %v", o, age, a.err)
	case age > RequestKeep:
		c.tally("repeat of a dated ID that has expired")
	}
}

// reuseID sends a different write under a request ID that is taken. It must change nothing.
func (c caller) reuseID() {
	first, age := c.someNamed()
	if first == nil || age > surelyKept {
		return
	}
	o, key := c.newOp(first.kind, "reuse of an ID"), first.txn.Then[0].Key
	o.name, o.date = first.name, first.date
	o.txn = &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: key, Value: []byte("reused")}}}
	switch a := c.sendRoughly(o); {
	case a.ts != 0:
		c.fail(checkOnce, "%v\nwas answered at %d, though its ID is that of\n%v", o, a.ts, first)
	case errors.Is(a.err, client.ErrInvalid):
		c.tally(o.how)
	default:
		c.checkError(o, a.err)
	}
}

// archive deletes a span under a request ID. Then it may use that ID for the span that
// is left without the first piece, which must be refused or be deleted afresh.
func (c caller) archive() {
	o := c.newOp(piece, "piece")
	o.span = spanOf(c.anySpan())
	c.giveName(o)
	pieces, err := c.deleteSpan(o, nil)
	if err != nil {
		c.giveUp(o.after(pieces), err)
		return
	}
	if len(pieces) < 2 || c.now()-o.call > RequestKeep/2 {
		return
	}
	rest := c.newOp(piece, "piece under a reused ID")
	rest.name, rest.date, rest.span = o.name, o.date, span{string(pieces[o.span.start].End), o.span.end}
	if again, err := c.deleteSpan(rest, pieces); errors.Is(err, client.ErrInvalid) {
		c.tally("reuse of a span's ID")
	} else if err != nil {
		c.giveUp(rest.after(again), err)
	}
}

// after returns the rest of a span delete. Its pieces go one by one, so only the first of that can have happened.
func (o *op) after(pieces map[string]client.Piece) *op {
	start := o.span.start
	for _, p := range pieces {
		start = max(start, string(p.End))
	}
	return o.deleting([]byte(start), []byte(o.span.end))
}

// deleteSpan repeats a span delete until it has succeeded twice, and returns its pieces by their starts.
// Every repeat must find the same ones, and none of those of another delete that had its ID.
func (c caller) deleteSpan(o *op, others map[string]client.Piece) (map[string]client.Piece, error) {
	pieces := map[string]client.Piece{}
	each := client.EachPiece(func(p client.Piece) error {
		was, seen := pieces[string(p.Start)]
		pieces[string(p.Start)] = p
		switch {
		case seen && (was.Timestamp != p.Timestamp || string(was.End) != string(p.End)):
			c.fail(checkOnce, "%v\nthe piece from %q was to %q at %d, and then to %q at %d", o, p.Start, was.End, was.Timestamp, p.End, p.Timestamp)
		case seen:
		case others[string(p.Start)].Timestamp == p.Timestamp:
			c.fail(checkOnce, "%v\nwas given the piece from %q at %d, which is another span's", o, p.Start, p.Timestamp)
		default:
			done := o.deleting(p.Start, p.End)
			done.ts, done.ret = p.Timestamp, c.now()
			c.keep(done)
		}
		return nil
	})
	for successes := 0; successes < 2; {
		var err error
		c.within(1+c.upTo(1<<c.IntN(32)), o, func(ctx context.Context) {
			_, err = c.client().DeleteSpan(ctx, []byte(o.span.start), []byte(o.span.end), append(o.naming(), each)...)
		})
		if c.dropDate(o, err); err == nil {
			successes++
			c.pause(300 * time.Millisecond)
		} else if !mayHappen(err) && (!c.moving.Load() || errors.Is(err, client.ErrInvalid)) || c.now()-o.call > RequestKeep || c.ctx.Err() != nil {
			return pieces, err
		}
	}
	return pieces, nil
}
