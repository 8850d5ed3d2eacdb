package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A split is one entry in the left half's log. Applying it gives each store's
// right half its first state, and moves no data.
//
// Until the right half has committed an entry, it exists only by grace of that
// entry, so the split stays open in the left half's layout (R12):
//
//	open     the left half keeps its members, cannot be frozen, and its snapshots
//	         name the entry, so that no store which holds it skips it
//	settled  a majority knows that the entry is committed, so the right half may
//	         send snapshots
//	closed   the right half stands by itself

// origin is the log position at which every range starts. It is above 0 so that
// a replica with an empty log can only be filled by a snapshot.
var origin = position{index: 1, term: 1}

const (
	// FirstRange starts at the empty key, so no merge can remove it.
	FirstRange = 1
	// idBlock is how many range IDs a store is granted at a time.
	idBlock = 256
	// settleAfter is how long a right half gets to commit an entry unaided.
	settleAfter = 30 * time.Millisecond
)

func (r *Replica) maySplit(c *wire.Change) bool {
	desc := r.desc()
	return c.Generation == desc.Generation && r.layout.Merge == nil && r.layout.Diverged == 0 && !r.layout.Disputed && !desc.Joint() &&
		desc.Span().Contains(c.Split.Key) && !bytes.Equal(c.Split.Key, desc.Start)
}

func (r *Replica) applySplit(b *mvcc.Batch, split *wire.Split, owners Owners) error {
	layout := r.nextGeneration()
	desc := layout.Range.CloneVT()
	desc.Id, desc.Start, layout.Range.End = split.Right, split.Key, split.Key
	desc.ChangeIndex, desc.ChangeTerm = 0, 0
	layout.Splits = append(layout.Splits, &wire.OpenSplit{Right: desc, At: r.applied.wire()})
	rightData := r.divideData(split.LeftBytes, desc)
	r.meter.splitAt = r.host.Now()

	right, err := owners.RightHalf(desc)
	if err != nil {
		return err
	}
	r.restrict()
	r.saveAll(b)
	if right != nil {
		right.meter.splitAt, right.meter.busyAt = r.meter.splitAt, r.meter.busyAt
		right.lineage = descendsFrom(r.lineage.sources)
		// The records hold for the right half too: no earlier incarnation can have seen this split (R19).
		right.beginInstall(b, &wire.RangeState{Range: desc, Parent: r.rangeID, RequestMarks: layout.RequestMarks, Incarnations: layout.Incarnations}, origin, rightData)
	} else if err := b.Clear(desc.Span()); err != nil { // no view covers these keys any more
		return err
	}
	owners.Divide(r, right)
	if err := b.Commit(); err != nil {
		return err
	}
	r.env.Directory.Learn(&seampb.Route{Range: desc})
	delay := campaignRetry
	if r.leads() {
		delay = 0
		r.env.Counters.Splits.Add(1)
		r.logger().Info("split", "key", string(split.Key), "right", desc.Id)
	}
	if right != nil {
		right.host.AfterSync(func() { right.finishInstall(delay) })
	}
	return nil
}

// divideData keeps the left half's share and returns the right's. Both keep
// last and the horizons (R1); the sizes are guesses until a sweep has counted.
func (r *Replica) divideData(leftBytes int64, right *seampb.Descriptor) eval.State {
	left := &r.data
	left.Divided = left.StoredBytes > 0 // either half may have all of it
	left.SizeStale = r.sizeStale() || left.Divided
	left.GarbageBytes /= 2
	left.DeletedBytes /= 2
	left.NamedBytes /= 2
	left.DatedBytes /= 2
	other := *left
	left.LiveBytes = min(leftBytes, left.LiveBytes)
	other.LiveBytes -= left.LiveBytes
	left.Tombstones, other.Tombstones = left.Tombstones.Clip(r.desc().Span()), left.Tombstones.Clip(right.Span())
	return other
}

