package replica

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A store hears of a new replica from its leader, and may have only a descriptor from before that was added (R7).
func TestOnlyANewerDescriptorDismissesAReplica(t *testing.T) {
	const rangeID, introducedAt = 7, 5
	for _, generation := range []uint64{introducedAt - 1, introducedAt + 1} {
		other, host := liveReplica(t)
		r := New(other.env, host, rangeID, 4, &wire.Introduction{Start: []byte("g"), Generation: introducedAt})
		without := &seampb.Descriptor{Id: rangeID, Start: []byte("g"), Generation: generation, Members: []*seampb.Member{{Store: 2, Replica: 2}}}
		r.env.Directory.Learn(&seampb.Route{Range: without})
		if known := r.env.Directory.Lookup(without.Start).GetRange(); !known.EqualVT(without) {
			t.Fatalf("the store knows of %v", known)
		}
		if dismissed := r.Obsolete() != nil; dismissed != (generation > introducedAt) {
			t.Errorf("generation %d added it, and %d leaves it out; it is dismissed: %v", introducedAt, generation, dismissed)
		}
	}
}
