package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A merge joins a left range L and its right neighbor R, which are on the same
// stores. It needs only a majority of them, and L's log alone decides it.
//
//	L's log                  R's log
//	Begin  ----------------> Freeze      R stops changing
//	       <---- frozen ----             from each store, once it is durable
//	Commit                               L widens, and the local R is retired
//	  or
//	Abort  ----------------> Thaw        raises R's generation, frozen or not
//	Close  <--- the news ---
//
// This file is what the entries do. mergedrive.go is how L's leader gets them
// proposed, and admit.go is how a store keeps a Commit out of its log until it
// could apply it.

// mergeable reports whether two ranges are adjacent, and on the same few stores.
func mergeable(left, right *seampb.Descriptor) bool {
	return len(left.End) > 0 && bytes.Equal(left.End, right.Start) && !left.Joint() && !right.Joint() &&
		len(left.Members) == len(right.Members) && len(left.Members) <= placement.Replication &&
		!slices.ContainsFunc(left.Members, func(m *seampb.Member) bool {
			other := right.OnStore(m.Store)
			return m.Learner || other == nil || other.Learner
		})
}

// reshaping reports whether a split or a merge is open.
func (r *Replica) reshaping() bool {
	return r.layout.Merge != nil || r.layout.Frozen != nil || len(r.layout.Splits) > 0
}

// steady reports whether the range is free to merge.
func (r *Replica) steady() bool { return r.comparable() && !r.layout.Disputed }

func (r *Replica) applyBegin(c *wire.Change) {
	if c.Generation == r.desc().Generation && r.steady() && mergeable(r.desc(), c.Begin) {
		attempt := &wire.Attempt{Left: r.rangeID, Index: r.applied.index, Right: c.Begin.Id, Generation: c.Begin.Generation}
		r.editLayout().Merge = &wire.OpenMerge{Attempt: attempt}
	}
}

func (r *Replica) mayFreeze(a *wire.Attempt) bool {
	return a.Right == r.rangeID && a.Generation == r.desc().Generation && r.steady()
}

func (r *Replica) applyFreeze(a *wire.Attempt) {
	if r.mayFreeze(a) {
		r.editLayout().Frozen = &wire.Freeze{Attempt: a, At: r.applied.wire()}
	}
}

// applyThaw raises the generation even if the range is not frozen, so that a
// Freeze which is still on its way will fail.
func (r *Replica) applyThaw(a *wire.Attempt) {
	frozen := r.layout.Frozen
	if a.Right == r.rangeID && a.Generation == r.desc().Generation && (frozen == nil || frozen.Attempt.EqualVT(a)) {
		r.nextGeneration().Frozen = nil
	}
}

// undecided reports whether the attempt is the open one, and has no decision yet.
func (r *Replica) undecided(a *wire.Attempt) bool {
	m := r.layout.GetMerge()
	return m != nil && !m.Aborted && m.Attempt.EqualVT(a)
}

func (r *Replica) applyAbortOrClose(c *wire.Change) {
	switch m := r.layout.Merge; {
	case c.Abort != nil && r.undecided(c.Abort):
		r.editLayout().Merge.Aborted = true
		if r.leads() {
			r.env.Counters.MergeAborts.Add(1)
			r.logger().Info("merge aborted", "right", c.Abort.Right)
		}
	case c.CloseMerge != nil && m.GetAborted() && m.Attempt.EqualVT(c.CloseMerge):
		r.editLayout().Merge = nil
	}
}

// awaitsRight reports whether a Commit must wait for the right range to finish
// installing a snapshot of its own.
func (r *Replica) awaitsRight(c *wire.Commit) bool {
	right := r.host.Local(c.GetRight().GetId())
	if right == nil || right.state != Installing {
		return false
	}
	r.wakeIn(2 * time.Millisecond)
	return true
}

// checkCommit says why a Commit that would take effect cannot be applied here, or nil.
func (r *Replica) checkCommit(c *wire.Commit) error {
	if c == nil || r.layout.Frozen != nil || !r.undecided(c.Freeze.Attempt) {
		return nil
	}
	right := r.host.Local(c.Right.Id)
	if right == nil || right.state != Frozen || !right.layout.Frozen.EqualVT(c.Freeze) || !right.desc().EqualVT(c.Right) {
		return fmt.Errorf("it merges with range %d, which is not frozen here", c.Right.Id)
	}
	return nil
}

func (r *Replica) applyCommit(b *mvcc.Batch, c *wire.Commit, owners Owners) error {
	right := r.host.Local(c.Right.Id)
	before := r.lullParts()
	layout := r.nextGeneration()
	layout.Merge = nil
	layout.Range.End = c.Right.End
	layout.Range.Generation = max(layout.Range.Generation, c.Right.Generation+1)
	r.joinData(right)
	r.resumeLull(before, right.lullParts())
	if right.data.Closed != c.Closed {
		// Unlike the rest, this depends on the data, so the leader's or this one's is wrong.
		// A healthy replica must outlive that, to vote on which.
		r.logger().Error("the merged range had another last timestamp on its leader", "here", right.data.Closed, "there", c.Closed)
		r.data.Closed = max(r.data.Closed, c.Closed)
	}

	right.destroy(b, layout.Range)
	r.saveAll(b)
	if err := b.Commit(); err != nil {
		return err
	}
	r.restrict() // wider, but the horizon may have risen
	owners.Absorb(r, right)
	owners.Bury(right)
	if r.leads() {
		r.env.Counters.Merges.Add(1)
		r.logger().Info("merged", "right", right.rangeID)
	}
	return nil
}

// joinData takes the later of everything: no write may land beneath a read that
// either side served (R1), nor a read beneath what either has collected.
func (r *Replica) joinData(right *Replica) {
	d, o := &r.data, &right.data
	d.Closed, d.GCThreshold = max(d.Closed, o.Closed), max(d.GCThreshold, o.GCThreshold)
	d.RequestThreshold, d.RecordsUntil = max(d.RequestThreshold, o.RequestThreshold), max(d.RecordsUntil, o.RecordsUntil)
	d.Tombstones = d.Tombstones.Join(o.Tombstones)
	d.LiveBytes, d.GarbageBytes = d.LiveBytes+o.LiveBytes, d.GarbageBytes+o.GarbageBytes
	d.GarbageSince = mvcc.Earliest(d.GarbageSince, o.GarbageSince)
	d.RequestsSince = mvcc.Earliest(d.RequestsSince, o.RequestsSince)
	d.DatedThreshold, d.DatedSince = max(d.DatedThreshold, o.DatedThreshold), mvcc.Earliest(d.DatedSince, o.DatedSince)
	d.NamedBytes, d.DatedBytes = d.NamedBytes+o.NamedBytes, d.DatedBytes+o.DatedBytes
	d.SizeStale = r.sizeStale() || right.sizeStale()
	d.StoredBytes, d.Divided = d.StoredBytes+o.StoredBytes, d.Divided || o.Divided
	d.DeletedBytes, d.DeletedSince = d.DeletedBytes+o.DeletedBytes, mvcc.Earliest(d.DeletedSince, o.DeletedSince)
	if d.VacantAt == 0 || o.VacantAt == 0 {
		d.VacantAt = 0
	} else {
		d.VacantAt = max(d.VacantAt, o.VacantAt)
	}
	r.upkeep.swept = min(r.upkeep.swept, right.upkeep.swept)
	r.lineage = descendsFrom(r.lineage.sources, right.lineage.sources)
	r.meter.busyAt = max(r.meter.busyAt, right.meter.busyAt)
}
