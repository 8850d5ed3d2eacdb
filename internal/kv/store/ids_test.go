package store

import (
	"slices"
	"testing"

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
