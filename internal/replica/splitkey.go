package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/mvcc"
	"github.com/seamkv/seam/internal/wire"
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
	// generation is the one for which found was found.
	generation uint64
}

// wantsSplit reports whether a search should start.
func (r *Replica) wantsSplit() bool {
	s := &r.raft.leader.search
	return r.data.LiveBytes > r.env.Settings.RangeMaxBytes && !r.sizeStale() &&
		!s.running && s.found == nil && r.host.Now() >= s.notBefore
}

// dueToSplit reports whether the range is too large, or a caller wants it split.
func (r *Replica) dueToSplit() bool {
	return r.data.LiveBytes > r.env.Settings.RangeMaxBytes && !r.sizeStale() || r.splitKeyByHand() != nil
}

// splitCanWait reports whether the range may stay whole until it has moved.
func (r *Replica) splitCanWait() bool {
	return r.dueToSplit() && r.splitKeyByHand() == nil && r.data.LiveBytes < r.env.Settings.RangeMaxBytes+overgrowth
}

// tendSplit proposes a split, by hand, by size or by load, and reports whether one is under way.
func (r *Replica) tendSplit() bool {
	s := &r.raft.leader.search
	if s.generation != r.desc().Generation {
		s.found = nil
	}
	if r.wantsSplit() {
		s.running = true
		r.host.Background(true, func() Job { return r.startSearch(s) })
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
	return &searchJob{View: data, at: r.data.Last, half: r.data.LiveBytes / 2, report: func(found *wire.Split) {
		r.host.Post(func() {
			s.running, s.found, s.generation = false, found, generation
			if found == nil {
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
	at, half int64
	report   func(*wire.Split)
}

func (j *searchJob) Step() (bool, error) {
	// One large value can hold the middle of the range. Any key will do then.
	for _, target := range []int64{j.half, 1} {
		key, left, err := j.SplitKey(j.at, target)
		if err != nil {
			return true, err
		}
		if key != nil {
			j.report(&wire.Split{Key: key, LeftBytes: left})
			return true, nil
		}
	}
	j.report(nil)
	return true, nil
}
