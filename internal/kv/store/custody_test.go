package store

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The first store misses a split, and then hears only the second, which has met a bad page.
func TestDamagedVoterDoesNotStandInForTheLastCopy(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RangeMergeAfter = time.Hour })
	c.rot(1)
	behind, damaged, away := c.stores[0], c.stores[1], c.stores[0]
	c.tap = func(b *wire.Batch) {
		if b.To == away.ID() || b.From == away.ID() {
			b.To = 0
		}
	}
	c.distrust(0)
	if c.run(5 * time.Second); !c.ask(split("k")) {
		t.Fatal("the split failed")
	}
	for i := range 30 {
		c.ask(put("b", fmt.Sprint(i)))
	}
	if c.run(time.Minute); c.serves(damaged, "m") || !damaged.Damaged() {
		t.Fatal("the damage was not met")
	}
	for _, info := range damaged.Replicas() {
		behind.env.Directory.Learn(info.Route) // as gossip would
	}
	c.distrust(2)
	away = c.stores[2]
	c.run(time.Minute)
	if item, err := behind.env.Engine.Get([]byte("m"), math.MaxInt64, mvcc.Tombstones{}); item == nil {
		t.Errorf("it has cleared the last copy of a key that can be read: %v", err)
	}
}

// Two that had both missed a split would otherwise each clear its keys on the other's word.
func TestOnlyANewerReplicaStandsInForTheLastCopy(t *testing.T) {
	c := newStepped(t)
	c.run(time.Second)
	s := c.stores[1]
	before := s.Replicas()[0].Route.Range.Generation
	answers := func() (answered bool) {
		c.tap = func(b *wire.Batch) {
			answered = answered || slices.ContainsFunc(b.Messages, func(m *wire.Message) bool { return m.Control.GetCustodyAnswer() != nil })
		}
		asker := c.stores[0].workerOf(1)
		asker.Post(func() {
			asker.Send(s.ID(), asker.store.env.Control(1, &wire.Control{CustodyQuestion: &wire.Custody{Range: 1, Generation: before}}))
		})
		c.run(time.Second)
		return answered
	}
	if answers() {
		t.Error("it stands in for a replica of its own generation")
	}
	c.ask(split("m"))
	if c.run(time.Second); !answers() {
		t.Error("the two halves do not stand in for the whole")
	}
}

// It must ask the right half's voters before it takes the left half's snapshot, and no gossip tells it who they are.
func TestVoterThatMissedASplitCatchesUpWithoutGossip(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RangeMergeAfter = time.Hour })
	c.run(5 * time.Second)
	behind := c.stores[2]
	c.tap = func(b *wire.Batch) {
		if b.To == behind.ID() || b.From == behind.ID() {
			b.To = 0
		}
	}
	c.distrust(2)
	if c.run(5 * time.Second); !c.ask(split("k")) {
		t.Fatal("the split failed")
	}
	for i := range 30 {
		c.ask(put("b", fmt.Sprint(i)))
	}
	c.run(time.Minute)
	c.tap = func(*wire.Batch) {}
	c.tell(func(s *placement.Store) { s.Status = placement.Live })
	if c.run(10 * time.Second); live(behind.Store) != 2 {
		t.Errorf("it has %v", behind.Replicas())
	}
}
