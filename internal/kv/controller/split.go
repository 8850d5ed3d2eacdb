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

// A Splitter is the part of a Controller that says when and where its range splits, and sees each split through.
type Splitter struct {
	ctl    *Controller
	search splitSearch
	open   map[uint64]openSplit
	// waitsSince is when a split first waited for a voter that still lacks the range, or 0.
	waitsSince time.Duration
	// preparing is set while the range's data is made durable for a split, and prepared from then until that is proposed.
	preparing, prepared bool
}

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

// WantsSearch reports whether a search should start.
func (sp *Splitter) WantsSearch() bool {
	s := &sp.search
	return sp.tooLarge() && !s.running && s.found == nil && sp.ctl.clock.Now() >= s.notBefore
}

func (sp *Splitter) size() placement.Size {
	d := sp.ctl.data()
	return placement.Size{Live: d.LiveBytes, Deleted: d.DeletedBytes, Stored: d.SnapshotBytes(), Records: d.NamedBytes + d.DatedBytes}
}

// dying counts a span delete that has yet to be measured as the end of everything.
func (sp *Splitter) dying() bool {
	return sp.size().Dying(sp.ctl.env.Settings()) || sp.ctl.replica.SizeStale() && sp.ctl.data().Tombstones.Len() > 0
}

func (sp *Splitter) tooMuchLive() bool {
	return sp.ctl.data().LiveBytes > sp.ctl.env.Settings().RangeLiveBytes() && !sp.ctl.replica.SizeStale()
}

func (sp *Splitter) tooLarge() bool {
	return sp.tooMuchLive() || sp.overfull()
}

// overfull leaves out live data that a span delete may have taken.
func (sp *Splitter) overfull() bool {
	size := sp.size()
	if sp.ctl.replica.SizeStale() {
		size.Live = 0
	}
	return size.Overfull(sp.ctl.env.Settings()) && !sp.ctl.data().Divided
}

// GoesFirst reports whether the range is over the budget for snapshots, and can
// soon be less so. No snapshot is sent meanwhile, and no learner added.
func (sp *Splitter) GoesFirst() bool {
	return sp.ctl.data().SnapshotBytes() > sp.ctl.env.Settings().SnapshotBudget && !sp.search.indivisible &&
		sp.ctl.replicator.HasQuorum() && sp.ctl.state().LearnerStore() == 0 && sp.ctl.state().Splittable() && sp.ctl.state().Frozen == nil
}

// due reports whether the range is too large, or a caller wants it split.
func (sp *Splitter) due() bool {
	return sp.tooLarge() || sp.keyByHand() != nil
}

// canWait reports whether the range may stay whole until it has moved.
func (sp *Splitter) canWait() bool {
	return sp.due() && sp.keyByHand() == nil && sp.mayGrow()
}

// mayGrow reports whether the range is small enough to put off a split.
func (sp *Splitter) mayGrow() bool {
	size, s := sp.size(), sp.ctl.env.Settings()
	return size.Live < s.RangeLiveBytes()+overgrowth && size.Records < placement.MaxRecords(s)+overgrowth &&
		size.Stored < min(placement.MaxStored(s)+overgrowth, s.SnapshotBudget/4*3)
}

// propose proposes a split, by hand, by size or by load, and reports whether one is under way.
func (sp *Splitter) propose() bool {
	if !sp.ctl.replica.HasRoomToSplit() && !sp.GoesFirst() { // a repair must not wait
		return false
	}
	s := &sp.search
	if s.generation != sp.ctl.desc().Generation {
		s.found = nil
	}
	if sp.WantsSearch() {
		s.running = true
		sp.ctl.replica.FindSplit(sp.tooMuchLive, sp.takeSearch)
	}
	split := s.found
	if key := sp.keyByHand(); key != nil {
		split = &wire.Split{Key: key, LeftBytes: sp.ctl.data().LiveBytes / 2}
	} else if split == nil {
		if key = sp.ctl.meter.busyMedian(sp.ctl.desc().Span()); key == nil {
			return s.running
		}
		split = &wire.Split{Key: key, LeftBytes: sp.ctl.data().LiveBytes / 2}
		s.found, s.generation = split, sp.ctl.desc().Generation // the meter gives it only once
	}
	if sp.prepare(); sp.preparing {
		return true
	}
	var ok bool
	if split.Right, ok = sp.ctl.host.NextRangeID(); ok {
		sp.prepared = false
		sp.ctl.propose(&wire.Change{Generation: sp.ctl.desc().Generation, Split: split})
	} else {
		sp.ctl.ReconcileIn(retryAtOnce)
	}
	return true
}

// prepare has the voters make the range's data durable while it still serves. The right half would otherwise wait for that (R18).
func (sp *Splitter) prepare() {
	ctl := sp.ctl
	if sp.preparing || sp.prepared || !ctl.replica.DefersMuch() {
		return
	}
	for _, store := range ctl.desc().Voters() {
		if store != ctl.env.Store {
			ctl.tell(store, ctl.desc().Id, &wire.Control{SplitSoon: true})
		}
	}
	sp.preparing = true
	ctl.replica.MakeDurable(func() { sp.preparing, sp.prepared = false, true })
}

func (sp *Splitter) takeSearch(found *wire.Split, generation uint64) {
	s := &sp.search
	if s.running = false; generation == 0 {
		return
	}
	s.found, s.generation = found, generation
	if s.indivisible = found == nil; s.indivisible {
		s.notBefore = sp.ctl.clock.Now() + searchAgain
	}
}

// keyByHand returns the middle one of the keys that callers or policies are waiting
// for, so that many splits of one range proceed as a tree.
func (sp *Splitter) keyByHand() []byte {
	wanted := append(sp.ctl.cuts(), sp.ctl.replica.SplitsAsked()...)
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

// closeOpen moves each open split along.
func (sp *Splitter) closeOpen() {
	now := sp.ctl.clock.Now()
	open := make(map[uint64]openSplit, len(sp.ctl.state().Splits))
	for _, s := range sp.ctl.state().Splits {
		split, known := sp.open[s.Right.Id]
		if !known {
			split.since = now
		}
		switch {
		case split.closed:
		case sp.standsAlone(s.Right):
			_, split.closed = sp.ctl.group.ProposeChange(&wire.Change{CloseSplit: s.Right.Id})
		case !s.Settled && !split.settling && now-split.since >= settleAfter:
			_, split.settling = sp.ctl.group.ProposeChange(&wire.Change{SettleSplit: s.Right.Id})
		}
		if !split.closed {
			sp.ctl.ReconcileIn(min(max(now-split.since, firstLook), retrySoon))
		}
		open[s.Right.Id] = split
	}
	sp.open = open
}

func (sp *Splitter) standsAlone(right *seampb.Descriptor) bool {
	return sp.ctl.replica.HasCommitted(right.Id) || sp.ctl.env.Superseded(right.Start, right.Generation) != nil
}
