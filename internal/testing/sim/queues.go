package sim

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// FirstQueueSeed and the billion seeds after it run with Config.Queues.
const FirstQueueSeed = 58_000_000_000

const queuedSpans = "transactions that queued for a span"

// startQueues has transactions queue at one coordinator for spans that overlap, while those are filled, scanned and split.
// Random transactions seldom meet there: each takes its span soon, and has it to itself.
func (w *transfers) startQueues() {
	w.mortality, w.c.ScansLock = 0.01, true
	w.repeat(100*time.Millisecond, w.burst)
	w.repeat(pick[time.Duration](w.c, 10, 30)*time.Millisecond, w.fill)
}

// stretch is how many keys a queue's spans have at most.
const stretch = 4

// fill puts a key, and then has a queue form around it.
func (w *transfers) fill() {
	if w.open > maxTransacting/2 {
		return
	}
	first := w.c.rnd.IntN(len(w.c.config.Keys) - 2*stretch)
	put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: w.newValue()}
	w.send(&seampb.Write{Key: w.keyAt(first + 2*stretch - 1), Mutation: put}, func() { w.queueUp(first) })
	w.change()
}

func (w *transfers) newValue() []byte {
	w.serial++
	return fmt.Append(nil, w.serial*1000)
}

// queueUp takes two stretches of keys. Each transaction has a span in one, and may have a key in the other, so they wait for each other in any order.
func (w *transfers) queueUp(first int) {
	c, co := w.c, w.coordinator()
	key := func(of, i int) []byte { return w.keyAt(first + of*stretch + i) }
	soon := func(times int, fn func()) {
		for range times {
			c.After(c.between(10*time.Microsecond, pick(c, 200*time.Microsecond, 4*c.config.Pace.Link.Usual)), func() {
				if !w.stopped && co.alive() {
					fn()
				}
			})
		}
	}
	soon(1, func() {
		c.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key(1, stretch/2)}}, w.drawTimeout(), nil)
	})
	soon(c.rnd.IntN(3), func() {
		c.Scan(&scan.Scan{Span: keys.Span{Start: key(0, 0), End: key(2, 0)}, Shape: seampb.Read_COUNT}, time.Second, nil)
	})
	soon(3+c.rnd.IntN(4), func() {
		of := pick(c, 0, 1, 1)
		span := &seampb.Step{Kind: pick(c, seampb.Step_READ, seampb.Step_DELETE), Key: key(of, pick(c, 0, stretch/2)), End: key(of, stretch), WantValue: true}
		txn := &seampb.Txn{Then: []*seampb.Step{span}}
		if c.chance(0.5) {
			txn.Then = append(txn.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: key(1-of, c.rnd.IntN(stretch)), Value: w.newValue()})
		}
		if c.chance(0.7) {
			txn.Checks, txn.Otherwise = []*seampb.Check{{Key: span.Key, End: span.End, Condition: w.condition(nil)}}, txn.Then
		}
		c.counts.note(queuedSpans)
		w.submit(co, txn)
	})
}
