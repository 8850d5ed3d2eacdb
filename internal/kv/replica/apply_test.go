package replica

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// No schedule leads here, since a leader proposes a change only when it has applied
// all those before. The log must not depend on that (R6).
func TestChangeActsOnlyAtTheGenerationThatItNames(t *testing.T) {
	for name, change := range map[string]func(generation uint64) *wire.Change{
		"split": func(g uint64) *wire.Change {
			return &wire.Change{Generation: g, Split: &wire.Split{Key: []byte("c"), Right: 3}}
		},
		"begin": func(g uint64) *wire.Change {
			right := &seampb.Descriptor{Id: 2, Start: []byte("g"), Members: []*seampb.Member{{Store: 1, Replica: 1}}}
			return &wire.Change{Generation: g, Begin: right}
		},
		"freeze": func(g uint64) *wire.Change {
			return &wire.Change{Freeze: &wire.Attempt{Right: FirstRange, Generation: g}}
		},
		"thaw": func(g uint64) *wire.Change {
			return &wire.Change{Thaw: &wire.Attempt{Right: FirstRange, Generation: g}}
		},
		"members": func(g uint64) *wire.Change {
			return &wire.Change{Generation: g, Members: &wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 2}}
		},
	} {
		r, _ := liveReplica(t)
		desc := r.editLayout().Range
		desc.End, desc.Generation = []byte("g"), 5
		acts := func(c *wire.Change) bool {
			if c.Split != nil {
				return r.maySplit(c)
			}
			before := r.layout
			r.applyChange(c)
			return r.layout != before
		}
		if acts(change(4)) {
			t.Errorf("a stale %s acted", name)
		} else if !acts(change(5)) {
			t.Errorf("a current %s did not act", name)
		}
	}
}
