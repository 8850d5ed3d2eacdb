package node

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// In each half of an even partition, the other half may have most of a range's voters.
func TestHalfOfAPartitionCountsAsOutnumbered(t *testing.T) {
	for _, c := range []struct {
		stores, side uint64
		want         bool
	}{{1, 1, false}, {3, 1, true}, {3, 2, false}, {4, 2, true}, {4, 3, false}, {5, 2, true}, {5, 3, false}, {6, 3, true}, {6, 4, false}} {
		var sets []*seampb.VoterSet
		for i := range c.stores {
			sets = append(sets, &seampb.VoterSet{Stores: []uint64{i + 1, c.stores}})
		}
		if got := missesHalfTheVoters(sets, func(store uint64) bool { return store <= c.side }); got != c.want {
			t.Errorf("%d of %d stores are outnumbered: %v", c.side, c.stores, got)
		}
	}
}
