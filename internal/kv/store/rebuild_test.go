package store

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/wire"
)

// An add is refused as too old, and so made again with a new birth. The survivor has logged both, and applied neither.
func TestRebuiltRangeAppliesNoWriteThatWasRefusedAsTooOld(t *testing.T) {
	t.Parallel()
	collect := func(c *stepped, key string) {
		c.served(c.plainPut(key, strings.Repeat("x", 100<<10)))
		c.served(c.bornNow(key, &seampb.Mutation{Kind: seampb.Mutation_DELETE}, nil))
		c.run(30 * time.Second)
	}
	for name, endHistory := range map[string]func(*stepped){
		"by a forfeit":   (*stepped).forfeit,
		"by a threshold": func(c *stepped) { collect(c, "b") },
		"by a merge": func(c *stepped) {
			collect(c, "z")
			c.served(merge("a", "m"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newStepped(t, func(s *settings.Settings) { s.HistoryKeep, s.LogMaxEntries = time.Second, 1000 })
			leader, survivor := c.stores[0], c.stores[2]
			c.served(split("m"))
			c.lead(leader)
			c.run(time.Second)
			c.tap = func(b *wire.Batch) {
				for _, m := range b.Messages {
					if b.To == survivor.ID() && m.Range == 1 {
						m.Commit = 0
					}
				}
			}
			add := &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 10}
			first := c.bornNow("account", add, nil)
			endHistory(c)
			if answer := c.answerOf(leader, first); answer.Error.GetCode() != seampb.Error_BAD_BIRTH {
				t.Fatalf("the first add gave %v", answer)
			}
			c.served(c.bornNow("account", add, nil))

			c.tap = func(b *wire.Batch) { b.To = 0 }
			var old *seampb.Descriptor
			for _, info := range survivor.Replicas() {
				if info.Route.Range.Id == 1 {
					old = info.Route.Range
				}
			}
			next := old.CloneVT()
			next.Generation = seampb.Era(2)
			next.Members, next.NextReplica = []*seampb.Member{{Store: survivor.ID(), Replica: next.Generation}}, next.Generation+1
			c.rebuild = &seampb.RecoverRequest{Store: survivor.ID(), Now: survivor.Wall(), Rebuilds: []*seampb.Rebuild{{Range: next, From: old}}}
			rebuilt := c.restart(2)
			c.run(time.Second)
			if answer := c.answerOf(rebuilt, &seampb.Request{Read: &seampb.Read{Key: []byte("account")}}); string(answer.Item.GetValue()) != "10" {
				t.Errorf("one add of 10 leaves %v", answer)
			}
		})
	}
}

// A rebuild loads every replica twice. A store that went on naming a process would never be counted beside its successor.
func TestStoreThatTookPartInARebuildFollowsItsFellowsReboots(t *testing.T) {
	t.Parallel()
	c := newStepped(t)
	c.rebuild = &seampb.RecoverRequest{Store: c.stores[0].ID()}
	for i := range 2 {
		c.restart(i)
		c.gossip.announce(c.stores[0].Store, c.stores[1].Store, c.stores[2].Store)
		c.run(10 * time.Second)
	}
	for _, p := range c.stores[0].Fellows() {
		if rebooted := c.stores[1]; p.Store == rebooted.ID() && p.Incarnation != rebooted.Incarnation() {
			t.Errorf("it still names incarnation %x", p.Incarnation)
		}
	}
}
