package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/settings"
)

// busyMemory is how many times range.merge-after a range with data must have
// been cold. It is long so that a dip in traffic does not pass for idleness.
const busyMemory = 8

// Usage is how big and how busy a range has been.
type Usage struct {
	LiveBytes int64
	// The times since it last split, was last at least range.min-bytes, and was
	// last above range.cold-load.
	SinceSplit, SinceLarge, SinceBusy time.Duration
}

// Unwilling says why a range should take no part in an automatic merge, or "".
func (u Usage) Unwilling(s *settings.Settings) string {
	coldFor := s.RangeMergeAfter
	if u.LiveBytes > 0 {
		coldFor *= busyMemory
	}
	switch {
	case u.SinceBusy < coldFor:
		return "was busy recently"
	case u.SinceSplit < s.RangeMergeAfter:
		return "split less than range.merge-after ago"
	}
	return ""
}

// Eager reports whether a range should seek a merge. One eager side is enough.
func (u Usage) Eager(s *settings.Settings) bool {
	return u.LiveBytes < s.RangeMinBytes && u.SinceLarge >= s.RangeMergeAfter && u.Unwilling(s) == ""
}

// SplitLoad is the load above which a range splits. In a large cluster that can be
// less than range.split-load, as stores cannot be balanced with ranges that are
// each most of a store's load.
func (c *Cluster) SplitLoad(s *settings.Settings) int64 {
	if len(c.open) <= 2*Replication {
		return s.RangeSplitLoad
	}
	return min(s.RangeSplitLoad, max(int64(c.meanLoad/2), s.RangeSplitLoad/10, 4*s.RangeColdLoad))
}

// TooLarge says why two ranges are too large to merge, or "". The result must
// have room to grow, or it would soon split again.
func TooLarge(s *settings.Settings, left, right int64) string {
	limit := s.RangeMaxBytes / 4 * 3
	if left == 0 || right == 0 {
		limit = s.RangeMaxBytes
	}
	if left+right > limit {
		return fmt.Sprintf("together they hold %d bytes, too near range.max-bytes", left+right)
	}
	return ""
}

// Side is one range of a merge.
type Side struct {
	Stores    []uint64
	LiveBytes int64
}

// Mover says which range must move before two can merge.
type Mover int

const (
	// Neither moves: they are on the same stores.
	Neither Mover = iota
	// LeftMoves onto the right range's stores.
	LeftMoves
	// RightMoves onto the left range's stores.
	RightMoves
	// Blocked means that each has a store that cannot take a replica.
	Blocked
)

// ChooseMover picks the smaller range, among those that can move.
func ChooseMover(c *Cluster, left, right Side) Mover {
	leftMissing, leftCan := canMove(c, left.Stores, right.Stores)
	rightMissing, rightCan := canMove(c, right.Stores, left.Stores)
	switch {
	case leftMissing+rightMissing == 0:
		return Neither
	case leftCan && (!rightCan || left.LiveBytes < right.LiveBytes):
		return LeftMoves
	case rightCan:
		return RightMoves
	}
	return Blocked
}

func canMove(c *Cluster, from, to []uint64) (missing int, ok bool) {
	ok = len(to) >= min(len(from), Replication)
	for _, id := range to {
		if slices.Contains(from, id) {
			continue
		}
		missing++
		s, known := c.Store(id)
		ok = ok && known && s.Status == Live && !s.Draining && !s.Leaving && !s.Full
	}
	return missing, ok
}
