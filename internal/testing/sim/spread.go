package sim

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// FirstSpreadSeed and the billion seeds after it run with Config.Spread.
const FirstSpreadSeed = 71_000_000_000

var spreadMixes = []mix{
	{transactions: true, spread: true},
	{transactions: true, spread: true, feeds: true},
	{transactions: true, spread: true, backup: true},
	{transactions: true, spread: true, clock: true, cold: true},
	{transactions: true, spread: true, damage: true},
	{transactions: true, spread: true, mistakes: true},
	{transactions: true, spread: true, feeds: true, floors: true, clock: true},
}

const (
	addLocks = "add locks granted"
	sentBack = "transactions sent back for a contended key"
)

// spreadBurst has several coordinators take transfers on the same few accounts at once.
func (w *transfers) spreadBurst() {
	c := w.c
	for range 2 + c.rnd.IntN(3) {
		co := w.coordinator()
		if running := c.running(); len(running) > 0 && c.chance(0.6) {
			co = pick(c, running...).Coordinator()
		}
		if w.open < 2*maxTransacting {
			w.submit(co, pick(c, w.transfer, w.payment, w.payment, w.payment, w.program)())
		}
	}
}

// payment has only quiet adds, on busy keys, and perhaps a condition on another.
func (w *transfers) payment() *seampb.Txn {
	c, txn := w.c, w.transfer()
	for _, s := range txn.Then {
		s.Key, s.WantValue = w.keyAt((w.hot+c.rnd.IntN(3))%len(c.config.Keys)), false
		if s.Floor != nil {
			s.Floor = new(w.floorFor(s.Key) - pick[int64](c, 0, 0, 200))
		}
	}
	if key := w.keyAt(w.position()); c.chance(0.2) {
		txn.Checks = []*seampb.Check{{Key: key, Condition: w.condition(w.seen[string(key)])}}
	}
	return txn
}

// In the hundred million seeds from firstSwitchingSeed, a coordinator begins and ceases to share while transactions are under way, as a node's does with its load.
const firstSwitchingSeed, switchEvery = FirstSpreadSeed + 500_000_000, 20 * time.Millisecond

// share has most transactions take add locks, if the cluster spreads them. Some wait for a busy key, and some are sent back.
func (t *txnCall) share() {
	if c := t.c; c.config.Spread && c.config.Seed/1e8 == firstSwitchingSeed/1e8 && c.chance(0.8) {
		t.co.logic.Shares = (uint64(c.now/switchEvery)+t.co.id)%3 != 0
	} else if t.co.Shares || c.config.Spread && c.chance(0.9) {
		t.transaction.ShareKeys(t.co.Yields || c.config.Spread && c.chance(0.5))
	}
}

func (c *Cluster) countAddLocks(reply *seampb.StepReply) {
	for g := range steps.Grants(reply.Grants) {
		if g.Adds {
			c.counts.note(addLocks)
		}
	}
}
