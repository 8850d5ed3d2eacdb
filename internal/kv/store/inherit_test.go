package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/wire"
)

// inherit restarts a store as if an earlier release had left its folder.
func (c *stepped) inherit(i int) *steppedStore {
	f, err := c.stores[i].fs.Create("store/"+inheritedFile, vfs.WriteCategoryUnspecified)
	if err != nil || f.Close() != nil {
		c.t.Fatal(err)
	}
	return c.restart(i)
}

func (s *steppedStore) compared() bool {
	_, err := s.fs.Stat("store/" + inheritedFile)
	return err != nil
}

// loseDigests loses those that one store sends to another, but no request for a check.
func (c *stepped) loseDigests(between func(from, to uint64) bool) {
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if a := m.Control.GetDigestAnswer(); a.GetIndex() != 0 && between(b.From, b.To) {
				a.Index = 1
			}
		}
	}
}

func TestInheritedReplicasAnswerNothingUntilTheyMatch(t *testing.T) {
	c := newStepped(t)
	c.served(put("k", "v"))
	c.loseDigests(func(from, to uint64) bool { return from != to })
	for i := range c.stores {
		c.inherit(i)
	}
	c.run(20 * time.Second)
	if c.expectOnly("k", "v") > 0 || c.ask(put("k", "w")) {
		t.Error("a replica that has matched none answers")
	}
	for i, s := range c.stores {
		if !s.Withholds() || s.compared() {
			t.Errorf("store %d does not say that it withholds a replica", i)
		}
		if ailing := s.Ailing(); len(ailing) != 1 || !ailing[0].Withholding {
			t.Errorf("store %d tells status only of %v", i, ailing)
		}
	}

	c.loseDigests(func(_, _ uint64) bool { return false })
	c.run(time.Second)
	if served := c.expectOnly("k", "v"); served != len(c.stores) {
		t.Errorf("only %d stores serve", served)
	}
	for i, s := range c.stores {
		if s.Withholds() || !s.compared() {
			t.Errorf("store %d has not ended its comparison", i)
		}
	}
}

func TestInheritedRangeServesWithAMajority(t *testing.T) {
	c := newStepped(t)
	c.served(put("k", "v"))
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if m.Control.GetDigestAnswer() != nil {
				m.Control.DigestAnswer = &wire.Digest{Index: 1}
			}
		}
	}
	c.inherit(0)
	c.inherit(1)
	late := c.inherit(2)
	c.run(10 * time.Second) // a restart here counts as a reboot, after which the range needs all three once
	late.paused = true
	c.run(10 * time.Second)
	c.tap = func(*wire.Batch) {}
	if !c.runUntil(20*time.Second, func() bool { return c.stores[0].compared() && c.stores[1].compared() }) {
		t.Fatal("two of three replicas are not compared")
	}
	c.lead(c.stores[0]) // so that the third passes over the check of an earlier term
	c.lead(c.stores[1])
	late.paused = false
	if !c.runUntil(10*time.Second, late.compared) || !c.serves(late, "k") {
		t.Error("the third replica does not serve")
	}
}

func TestInheritedReplicaThatDiffersIsWithheldThoughItsLeaderNeverHears(t *testing.T) {
	c := newStepped(t)
	c.lead(c.stores[0])
	c.flipping(put("k", "value"), c.stores[2], "value")
	wrong := c.inherit(2)
	c.loseDigests(func(from, _ uint64) bool { return from == wrong.ID() })
	c.run(10 * time.Second)
	if c.expectOnly("k", "value"); wrong.compared() {
		t.Error("the wrong replica has matched")
	}

	c.loseDigests(func(_, _ uint64) bool { return false })
	if !c.runUntil(2*time.Minute, func() bool { return wrong.compared() && c.serves(wrong, "k") }) {
		t.Error("the wrong replica is not rebuilt")
	}
	c.expectOnly("k", "value")
}

// The left range has matched, and then takes in the right one, which has not.
func TestInheritedRangeIsComparedAgainAsSoonAsItHasMerged(t *testing.T) {
	c := newStepped(t)
	c.served(put("x", "v"))
	c.served(split("m"))
	c.run(2 * time.Second)
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if m.Range != 1 && m.Control.GetDigestAnswer() != nil {
				m.Control.DigestAnswer = &wire.Digest{Index: 1}
			}
		}
	}
	for i := range c.stores {
		c.inherit(i)
	}
	c.run(10 * time.Second)
	if s := c.stores[0]; !c.serves(s, "a") || c.serves(s, "x") {
		t.Fatal("the left range alone should have matched")
	}
	c.served(merge("a", "m"))
	for i, s := range c.stores {
		if !c.runUntil(5*time.Second, s.compared) || !c.serves(s, "x") {
			t.Errorf("store %d does not serve the merged range", i)
		}
	}
}
