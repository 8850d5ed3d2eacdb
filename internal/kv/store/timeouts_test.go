package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// Status goes by the count.
func TestLeaderCountsTheCallersThatItKeptWaitingAndSentAway(t *testing.T) {
	for name, ail := range map[string]func(*stepped, *steppedStore){
		"no majority confirms the read": func(c *stepped, _ *steppedStore) {
			c.tap = func(b *wire.Batch) { b.To = 0 }
		},
		"a lost home keeps the key": func(c *stepped, s *steppedStore) {
			s.env.Recoverer = noRecovery{}
			c.lock(ours, "key")
		},
	} {
		c, s := leaderWithKey(t)
		currentRead(s)
		if c.run(3 * time.Second); c.info(s, 1).Timeouts != 0 {
			t.Fatal("a read that was served was counted")
		}
		ail(c, s)
		currentRead(s)
		if c.run(3 * time.Second); c.info(s, 1).Timeouts != 1 {
			t.Errorf("%s: %d were counted", name, c.info(s, 1).Timeouts)
		}
	}
}

// Otherwise any client could have status call a sound range unavailable for as long as it liked.
func TestWaitThatACallerBringsAboutIsNotCounted(t *testing.T) {
	for name, request := range map[string]func(*steppedStore) *seampb.Request{
		"a read of the future": func(s *steppedStore) *seampb.Request {
			return &seampb.Request{Read: &seampb.Read{Key: []byte("other"), NotBefore: s.Now() + int64(time.Hour)}}
		},
		"a step of the future": func(s *steppedStore) *seampb.Request {
			return step(ours.Unlock(bystep.Part("other", 1, bystep.Put(seampb.CommitFrom(s.Now()+int64(time.Hour)), "v"))))
		},
	} {
		c, s := leaderWithKey(t)
		var got *seampb.Response
		s.Submit([]*seampb.Request{request(s)}, responder(func(r *seampb.Response) { got = r }))
		if c.run(3 * time.Second); got.GetError().GetCode() != seampb.Error_UNAVAILABLE || c.info(s, 1).Timeouts != 0 {
			t.Errorf("%s was answered %v, and %d were counted", name, got, c.info(s, 1).Timeouts)
		}
	}
}
