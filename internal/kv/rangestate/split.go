package rangestate

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A split is one entry in the left half's log. Applying it gives each store's
// right half its first state, and moves no data.
//
// Until the right half has committed an entry, only that entry says that it exists, so the
// split stays open in the left half's state (R12):
//
//	open     the left half keeps its members, cannot be frozen, and its snapshots
//	         name the entry, so that no store which holds it skips it
//	settled  a majority knows that the entry is committed, so the right half may
//	         send snapshots
//	closed   the right half stands by itself

// Splittable reports whether nothing that is under way rules a split out.
func (s State) Splittable() bool {
	return s.Merge == nil && len(s.Diverged) == 0 && !s.Disputed && len(s.Differing) == 0 && !s.Range.Joint()
}

func (s State) split(c *wire.Change, at Position) State {
	key := c.Split.Key
	if !s.expectedBy(c) || !s.Splittable() || !s.Range.Span().Contains(key) || bytes.Equal(key, s.Range.Start) {
		return s
	}
	left := s.nextGeneration(at)
	right := left.Range.CloneVT()
	right.Id, right.Start, left.Range.End = c.Split.Right, key, key
	right.ChangeIndex, right.ChangeTerm = 0, 0
	left.Splits = append(left.Splits, &wire.OpenSplit{Right: right, At: at.Wire()})
	return left
}

// RightHalf returns the first state of the range that the latest split made. The records
// of incarnations hold for it too: no earlier incarnation can have seen the split (R19).
func (s State) RightHalf() State {
	right := s.Splits[len(s.Splits)-1].Right
	return Pack(&wire.RangeState{Range: right, Parent: s.Range.Id, Restoration: s.Restoration, RequestMarks: s.RequestMarks, Incarnations: s.Incarnations, Legacy: s.Legacy})
}

func (s State) advanceSplit(c *wire.Change) State {
	next := s.edit()
	next.Splits = slices.DeleteFunc(next.Splits, func(open *wire.OpenSplit) bool {
		open.Settled = open.Settled || open.Right.Id == c.SettleSplit
		return open.Right.Id == c.CloseSplit
	})
	return next
}

// Unsettled reports whether the split that made a range is open here, and not yet settled.
func (s State) Unsettled(right uint64) bool {
	return slices.ContainsFunc(s.GetSplits(), func(open *wire.OpenSplit) bool { return open.Right.Id == right && !open.Settled })
}
