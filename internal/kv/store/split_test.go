package store

import (
	"slices"
	"strconv"
	"testing"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Writes to the right half of a split wait until the engine has synced, and then until it has a leader.

func TestDataIsDurableBeforeItsRangeSplits(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.LogMaxBytes = 256<<20, 64<<20 })
	for i := range 4 {
		request := put("k"+strconv.Itoa(i), "v")
		if request.Write.Mutation.Value = make([]byte, 20<<10); !c.ask(request) {
			t.Fatal("a put failed")
		}
	}
	leader := c.stores[0].index.holder(nil).Raft()
	written := leader.Applied().Index
	if leader.Log().Durable() == written {
		t.Fatal("the puts are durable already")
	}
	var durable []uint64
	c.tap = func(*wire.Batch) {
		for change := range leader.Log().Changes() {
			for _, s := range c.stores[len(durable):] {
				if change.Split != nil {
					durable = append(durable, s.index.holder(nil).Raft().Log().Durable())
				}
			}
		}
	}
	if !c.ask(split("k2")) || len(durable) == 0 || slices.Min(durable) < written-1 { // a follower may not know that the last is committed
		t.Errorf("as the split was proposed, %v of %d entries were durable", durable, written)
	}
}

func TestRightHalfIsElectedWithNoPreVote(t *testing.T) {
	c := newStepped(t)
	var kinds []wire.Message_Kind
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			kinds = append(kinds, m.Kind)
		}
	}
	if !c.ask(split("k")) || !c.ask(put("k", "v")) || slices.Contains(kinds, wire.Message_PRE_VOTE) || !slices.Contains(kinds, wire.Message_VOTE) {
		t.Errorf("the messages were %v", kinds)
	}
}
