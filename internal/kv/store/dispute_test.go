package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// recoveryCount counts the transactions that leaders have set about finishing.
type recoveryCount struct{ holds, decisions int }

func (n *recoveryCount) RecoverHold(*seampb.Hold)         { n.holds++ }
func (n *recoveryCount) RecoverDecision(*seampb.Decision) { n.decisions++ }

func (c *stepped) countRecoveries() *recoveryCount {
	n := new(recoveryCount)
	for _, s := range c.stores {
		s.env.Recoverer = n
	}
	return n
}

// bornNow returns a request for a write that has no request ID.
func (c *stepped) bornNow(key string, m *seampb.Mutation, step *seampb.TxnCommand) *seampb.Request {
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Nonce: uint64(c.now), Born: c.stores[0].Wall(), Mutation: m, Txn: step}}
}

func (c *stepped) plainPut(key, value string) *seampb.Request {
	return c.bornNow(key, &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(value)}, nil)
}

func (c *stepped) prepareOf(key string) *seampb.Request {
	leg := &seampb.Leg{Key: []byte(key), Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT, Value: []byte("1")}}}
	return c.bornNow("a", &seampb.Mutation{}, &seampb.TxnCommand{Home: []byte("home"), Legs: []*seampb.Leg{leg}})
}

func (c *stepped) commitFor(held string) *seampb.Request {
	step := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Held: []*seampb.Leg{{Key: []byte(held)}}, Outcome: &seampb.Outcome{}}
	return c.bornNow("a", &seampb.Mutation{}, step)
}

// disputeOver makes a request of which both followers get a damaged copy, and waits for the verdict.
func (c *stepped) disputeOver(request *seampb.Request, sound, damaged string) {
	c.t.Helper()
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for i, entry := range m.Entries {
				m.Entries[i] = bytes.ReplaceAll(entry, []byte(sound), []byte(damaged))
			}
		}
	}
	c.served(request)
	c.tap = func(*wire.Batch) {}
	if !c.runUntil(time.Minute, func() bool { return c.stores[0].Stats().Disputed > 0 }) {
		c.t.Fatal("the range is not disputed")
	}
}

// An operator may come to trust any party, so each must have what was acknowledged during the dispute.
func TestDisputedRangeAcknowledgesNoPutThatAReplicaSkips(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.disputeOver(c.prepareOf("held"), "held", "gold")
	for range 10 {
		acknowledged := c.answerOf(c.stores[0], c.plainPut("gold", "2")).Error == nil
		c.run(time.Second)
		for i, s := range c.stores {
			if item, err := s.env.Engine.Get([]byte("gold"), math.MaxInt64, mvcc.Tombstones{}); err != nil || (item != nil) != acknowledged {
				t.Fatalf("acknowledged: %v. Store %d has %v, %v", acknowledged, i, item, err)
			}
		}
	}
}

// Other ranges would act on the leader's decision, and a hold that names the wrong home would be aborted on every replica.
func TestDisputedLeaderFinishesNoTransactionOnItsOwnWord(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.served(c.prepareOf("held"))
	c.disputeOver(c.commitFor("payee"), "payee", "payer")
	n := c.countRecoveries()
	if c.run(20 * time.Second); *n != (recoveryCount{}) {
		t.Errorf("it asked for the recovery of %+v", *n)
	}
}

func TestDisputeStopsWritesAndTransactionsUntilAReplicaIsKept(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.served(c.prepareOf("held"))
	c.served(c.commitFor("payee"))
	c.disputeOver(c.plainPut("key", "right"), "right", "wrong")
	n := c.countRecoveries()
	c.run(20 * time.Second)
	if answer := c.answerOf(c.stores[0], c.plainPut("key", "right")); answer.Error.GetCode() != seampb.Error_UNAVAILABLE || *n != (recoveryCount{}) {
		t.Errorf("a put gives %v, and the leader asked for the recovery of %+v", answer, *n)
	}
	c.served(keep(c.stores[0]))
	if c.run(5 * time.Second); n.holds == 0 || n.decisions == 0 {
		t.Errorf("it asked for the recovery of %+v", *n)
	}
}

func keep(s *steppedStore) *seampb.Request {
	return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_KEEP, Store: s.ID()}}
}

// Nobody is answered until a transaction's writes are resolved, and its home then forgets the decision. A replica
// that still had the hold would abort it. The Resolve of a touch examines a value, and so can end its entry.
func TestLeaderInDoubtAcknowledgesNoResolveThatAReplicaHasNoTimeFor(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	leader := c.stores[0]
	var resolves []*seampb.Request
	hold := func(key string, kind seampb.Step_Kind) {
		prepare := c.prepareOf(key)
		prepare.Write.Txn.Legs[0].Writes[0] = &seampb.LegWrite{Kind: kind}
		resolve := prepare.CloneVT()
		resolve.Write.Txn = &seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE, Outcome: &seampb.Outcome{Timestamp: c.served(prepare).Timestamp + 1}}
		resolves = append(resolves, resolve)
	}
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for i, entry := range m.Entries {
				m.Entries[i] = bytes.ReplaceAll(entry, []byte("held"), []byte("gold"))
			}
		}
		b.Messages = slices.DeleteFunc(b.Messages, func(m *wire.Message) bool { return m.Control.GetDigestAnswer() != nil })
	}
	for i := range 9 {
		c.served(c.plainPut(fmt.Sprint("held", i), strings.Repeat("v", 512<<10)))
		hold(fmt.Sprint("gold", i), seampb.Step_TOUCH)
	}
	hold("last", seampb.Step_PUT)
	c.tap = func(*wire.Batch) {}
	if !c.runUntil(3*time.Minute, func() bool { return leader.Stats().Disagreements > 0 }) {
		t.Fatal("no difference was found")
	}
	acknowledged := 0
	leader.Submit(resolves, responder(func(r *seampb.Response) {
		if r.Error == nil {
			acknowledged++
		}
	}))
	if c.run(time.Second); acknowledged > 0 {
		t.Fatalf("it has acknowledged %d Resolves", acknowledged)
	}
	c.served(keep(leader))
	for _, resolve := range resolves {
		c.served(resolve)
	}
	c.run(time.Minute)
	for i, s := range c.stores {
		if item, err := s.env.Engine.Get([]byte("last"), math.MaxInt64, mvcc.Tombstones{}); item == nil || err != nil {
			t.Errorf("every Resolve is acknowledged, and store %d lacks the last one's put: %v", i, err)
		}
	}
}
