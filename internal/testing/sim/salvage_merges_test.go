//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// Ranges keep merging while payments lock keys of the right halves, and puts move the left halves' time on.
// The survivor is cut off just as a merge's Commit reaches it, so its tail may join two replicas that vouch for different times.
func TestSalvageOfASurvivorThatIsCutOffInAMerge(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, 2**salvageSeeds, func(seed uint64) *Cluster {
		d := newDisaster(seed)
		d.spread()
		d.work, d.untilCutOff = d.payAndMerge, d.untilMergeReaches
		d.strike(false, false)
		if len(d.salvages) > 0 && slices.ContainsFunc(d.salvages[0].Doubts, func(doubt *salvage.Doubt) bool { return len(doubt.Dropped) > 0 }) {
			d.counts.note(locksDropped)
		}
		return d.Cluster
	})
	if counts.Stores[locksDropped] == 0 {
		t.Error("no salvage dropped a lock")
	}
}

const locksDropped = "salvages that dropped locks"

// payAndMerge cuts each lane before the keys of its payments.
func (d *disaster) payAndMerge() {
	d.pay()
	for _, lane := range []byte(lanes) {
		left, boundary := []byte{lane}, []byte{lane, '/'}
		switch {
		case d.chance(0.3):
			d.unjudged(mutate(string(left), &seampb.Mutation{Kind: seampb.Mutation_PUT}), time.Second, func(*seampb.Response) {})
		case d.chance(0.02):
			d.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: boundary}}, time.Second, nil)
		case d.chance(0.02):
			d.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Key: left, Boundary: boundary}}, time.Second, nil)
		}
	}
}

// untilMergeReaches goes on with the load until a merge's Commit is about to reach a node.
func (d *disaster) untilMergeReaches(n *Node) {
	sent := false
	d.spy = func(p Packet) {
		for _, m := range p.Batch.Messages {
			for _, e := range m.Entries {
				change, _ := raftgroup.ChangeIn(e)
				sent = sent || p.To == n && change.GetCommit() != nil
			}
		}
	}
	for end := d.now + 2*time.Second; d.now < end && !sent && d.err == nil; {
		d.work()
		d.RunUntil(d.between(200*time.Microsecond, 2*time.Millisecond), func() bool { return sent })
	}
	d.spy = nil
	d.RunFor(d.between(100*time.Microsecond, time.Millisecond))
}
