package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
)

// busyMemory is how many times range.merge-after a range with data must have
// been cold. It is long so that a dip in traffic does not pass for idleness.
const busyMemory = 8

// smallRange is a size that costs next to nothing to move.
const smallRange = 256 << 10

// smallSnapshot is a size that is easy to send and to stage, however small ranges are set to be.
const smallSnapshot = 64 << 20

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

// SplitLoad is the load above which a range splits. With stores to spread over, that can be
// less than range.split-load, as stores cannot be balanced with ranges that are
// each most of a store's load.
func (c *Cluster) SplitLoad(s *settings.Settings) int64 {
	if len(c.open) <= Replication {
		return s.RangeSplitLoad
	}
	return min(s.RangeSplitLoad, max(int64(c.meanLoad/3), s.RangeSplitLoad/20, 4*s.RangeColdLoad))
}

// Size is how much a range holds.
type Size struct {
	// Live is its keys and their present values, and Deleted the last values of
	// the keys that are kept only as history.
	Live, Deleted int64
	// Stored is all that a snapshot of it would carry, and Records the part that is request IDs.
	Stored, Records int64
}

// MaxStored is the most that a range should store. It leaves room for as much history
// as live data, and a range may still double before its snapshot outgrows the budget.
func MaxStored(s *settings.Settings) int64 {
	return min(max(2*s.RangeLiveBytes(), smallSnapshot), s.SnapshotBudget/2)
}

// MaxLasting is the most that a range should store that does not go with its history:
// live data and the records of request IDs.
func MaxLasting(s *settings.Settings) int64 {
	return min(s.RangeMaxBytes+s.RangeLiveBytes(), MaxStored(s))
}

// MaxRecords is the most of that which should be records. It stays below what one key may have, however large ranges grow.
func MaxRecords(s *settings.Settings) int64 { return min(2*s.RangeMaxBytes, MaxStored(s)) }

func (z Size) lasting() int64 { return z.Live + z.Records }

// Overfull reports whether a range should split for what it stores besides live data.
func (z Size) Overfull(s *settings.Settings) bool {
	return z.Stored > MaxStored(s) || z.Records > MaxRecords(s) || z.Records > 0 && z.lasting() > MaxLasting(s)
}

// Dying reports whether most of a range is deleted, and will soon be dropped. Such
// a range is not moved for balance, and for a merge only within DeletedMoves.
func (z Size) Dying(s *settings.Settings) bool {
	return z.Deleted > max(z.Live, min(s.RangeMaxBytes/16, smallRange))
}

// DeletedMoves is how many bytes of dying ranges one store lets move for merges in
// the time that history is kept. That folds a small span at once, and leaves a large one in place.
func DeletedMoves(s *settings.Settings) int64 { return s.SnapshotBudget / 128 }

// TooLarge says why two ranges are too large to merge, or "". The result must
// have room to grow, or it would soon split again.
func TooLarge(s *settings.Settings, left, right Size) string {
	maxLive, maxLasting, maxStored := s.RangeLiveBytes(), MaxLasting(s), MaxStored(s)
	if left.Live > 0 && right.Live > 0 {
		maxLive = maxLive / 4 * 3
	}
	if left.lasting() > 0 && right.lasting() > 0 {
		maxLasting = maxLasting / 4 * 3
	}
	if left.Live+right.Live > 0 && min(left.Stored, right.Stored) > 0 {
		maxStored = maxStored / 4 * 3
	}
	switch live, lasting, stored := left.Live+right.Live, left.lasting()+right.lasting(), left.Stored+right.Stored; {
	case live > maxLive:
		return fmt.Sprintf("together they hold %d bytes, too near range.max-bytes", live)
	case lasting > maxLasting:
		return fmt.Sprintf("with their request records they hold %d bytes, and the limit is %d", lasting, maxLasting)
	case left.Records+right.Records > MaxRecords(s):
		return fmt.Sprintf("their request records take %d bytes, and the limit is %d", left.Records+right.Records, MaxRecords(s))
	case stored > maxStored:
		return fmt.Sprintf("with their history and request records they hold %d bytes, and the limit is %d", stored, maxStored)
	}
	return ""
}

// Side is one range of a merge.
type Side struct {
	Stores []uint64
	Stored int64
	// Replicas is as a Range has it.
	Replicas int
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
	leftMissing, leftCan := canMove(c, left, right.Stores)
	rightMissing, rightCan := canMove(c, right, left.Stores)
	switch {
	case leftMissing+rightMissing == 0:
		return Neither
	case leftCan && (!rightCan || left.Stored < right.Stored):
		return LeftMoves
	case rightCan:
		return RightMoves
	}
	return Blocked
}

func canMove(c *Cluster, side Side, to []uint64) (missing int, ok bool) {
	from := side.Stores
	ok = len(to) >= min(len(from), max(side.Replicas, Replication))
	for _, id := range to {
		if slices.Contains(from, id) {
			continue
		}
		missing++
		s, known := c.Store(id)
		ok = ok && known && s.Status == Live && !s.Draining && !s.Leaving && !s.Full && (side.Stored <= smallRange || c.byID[id].fits(side.Stored))
	}
	return missing, ok
}
