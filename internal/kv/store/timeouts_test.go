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
