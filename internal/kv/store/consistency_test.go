package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// newChecked returns a range that is checked every few seconds, and whose replicas have been seen to agree.
func newChecked(t *testing.T) *stepped {
	c := newStepped(t, func(s *settings.Settings) { s.RangeCheckEvery = 2 * time.Second })
	c.run(10 * time.Second)
	c.lead(c.stores[0])
	return c
}

// served tries the stores in turn, until one serves a request.
func (c *stepped) served(request *seampb.Request) (answer *seampb.Response) {
	c.t.Helper()
	for i := 0; answer == nil || answer.Error != nil; i++ {
		if i == 30 {
			c.t.Fatalf("%v gave %v", request, answer)
		}
		answer = c.answerOf(c.stores[i%len(c.stores)], request)
	}
	return answer
}

func (c *stepped) answerOf(s *steppedStore, request *seampb.Request) (answer *seampb.Response) {
	s.Submit([]*seampb.Request{request.CloneVT()}, responder(func(r *seampb.Response) { answer = r.CloneVT() }))
	c.runUntil(time.Minute, func() bool { return answer != nil })
	c.run(50 * time.Millisecond)
	return answer
}

func (c *stepped) lead(s *steppedStore) {
	c.served(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Store: s.ID()}})
}

// flipping makes a request, and flips a bit of some bytes of its entry in one follower's memory.
func (c *stepped) flipping(request *seampb.Request, at *steppedStore, within string) {
	flips := 0
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				if i := bytes.Index(entry, []byte(within)); i >= 0 && b.To == at.ID() {
					entry[i] ^= 1
					flips++
				}
			}
		}
	}
	c.served(request)
	if c.tap = func(*wire.Batch) {}; flips == 0 {
		c.t.Fatal("no bit was flipped")
	}
}

// expectOnlyDiverged requires that one store's replica, and no other, is found to be wrong.
func (c *stepped) expectOnlyDiverged(wrong *steppedStore) {
	c.t.Helper()
	c.run(20 * time.Second)
	for i, s := range c.stores {
		if named := s.Stats().Diverged; (named > 0) != (s == wrong) {
			c.t.Errorf("store %d was named as diverged %d times", i, named)
		}
	}
}

// A replica that has missed an Unlock keeps the lock, and would skip every write that meets it.
func TestReplicaWithAStrayLockIsFound(t *testing.T) {
	c := newChecked(t)
	c.countRecoveries()
	wrong, s := c.stores[2], bystep.New("z", 0x4242424242424242)
	c.flipping(step(s.Unlock(bystep.Part("k", c.lock(s, "k")))), wrong, "BBBBBBBB")
	c.served(put("other", "1"))
	c.expectOnlyDiverged(wrong)
}

// A wrong record of a request ID changes no value until the request is repeated. If it passed a check, a copy
// of it would count as a second opinion, and the two would outvote the replica that applies the request once.
func TestCopyOfAWrongRecordOutvotesNobody(t *testing.T) {
	c := newChecked(t)
	wrong := c.stores[1]
	salary := &seampb.Request{Write: &seampb.Write{
		Key: []byte("account"), RequestId: []byte("salary"), Nonce: 1, Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 100},
	}}
	c.flipping(salary, wrong, "salary")
	c.expectOnlyDiverged(wrong)
	for _, s := range c.stores {
		if c.lead(s); c.served(salary).Total != 100 {
			t.Error("the add was applied twice")
		}
	}
}

// An entry that was damaged on its way into one log is passed on from there once that replica leads.
// The two then agree, though neither has had a snapshot from the other.
func TestCopyOfADamagedEntryOutvotesNobody(t *testing.T) {
	c := newChecked(t)
	right, wrong, late := c.stores[0], c.stores[1], c.stores[2]
	flipped := false
	c.tap = func(b *wire.Batch) {
		if b.From == right.ID() && b.To == late.ID() {
			b.Messages = nil
		}
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				if i := bytes.Index(entry, []byte("salary")); i >= 0 && b.To == wrong.ID() {
					entry[i], flipped = entry[i]^1, true
				}
			}
		}
	}
	c.served(put("a", "salary"))
	if c.lead(wrong); !flipped {
		t.Fatal("no bit was flipped")
	}
	c.tap = func(*wire.Batch) {}
	c.run(20 * time.Second)
	if right.Stats().Diverged > 0 {
		t.Error("the only right replica was outvoted")
	}
	for _, s := range c.stores {
		if got := c.answerOf(s, &seampb.Request{Read: &seampb.Read{Key: []byte("a")}}); got.Error == nil && string(got.Item.GetValue()) != "salary" {
			t.Errorf("after the check the value reads as %q", got.Item.GetValue())
		}
	}
}

func TestShorterIntervalBringsTheNextCheckForward(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RangeCheckEvery = 1000 * time.Hour })
	checks := func() (n uint64) {
		for _, s := range c.stores {
			n += uint64(s.Stats().ConsistencyChecks)
		}
		return n
	}
	c.run(time.Minute) // new members are checked at once
	before := checks()
	for _, s := range c.stores {
		shorter := *s.env.Settings()
		shorter.RangeCheckEvery = 2 * time.Second
		s.env.SetSettings(&shorter)
	}
	if c.run(30 * time.Second); checks() == before {
		t.Error("the range still waits out the old interval")
	}
}
