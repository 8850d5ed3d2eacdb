package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Status goes by the count.
func TestLeaderCountsTheCallersThatItKeptWaitingAndSentAway(t *testing.T) {
	for name, ail := range map[string]func(*stepped, *steppedStore){
		"no majority confirms the read": func(c *stepped, _ *steppedStore) {
			c.tap = func(b *wire.Batch) { b.To = 0 }
		},
		"a lost home holds the key": func(c *stepped, s *steppedStore) {
			s.env.Recoverer = noRecovery{}
			hold := prepareAdd(s, 1, "key", "lost")
			hold.Write.Txn.Legs[0].Writes[0].Kind = seampb.Step_PUT
			c.ask(hold)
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
	holding := func(s *steppedStore, nonce uint64, key string) *seampb.Request {
		hold := prepareAdd(s, nonce, key, "home")
		hold.Write.Txn.Legs[0].Writes[0].Kind, hold.Write.Txn.Patience = seampb.Step_PUT, int64(time.Hour)
		return hold
	}
	for name, request := range map[string]func(*steppedStore) *seampb.Request{
		"a read of a held key":  func(*steppedStore) *seampb.Request { return &seampb.Request{Read: &seampb.Read{Key: []byte("key")}} },
		"a write of a held key": func(*steppedStore) *seampb.Request { return put("key", "another") },
		"a vote on a held key":  func(s *steppedStore) *seampb.Request { return holding(s, 2, "key") },
		"a read of the future": func(s *steppedStore) *seampb.Request {
			return &seampb.Request{Read: &seampb.Read{Key: []byte("other"), NotBefore: s.Now() + int64(time.Hour)}}
		},
		"a step of the future": func(s *steppedStore) *seampb.Request {
			step := holding(s, 2, "other")
			step.Write.Txn, step.Write.Born = &seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}, s.Now()+int64(time.Hour)
			return step
		},
	} {
		c, s := leaderWithKey(t)
		s.env.Recoverer = noRecovery{}
		if !c.ask(holding(s, 1, "key")) {
			t.Fatal("the hold was refused")
		}
		var got *seampb.Response
		s.Submit([]*seampb.Request{request(s)}, responder(func(r *seampb.Response) { got = r }))
		if c.run(3 * time.Second); got.GetError().GetCode() != seampb.Error_UNAVAILABLE || c.info(s, 1).Timeouts != 0 {
			t.Errorf("%s was answered %v, and %d were counted", name, got, c.info(s, 1).Timeouts)
		}
	}
}
