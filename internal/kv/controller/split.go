package controller

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// searchAgain is the pause after finding a range that cannot be split.
	searchAgain = 5 * time.Second
	// overgrowth is how far a range may outgrow its limit while it waits to move.
	overgrowth = 8 << 20
	// settleAfter is how long a right half gets to commit an entry unaided, and
	// firstLook how soon the leader looks whether it has.
	settleAfter = 30 * time.Millisecond
	firstLook   = 2 * time.Millisecond
)

// splitSearch is the leader's search for the key that halves the range.
type splitSearch struct {
	running   bool
	notBefore time.Duration
	found     *wire.Split
	// indivisible is set if the last search found no key.
	indivisible bool
	// generation is the range's when the last search began.
	generation uint64
}

// WantsSplit reports whether a search should start.
func (ctl *Controller) WantsSplit() bool {
	s := &ctl.search
	return ctl.tooLarge() && !s.running && s.found == nil && ctl.clock.Now() >= s.notBefore
}

func (ctl *Controller) size() placement.Size {
	d := ctl.data()
	return placement.Size{Live: d.LiveBytes, Deleted: d.DeletedBytes, Stored: d.SnapshotBytes(), Records: d.NamedBytes + d.DatedBytes}
}

// dying counts a span delete that has yet to be measured as the end of everything.
func (ctl *Controller) dying() bool {
	return ctl.size().Dying(ctl.env.Settings()) || ctl.replica.SizeStale() && ctl.data().Tombstones.Len() > 0
}

func (ctl *Controller) tooMuchLive() bool {
	return ctl.data().LiveBytes > ctl.env.Settings().RangeMaxBytes && !ctl.replica.SizeStale()
}

func (ctl *Controller) tooLarge() bool {
	return ctl.tooMuchLive() || ctl.overfull()
}

// overfull leaves out live data that a span delete may have taken.
func (ctl *Controller) overfull() bool {
	size := ctl.size()
	if ctl.replica.SizeStale() {
		size.Live = 0
	}
	return size.Overfull(ctl.env.Settings()) && !ctl.data().Divided
}

// SplitsFirst reports whether the range is over the budget for snapshots, and can
// soon be less so. No snapshot is sent meanwhile, and no learner added.
func (ctl *Controller) SplitsFirst() bool {
	return ctl.data().SnapshotBytes() > ctl.env.Settings().SnapshotBudget && !ctl.search.indivisible &&
		ctl.replicator.HasQuorum() && ctl.state().LearnerStore() == 0 && ctl.state().Splittable() && ctl.state().Frozen == nil
}

// dueToSplit reports whether the range is too large, or a caller wants it split.
func (ctl *Controller) dueToSplit() bool {
	return ctl.tooLarge() || ctl.splitKeyByHand() != nil
}

// splitCanWait reports whether the range may stay whole until it has moved.
func (ctl *Controller) splitCanWait() bool {
	return ctl.dueToSplit() && ctl.splitKeyByHand() == nil && ctl.mayGrow()
}

// mayGrow reports whether the range is small enough to put off a split.
func (ctl *Controller) mayGrow() bool {
	return ctl.data().LiveBytes < ctl.env.Settings().RangeMaxBytes+overgrowth &&
		ctl.size().Records < placement.MaxLasting(ctl.env.Settings())+overgrowth &&
		ctl.data().SnapshotBytes() < min(placement.MaxStored(ctl.env.Settings())+overgrowth, ctl.env.Settings().SnapshotBudget/4*3)
}

// split proposes a split, by hand, by size or by load, and reports whether one is under way.
func (ctl *Controller) split() bool {
	if !ctl.replica.HasRoomToSplit() && !ctl.SplitsFirst() { // a repair must not wait
		return false
	}
	s := &ctl.search
	if s.generation != ctl.desc().Generation {
		s.found = nil
	}
	if ctl.WantsSplit() {
		s.running = true
		ctl.replica.FindSplit(ctl.tooMuchLive, ctl.takeSearch)
	}
	split := s.found
	if key := ctl.splitKeyByHand(); key != nil {
		split = &wire.Split{Key: key, LeftBytes: ctl.data().LiveBytes / 2}
	} else if split == nil {
		if key = ctl.meter.busyMedian(ctl.desc().Span()); key == nil {
			return s.running
		}
		split = &wire.Split{Key: key, LeftBytes: ctl.data().LiveBytes / 2}
	}
	var ok bool
	if split.Right, ok = ctl.host.NextRangeID(); ok {
		ctl.propose(&wire.Change{Generation: ctl.desc().Generation, Split: split})
	} else {
		ctl.ReconcileIn(retryAtOnce)
	}
	return true
}

func (ctl *Controller) takeSearch(found *wire.Split, generation uint64) {
	s := &ctl.search
	if s.running = false; generation == 0 {
		return
	}
	s.found, s.generation = found, generation
	if s.indivisible = found == nil; s.indivisible {
		s.notBefore = ctl.clock.Now() + searchAgain
	}
}

// splitKeyByHand returns the middle one of the keys that callers or policies are waiting
// for, so that many splits of one range proceed as a tree.
func (ctl *Controller) splitKeyByHand() []byte {
	wanted := append(ctl.cuts(), ctl.replica.SplitsAsked()...)
	if len(wanted) == 0 {
		return nil
	}
	slices.SortFunc(wanted, bytes.Compare)
	return wanted[len(wanted)/2]
}

// openSplit is how far the leader has got with an open split.
type openSplit struct {
	since            time.Duration
	settling, closed bool
}

// closeSplits moves each open split along.
func (ctl *Controller) closeSplits() {
	now := ctl.clock.Now()
	open := make(map[uint64]openSplit, len(ctl.state().Splits))
	for _, s := range ctl.state().Splits {
		split, known := ctl.splits[s.Right.Id]
		if !known {
			split.since = now
		}
		switch {
		case split.closed:
		case ctl.standsAlone(s.Right):
			_, split.closed = ctl.group.ProposeChange(&wire.Change{CloseSplit: s.Right.Id})
		case !s.Settled && !split.settling && now-split.since >= settleAfter:
			_, split.settling = ctl.group.ProposeChange(&wire.Change{SettleSplit: s.Right.Id})
		}
		if !split.closed {
			ctl.ReconcileIn(min(max(now-split.since, firstLook), retrySoon))
		}
		open[s.Right.Id] = split
	}
	ctl.splits = open
}

func (ctl *Controller) standsAlone(right *seampb.Descriptor) bool {
	return ctl.replica.HasCommitted(right.Id) || ctl.env.Superseded(right.Start, right.Generation) != nil
}
