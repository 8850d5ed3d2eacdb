package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// FirstTxnSeed and the billion seeds after it run with Config.Transactions.
const FirstTxnSeed = 8_000_000_000

func transacts(seed uint64) bool { return seed/1e9 == FirstTxnSeed/1e9 }

// maxTransacting bounds the transactions under way, as maxWriting does the writes.
const maxTransacting = 12

// transfers is the part of a workload that makes transactions, on the same keys as the rest.
type transfers struct {
	*workload
	// steady is a coordinator with no store, which outlives any of them.
	steady *Coordinator
	open   int
	// mortality is the share of the transactions whose coordinators die or pause.
	mortality float64
	// sent are those with request IDs, to be sent again.
	sent []*seampb.Txn
}

func (w *workload) startTransfers() {
	t := &transfers{workload: w, steady: w.c.NewCoordinator("steady"), mortality: pick(w.c, 0.02, 0.1, 0.3)}
	if w.c.config.Queues {
		t.startQueues()
	} else if w.c.config.Spread {
		w.repeat(pick[time.Duration](w.c, 5, 15, 60)*time.Millisecond, t.spreadBurst)
	} else {
		w.repeat(pick[time.Duration](w.c, 3, 15, 60)*time.Millisecond, t.burst)
	}
}

// burst sends one coordinator a few transactions at once, or just one.
func (w *transfers) burst() {
	co := w.coordinator()
	for range pick(w.c, 1, 1, 2, 5) {
		w.transact(co)
	}
}

func (w *transfers) transact(co *Coordinator) {
	c := w.c
	if w.open < maxTransacting {
		w.submit(co, pick(c, w.transfer, w.transfer, w.program)())
	}
}

// submit may give the transaction a request ID, or send an earlier one again in its place.
func (w *transfers) submit(co *Coordinator, txn *seampb.Txn) {
	c := w.c
	switch {
	case len(w.sent) > 0 && c.chance(0.15):
		txn = w.sent[len(w.sent)-1-c.rnd.IntN(min(len(w.sent), pick(c, 1, 20)))]
	case c.chance(0.4):
		txn.RequestId = fmt.Appendf(nil, "%s/%d", w.keyAt(w.position()), c.rnd.Uint32())
		if w.sent = append(w.sent, txn); c.config.WrongClock {
			w.sent = nil // its IDs are soon forgotten
		}
	}
	if slices.ContainsFunc(slices.Concat(txn.Then, txn.Otherwise), func(s *seampb.Step) bool { return c.history.Doubts(s.Key) >= 2*maxDoubts }) {
		return
	}
	w.open++
	co.Transact(txn, w.drawTimeout()+time.Second, func(response *seampb.Response) {
		w.open--
		w.remember(response)
	})
}

// coordinator mostly returns the first node's, as clients would. Otherwise it is a rival, which may die, or pause, at any step.
func (w *transfers) coordinator() *Coordinator {
	c := w.c
	if running := c.running(); !c.chance(w.mortality) {
		if len(running) == 0 || c.chance(0.2) {
			return w.steady
		}
		return pick(c, running[0], running[0], running[0], pick(c, running...)).Coordinator()
	}
	co := c.NewCoordinator("mortal")
	co.Home = w.keyAt(w.position())
	co.events, co.fate = 1+c.rnd.IntN(14), func() {
		if c.chance(0.6) {
			c.counts.fault("caller dies")
			c.After(0, co.Kill)
			co.dead = true
		} else {
			c.counts.fault("caller pauses")
			co.pausedUntil = c.now + c.between(50*time.Millisecond, pick(c, time.Second, 20*time.Second))
		}
	}
	return co
}

// transfer moves an amount among a few accounts, mostly by adds that can share a version. One may be in several legs.
func (w *transfers) transfer() *seampb.Txn {
	c, txn := w.c, new(seampb.Txn)
	for sum, legs := int64(0), 2+c.rnd.IntN(2); len(txn.Then) < legs; {
		s := &seampb.Step{Kind: seampb.Step_ADD, Key: w.keyAt(w.position()), Delta: -sum, WantValue: c.chance(0.1), MustExist: c.chance(0.1)}
		if len(txn.Then) < legs-1 {
			s.Delta = c.rnd.Int64N(80) - 50
		}
		if c.chance(0.6) {
			s.Floor = new(w.floorFor(s.Key))
		}
		txn.Then, sum = append(txn.Then, s), sum+s.Delta
	}
	return txn
}

// floorFor is often close beneath what a key was last seen to hold.
func (w *transfers) floorFor(key []byte) (floor int64) {
	_, _ = fmt.Sscanf(string(w.seen[string(key)].GetValue()), "%d", &floor)
	return pick(w.c, 0, floor-w.c.rnd.Int64N(100), floor-w.c.rnd.Int64N(100))
}

// program makes a transaction of any checks and steps.
func (w *transfers) program() *seampb.Txn {
	c, txn := w.c, new(seampb.Txn)
	for range c.rnd.IntN(3) {
		check := new(seampb.Check)
		check.Key, check.End = w.extent(0.25)
		check.Condition = w.condition(w.seen[string(check.Key)])
		txn.Checks = append(txn.Checks, check)
	}
	if txn.Then = w.steps(1 + c.rnd.IntN(4)); len(txn.Checks) > 0 {
		txn.Otherwise = w.steps(c.rnd.IntN(3))
	}
	return txn
}

func (w *transfers) extent(spanOdds float64) (key, end []byte) {
	if !w.c.chance(spanOdds) {
		return w.keyAt(w.position()), nil
	}
	key, end = w.span()
	return key, append([]byte{}, end...)
}

func (w *transfers) steps(n int) (steps []*seampb.Step) {
	c := w.c
	for range n {
		s := &seampb.Step{WantValue: c.chance(0.4)}
		s.Key, _ = w.extent(0)
		switch s.Kind = pick(c, seampb.Step_READ, seampb.Step_READ, seampb.Step_PUT, seampb.Step_PUT, seampb.Step_ADD, seampb.Step_DELETE, seampb.Step_TOUCH); s.Kind {
		case seampb.Step_READ, seampb.Step_DELETE:
			s.Key, s.End = w.extent(0.25)
		case seampb.Step_PUT:
			w.serial++
			s.Value = fmt.Appendf(nil, "%0*d", 1+c.rnd.IntN(w.valueBytes), w.serial*1000)
		case seampb.Step_ADD:
			s.Delta, s.Floor = c.rnd.Int64N(100)-50, pick(c, nil, new(w.floorFor(s.Key)))
		}
		if !w.clashes(steps, s) {
			steps = append(steps, s)
		}
	}
	return steps
}

// clashes reports whether a step would write a key twice.
func (w *transfers) clashes(steps []*seampb.Step, s *seampb.Step) bool {
	spanOf := func(s *seampb.Step) keys.Span {
		if s.End == nil {
			return keys.Span{Start: s.Key, End: keys.Next(s.Key)}
		}
		return keys.Span{Start: s.Key, End: s.End}
	}
	return slices.ContainsFunc(steps, func(o *seampb.Step) bool {
		alike := s.Kind == o.Kind && (s.Kind == seampb.Step_DELETE || s.Kind == seampb.Step_ADD)
		return s.Kind != seampb.Step_READ && o.Kind != seampb.Step_READ && !alike && spanOf(s).Overlaps(spanOf(o))
	})
}
