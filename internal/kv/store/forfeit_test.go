package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

// forfeit has the stores follow an operator who gives up writes, a while from now.
func (c *stepped) forfeit() {
	c.run(5 * time.Second)
	for _, s := range c.stores {
		s.noteLineage([]uint64{seampb.ForfeitID(s.Wall())})
	}
}

func (c *stepped) expectTooOld(key string, at int64) {
	c.t.Helper()
	read := &seampb.Request{Read: &seampb.Read{Key: []byte(key), Mode: seampb.Read_AT, Timestamp: at}}
	for i, s := range c.stores {
		if answer := c.answerOf(s, read); answer.Error.GetCode() != seampb.Error_TOO_OLD {
			c.t.Errorf("store %d answers a read of %q from before the forfeit with %v", i, key, answer)
		}
	}
}

// The range has closed that time, as backups do that serve for a while, and logs nothing afterwards.
func TestIdleRangeRefusesReadsFromBeforeAForfeit(t *testing.T) {
	t.Parallel()
	c := newStepped(t)
	lost := c.stores[0].Wall()
	c.served(put("key", "id"))
	c.forfeit()
	c.expectTooOld("key", lost)
	current := c.served(&seampb.Request{Read: &seampb.Read{Key: []byte("key")}})
	c.served(&seampb.Request{Read: &seampb.Read{Key: []byte("key"), Mode: seampb.Read_AT, Timestamp: current.Timestamp}})
}

// Only the left range has logged the forfeit when the two merge.
func TestNoKeyConfirmsATransactionFromBeforeAForfeit(t *testing.T) {
	t.Parallel()
	c := newStepped(t, func(s *settings.Settings) { s.RangeCheckEvery = time.Second })
	c.served(split("m"))
	lost := c.stores[0].Wall()
	c.forfeit()
	c.served(c.plainPut("a", "1"))
	c.served(merge("a", "m"))
	c.served(split("t"))
	for _, key := range []string{"a", "n", "z"} {
		await := &seampb.TxnCommand{Kind: seampb.TxnCommand_AWAIT, Legs: []*seampb.Leg{{Key: []byte(key)}}, Outcome: &seampb.Outcome{Timestamp: lost}}
		if answer := c.served(c.bornNow(key, &seampb.Mutation{}, await)); answer.Txn.GetStatus() != seampb.TxnReply_LOST {
			t.Errorf("asked about its leg on %q, the range says %v", key, answer)
		}
		c.expectTooOld(key, lost)
	}
	if c.run(5 * time.Second); c.expectSoundStores() == 0 {
		t.Error("the replicas were never compared")
	}
}
