package store

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// recoveryCount counts the sessions that leaders have set about finishing.
type recoveryCount struct{ locks, homes int }

func (n *recoveryCount) Finish(*seampb.Session, []*seampb.SessionStep) { n.homes++ }

func (n *recoveryCount) End(r *seampb.Reminder, _ time.Duration, _ *atomic.Bool) {
	if r.Parts == nil {
		n.homes++
	} else {
		n.locks++
	}
}

func (c *stepped) countRecoveries() *recoveryCount {
	n := new(recoveryCount)
	for _, s := range c.stores {
		s.env.Recoverer = n
	}
	return n
}

// plainPut has no request ID.
func (c *stepped) plainPut(key, value string) *seampb.Request {
	m := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(value)}
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Nonce: uint64(c.now), Born: c.stores[0].Wall(), Mutation: m}}
}

func (c *stepped) commitFor(key string) *seampb.Request {
	return step(c.openSession("a").Commit(1, bystep.Part(key, 1, bystep.Put(2, "1"))))
}

// damagingFollowers changes some bytes in the entries that the followers get until the tap is next set. No check ends meanwhile.
func (c *stepped) damagingFollowers(sound, damaged string) {
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for i, entry := range m.Entries {
				m.Entries[i] = resealed(bytes.ReplaceAll(entry, []byte(sound), []byte(damaged)))
			}
		}
		b.Messages = slices.DeleteFunc(b.Messages, func(m *wire.Message) bool { return m.Control.GetDigestAnswer() != nil })
	}
}

// asCopies is a tap by which the followers seem to be copies of one store, and so outvote nobody.
func (c *stepped) asCopies(b *wire.Batch) {
	for _, m := range b.Messages {
		if answer := m.Control.GetDigestAnswer(); answer != nil && b.From != c.stores[0].ID() {
			answer.Sources = append(answer.Sources, 0)
		}
	}
}

// disputeOver makes a request of which both followers get a damaged copy, and waits for the verdict.
func (c *stepped) disputeOver(request *seampb.Request, sound, damaged string) {
	c.t.Helper()
	c.damagingFollowers(sound, damaged)
	c.served(request)
	c.tap = c.asCopies
	if !c.runUntil(time.Minute, func() bool { return c.stores[0].Stats().Disputed > 0 }) {
		c.t.Fatal("the range is not disputed")
	}
}

// An operator may come to trust any party, so each must have what was acknowledged during the dispute.
func TestDisputedRangeAcknowledgesNoPutThatAReplicaSkips(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.disputeOver(step(ours.Lock("held")), "held", "gold")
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

// A blind put is still taken while the verdict is on its way. The followers find its key locked, and the operator may keep one of them.
func TestLeaderAcknowledgesNoPutThatFollowsTheVerdictInItsLog(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.damagingFollowers("held", "gold")
	c.served(step(ours.Lock("held")))
	leader, logged := c.stores[0], false
	c.tap = func(b *wire.Batch) {
		c.asCopies(b)
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				change, _ := raftgroup.ChangeIn(entry)
				logged = logged || change.GetDispute() == wire.Change_OPEN
			}
		}
		if logged {
			b.Messages = nil
		}
	}
	if !c.runUntil(time.Minute, func() bool { return logged }) {
		t.Fatal("no verdict is logged")
	}
	answer := begin(leader, c.plainPut("gold", "2"))
	c.run(10 * time.Millisecond)
	c.tap = c.asCopies
	c.run(5 * time.Second)
	if item, _ := leader.env.Engine.Get([]byte("gold"), math.MaxInt64, mvcc.Tombstones{}); item == nil || leader.Stats().Disputed == 0 {
		t.Fatalf("the put has not followed the verdict, and got %v", answer())
	} else if answer() != nil && answer().Error == nil {
		t.Error("it has acknowledged the put")
	}
}

// Other ranges would act on the leader's batch, and a lock that names the wrong home would be dropped on every replica.
func TestDisputedLeaderFinishesNoTransactionOnItsOwnWord(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	c.served(step(ours.Lock("held")))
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
	c.served(step(ours.Lock("held")))
	c.served(c.commitFor("payee"))
	c.disputeOver(c.plainPut("key", "right"), "right", "wrong")
	n := c.countRecoveries()
	c.run(20 * time.Second)
	if answer := c.answerOf(c.stores[0], c.plainPut("key", "right")); answer.Error.GetCode() != seampb.Error_UNAVAILABLE || *n != (recoveryCount{}) {
		t.Errorf("a put gives %v, and the leader asked for the recovery of %+v", answer, *n)
	}
	c.served(keep(c.stores[0]))
	if c.run(5 * time.Second); n.locks == 0 || n.homes == 0 {
		t.Errorf("it asked for the recovery of %+v", *n)
	}
}

func keep(s *steppedStore) *seampb.Request {
	return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_KEEP, Store: s.ID()}}
}

// Nobody is answered until a transaction's Unlocks have applied, and its home then forgets the batch. A
// replica that still had the lock would drop the write. Here the followers find the key locked by another session.
func TestLeaderInDoubtAcknowledgesNoUnlockThatAReplicaSkips(t *testing.T) {
	t.Parallel()
	c := newChecked(t)
	c.countRecoveries()
	leader := c.stores[0]
	c.damagingFollowers("held", "gold")
	c.lock(theirs, "held")
	grant := c.lock(ours, "gold")
	c.tap = c.asCopies
	if !c.runUntil(3*time.Minute, func() bool { return leader.Stats().Disagreements > 0 }) {
		t.Fatal("no difference was found")
	}
	unlock := step(ours.Unlock(bystep.Part("gold", grant, bystep.Put(grant+1, "1"))))
	answer := begin(leader, unlock)
	if c.run(time.Second); answer() != nil && answer().Error == nil {
		t.Fatal("it has acknowledged the Unlock")
	}
	c.served(keep(leader))
	c.served(unlock)
	c.run(time.Minute)
	for i, s := range c.stores {
		if item, err := s.env.Engine.Get([]byte("gold"), math.MaxInt64, mvcc.Tombstones{}); item == nil || err != nil {
			t.Errorf("the Unlock is acknowledged, and store %d lacks its put: %v", i, err)
		}
	}
}
