package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// searchAgain is the pause after finding a range that cannot be split.
	searchAgain = 5 * time.Second
	// overgrowth is how far a range may outgrow its limit while it waits to move.
	overgrowth = 8 << 20
)

// splitSearch is the leader's search for the key that halves the range.
type splitSearch struct {
	running   bool
	notBefore time.Duration
	found     *wire.Split
	// indivisible is set if the last search found no key.
	indivisible bool
	// generation is the one for which found was found.
	generation uint64
}

// wantsSplit reports whether a search should start.
func (r *Replica) wantsSplit() bool {
	s := &r.raft.leader.search
	return r.tooLarge() && !s.running && s.found == nil && r.host.Now() >= s.notBefore
}

func (r *Replica) size() placement.Size {
	return placement.Size{Live: r.data.LiveBytes, Deleted: r.data.DeletedBytes, Stored: r.data.SnapshotBytes()}
}

// dying counts a span delete that has yet to be measured as the end of everything.
func (r *Replica) dying() bool {
	return r.size().Dying(r.env.Settings) || r.sizeStale() && r.data.Tombstones.Len() > 0
}

func (r *Replica) tooMuchLive() bool {
	return r.data.LiveBytes > r.env.Settings.RangeMaxBytes && !r.sizeStale()
}

func (r *Replica) tooLarge() bool {
	return r.tooMuchLive() || r.data.SnapshotBytes() > placement.MaxStored(r.env.Settings) && !r.data.Divided
}

// splitsBeforeSnapshot reports whether the range is over the budget for snapshots, and can
// soon be less so. No snapshot is sent meanwhile, and no learner added.
func (r *Replica) splitsBeforeSnapshot() bool {
	l := r.raft.leader
	return r.data.SnapshotBytes() > r.env.Settings.SnapshotBudget && !l.search.indivisible &&
		l.quorum && learnerStore(r.desc()) == 0 && r.layout.Diverged == 0 && r.layout.Merge == nil && r.state == Live
}

// dueToSplit reports whether the range is too large, or a caller wants it split.
func (r *Replica) dueToSplit() bool {
	return r.tooLarge() || r.splitKeyByHand() != nil
}

// splitCanWait reports whether the range may stay whole until it has moved.
func (r *Replica) splitCanWait() bool {
	return r.dueToSplit() && r.splitKeyByHand() == nil && r.data.LiveBytes < r.env.Settings.RangeMaxBytes+overgrowth &&
		r.data.SnapshotBytes() < min(placement.MaxStored(r.env.Settings)+overgrowth, r.env.Settings.SnapshotBudget/4*3)
}

// tendSplit proposes a split, by hand, by size or by load, and reports whether one is under way.
func (r *Replica) tendSplit() bool {
	s := &r.raft.leader.search
	if s.generation != r.desc().Generation {
		s.found = nil
	}
	if r.wantsSplit() {
		s.running = true
		r.host.Background(Urgent, func() Job { return r.startSearch(s) })
	}
	split := s.found
	if key := r.splitKeyByHand(); key != nil {
		split = &wire.Split{Key: key, LeftBytes: r.data.LiveBytes / 2}
	} else if split == nil {
		if key = r.meter.busyMedian(r.desc().Span()); key == nil {
			return s.running
		}
		split = &wire.Split{Key: key, LeftBytes: r.data.LiveBytes / 2}
	}
	var ok bool
	if split.Right, ok = r.host.NextRangeID(); ok {
		r.proposeChange(&wire.Change{Generation: r.desc().Generation, Split: split})
	} else {
		r.tendIn(5 * time.Millisecond)
	}
	return true
}

// splitKeyByHand returns the middle one of the keys that callers are waiting
// for, so that many splits of one range proceed as a tree.
func (r *Replica) splitKeyByHand() []byte {
	var wanted [][]byte
	for _, c := range r.parked {
		if op := c.Request.RangeOp; op.GetKind() == seampb.RangeOp_SPLIT && !bytes.Equal(op.Key, r.desc().Start) {
			wanted = append(wanted, op.Key)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	slices.SortFunc(wanted, bytes.Compare)
	return wanted[len(wanted)/2]
}

func (r *Replica) startSearch(s *splitSearch) Job {
	data, ok := r.pin()
	if !ok {
		s.running = false
		return nil
	}
	generation := r.desc().Generation
	return &searchJob{View: data, span: r.desc().Span(), data: r.data, byLive: r.tooMuchLive(), maxStored: placement.MaxStored(r.env.Settings), report: func(found *wire.Split) {
		r.host.Post(func() {
			s.running, s.found, s.generation = false, found, generation
			if s.indivisible = found == nil; s.indivisible {
				s.notBefore = r.host.Now() + searchAgain
			}
			if r.leads() {
				r.tendNow()
			}
		})
	}}
}

type searchJob struct {
	*mvcc.View
	span keys.Span
	data eval.State
	// byLive is set if it is the live data that must be halved.
	byLive    bool
	maxStored int64
	report    func(*wire.Split)
}

func (j *searchJob) Step() (bool, error) {
	search := j.halveStored
	if j.byLive {
		search = j.halveLive
	}
	split, err := search()
	if err == nil {
		j.report(split)
	}
	return true, err
}

func (j *searchJob) halveLive() (*wire.Split, error) {
	// One large value can hold the middle of the range. Any key will do then.
	for _, target := range []int64{j.data.LiveBytes / 2, 1} {
		if key, left, err := j.SplitKey(j.data.Closed, target); key != nil || err != nil {
			return &wire.Split{Key: key, LeftBytes: left}, err
		}
	}
	if j.data.SnapshotBytes() > j.maxStored {
		return j.halveStored()
	}
	return nil, nil
}

// halveStored finds no key if most of the range is tombstones that both halves would need.
func (j *searchJob) halveStored() (*wire.Split, error) {
	key, err := j.StoredSplitKey(j.data.StoredBytes / 2)
	if key == nil || err != nil {
		return nil, err
	}
	t := j.data.Tombstones
	left, right := t.Clip(keys.Span{Start: j.span.Start, End: key}), t.Clip(keys.Span{Start: key, End: j.span.End})
	if copied := left.Bytes() + right.Bytes() - t.Bytes(); copied > j.data.SnapshotBytes()/2 {
		return nil, nil
	}
	return &wire.Split{Key: key, LeftBytes: j.data.LiveBytes / 2}, nil
}
