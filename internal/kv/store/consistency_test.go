package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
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

// resealed gives an entry of writes the checksum of what it has become, as if that had gone wrong only as it was applied.
func resealed(entry []byte) []byte {
	if len(entry) > 0 && wire.Altered(entry[1:]) {
		binary.LittleEndian.PutUint32(entry[len(entry)-4:], crc32.Checksum(entry[1:len(entry)-5], crc32.MakeTable(crc32.Castagnoli)))
	}
	return entry
}

// flipping makes a request, and flips a bit of some bytes of its entry in one follower's memory, where no checksum sees it.
func (c *stepped) flipping(request *seampb.Request, at *steppedStore, within string) {
	flips := 0
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				if i := bytes.Index(entry, []byte(within)); i >= 0 && b.To == at.ID() {
					entry[i] ^= 1
					resealed(entry)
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

// expectOnly requires that no store reads a key as anything but a value, and returns how many give a recent read of it.
func (c *stepped) expectOnly(key, value string) (served int) {
	c.t.Helper()
	for i, s := range c.stores {
		if got := c.answerOf(s, &seampb.Request{Read: &seampb.Read{Key: []byte(key)}}); got.Error == nil && string(got.Item.GetValue()) != value {
			c.t.Errorf("store %d gives %q for a current read of %q", i, got.Item.GetValue(), key)
		}
		got := c.answerOf(s, &seampb.Request{Read: &seampb.Read{Key: []byte(key), Mode: seampb.Read_RECENT}})
		if got.Error == nil && string(got.Item.GetValue()) != value {
			c.t.Errorf("store %d reads %q as %q", i, key, got.Item.GetValue())
		} else if got.Error == nil {
			served++
		}
	}
	return served
}

// It would be passed on from that log once its replica leads. The two would then agree, and outvote the right one.
func TestEntryThatIsDamagedOnItsWayIsSentAgain(t *testing.T) {
	c := newChecked(t)
	right, unlucky, late := c.stores[0], c.stores[1], c.stores[2]
	flips := 0
	c.tap = func(b *wire.Batch) {
		if b.From == right.ID() && b.To == late.ID() {
			b.Messages = nil
		}
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				if i := bytes.Index(entry, []byte("salary")); i >= 0 && b.To == unlucky.ID() && flips < 2 {
					entry[i], flips = entry[i]^1, flips+1
				}
			}
		}
	}
	c.served(put("a", "salary"))
	if c.lead(unlucky); flips == 0 {
		t.Fatal("no bit was flipped")
	}
	c.tap = func(*wire.Batch) {}
	c.run(20 * time.Second)
	for i, s := range c.stores {
		if stats := s.Stats(); stats.Diverged+stats.Disagreements > 0 || stats.Halted > 0 {
			t.Errorf("store %d has %+v", i, stats)
		}
	}
	if served := c.expectOnly("a", "salary"); served != len(c.stores) {
		t.Errorf("only %d stores serve", served)
	}
}

func TestChangeThatIsDamagedOnItsWayIsSentAgain(t *testing.T) {
	c := newChecked(t)
	unlucky, flipped := c.stores[1], false
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for _, entry := range m.Entries {
				if i := bytes.Index(entry, []byte("middle")); i >= 0 && b.To == unlucky.ID() && !flipped {
					entry[i], flipped = entry[i]^1, true
				}
			}
		}
	}
	c.served(split("middle"))
	c.run(5 * time.Second)
	if info := c.info(unlucky, 1); !flipped || string(info.Route.Range.End) != "middle" || info.Halted != "" || c.stores[0].Stats().Disagreements > 0 {
		t.Errorf("flipped: %v, and the replica is %v", flipped, info)
	}
}

// The bit flips after the entry has been logged, and before it is applied by a follower, or sent again by the leader.
func TestReplicaHaltsAtADamagedEntryInItsOwnLog(t *testing.T) {
	for name, victim := range map[string]int{"the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) {
			c := newChecked(t)
			s, index := c.stores[victim], c.info(c.stores[0], 1).Applied+1
			c.tap = func(b *wire.Batch) {
				if b.From != c.stores[0].ID() || victim == 0 {
					b.Messages, b.Frames = nil, nil
				}
			}
			c.stores[0].Submit([]*seampb.Request{put("a", "salary")}, responder(func(*seampb.Response) {}))
			c.run(20 * time.Millisecond)
			log, flipped := s.env.Log.Range(1), false
			entries, err := log.Entries(nil, index, log.LastIndex()+1, 1<<20)
			for _, entry := range entries {
				if i := bytes.Index(entry, []byte("salary")); i >= 0 {
					entry[i], flipped = entry[i]^1, true
				}
			}
			if c.tap = func(*wire.Batch) {}; !flipped {
				t.Fatal("no bit was flipped", err)
			}
			if !c.runUntil(time.Minute, func() bool { return s.Stats().Halted == 1 }) {
				t.Fatal("it has not halted")
			}
			if c.served(put("b", "1")); victim != 0 && c.expectOnly("a", "salary") != 2 {
				t.Error("the other two do not serve")
			}
		})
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
