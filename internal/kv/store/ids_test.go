package store

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestRepeatedGrantGivesNoRangeIDTwice(t *testing.T) {
	var pool idPool
	first, second := &wire.IDGrant{First: 2, Limit: 4}, &wire.IDGrant{First: 8, Limit: 10}
	for _, grant := range []*wire.IDGrant{first, first, second, first, second} {
		pool.add(grant)
	}
	if want := []uint64{2, 3, 8, 9}; !slices.Equal(pool.free, want) {
		t.Errorf("the pool has %v, want %v", pool.free, want)
	}
}

func TestGrantBelowAnEarlierOneIsTaken(t *testing.T) {
	var pool idPool
	pool.add(&wire.IDGrant{First: 8, Limit: 10})
	pool.add(&wire.IDGrant{First: 2, Limit: 4})
	if want := []uint64{8, 9, 2, 3}; !slices.Equal(pool.free, want) {
		t.Errorf("the pool has %v, want %v", pool.free, want)
	}
}

func TestSplitWithAnotherRangesIDClearsNothing(t *testing.T) {
	t.Parallel()
	for name, mergedAway := range map[string]bool{"of a replica": false, "of a tombstone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newStepped(t)
			c.served(split("t"))
			c.served(c.plainPut("n", "kept"))
			used := c.stores[0].index.holder([]byte("t")).RangeID()
			if mergedAway {
				c.served(merge("a", "t"))
			}
			c.run(time.Second)
			for _, s := range c.stores {
				s.ids.free = []uint64{used}
			}
			c.ask(split("m"))
			c.run(time.Second)
			halted := 0
			for i, s := range c.stores {
				if s.index.holder([]byte("n")) == nil || s.failure() != nil {
					t.Errorf("store %d has dropped the key, or has failed: %v", i, s.failure())
				}
				halted += s.Stats().Halted
			}
			if halted == 0 {
				t.Error("no replica has met the split")
			}
		})
	}
}