// Bootstrap makes a new replica the only one of the range that holds every key.
// Call it exclusively, and commit the batch.
func (r *Replica) Bootstrap(b *mvcc.Batch, cluster string) {
	desc := &seampb.Descriptor{
		Cluster: cluster, Id: FirstRange, Generation: 1, NextReplica: r.id + 1,
		Members: []*seampb.Member{{Store: r.env.Store, Replica: r.id}},
	}
	layout := &wire.RangeState{Range: desc, NextRangeId: FirstRange + 1, Incarnations: &wire.Incarnations{}}
	layout.Incarnations.Set(r.id, r.env.Incarnation)
	r.beginInstall(b, layout, origin, eval.State{Closed: r.env.Peers.Now()})
	r.host.Post(func() { r.host.AfterSync(func() { r.finishInstall(0) }) })
}

func (r *Replica) applySplitProgress(c *wire.Change) {
	layout := r.editLayout()
	layout.Splits = slices.DeleteFunc(layout.Splits, func(s *wire.OpenSplit) bool {
		s.Settled = s.Settled || s.Right.Id == c.SettleSplit
		return s.Right.Id == c.CloseSplit
	})
}

// applyGrant hands out a block of range IDs. Only the leader delivers it, and a
// block that is lost is never missed.
func (r *Replica) applyGrant(request *wire.IDRequest) {
	if r.rangeID != FirstRange {
		return
	}
	layout := r.editLayout()
	layout.NextRangeId += idBlock
	if r.leads() && r.applied.term == r.meta.Term {
		r.host.GrantIDs(request.Store, &wire.IDGrant{Boot: request.Boot, First: layout.NextRangeId - idBlock, Limit: layout.NextRangeId})
	}
}

// splitChore is how far the leader has got with an open split.
type splitChore struct {
	since            time.Duration
	settling, closed bool
}

// closeSplits moves each open split along.
func (r *Replica) closeSplits() {
	l, now := r.raft.leader, r.host.Now()
	open := make(map[uint64]splitChore, len(r.layout.Splits))
	for _, s := range r.layout.Splits {
		chore, known := l.splits[s.Right.Id]
		if !known {
			chore.since = now
		}
		switch {
		case chore.closed:
		case r.standsAlone(s.Right):
			_, chore.closed = r.propose(encodeEntry(changeTag, &wire.Change{CloseSplit: s.Right.Id}))
		case !s.Settled && !chore.settling && now-chore.since >= settleAfter:
			_, chore.settling = r.propose(encodeEntry(changeTag, &wire.Change{SettleSplit: s.Right.Id}))
		}
		if !chore.closed {
			r.tendIn(min(max(now-chore.since, 2*time.Millisecond), followerCheck))
		}
		open[s.Right.Id] = chore
	}
	l.splits = open
}

func (r *Replica) standsAlone(right *seampb.Descriptor) bool {
	if local := r.host.Local(right.Id); local != nil && local.View().Applied > origin.index {
		return true
	}
	return r.superseded(right.Start, right.Generation) != nil
}

// superseded returns a committed descriptor that covers key and is newer than generation, or nil.
func (r *Replica) superseded(key []byte, generation uint64) *seampb.Descriptor {
	if desc := r.env.Directory.Lookup(key).GetRange(); desc.GetGeneration() > generation {
		return desc
	}
	return nil
}

// splitSettled reports whether the split that made this range can no longer be
// lost. If a store installed this range while only a minority knew that the split
// is committed, it would for ever refuse the rest's wider left half.
func (r *Replica) splitSettled() bool {
	parent := r.host.Local(r.layout.Parent)
	if r.applied.index > origin.index || parent == nil {
		return true
	}
	return !slices.ContainsFunc(parent.View().RangeState.GetSplits(), func(s *wire.OpenSplit) bool {
		return s.Right.Id == r.rangeID && !s.Settled
	})
}
