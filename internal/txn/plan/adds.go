package plan

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// mostQuiet bounds a quiet add, and the sum of those on a leg. A batch of them then stays within steps.MostAdded.
	mostQuiet = steps.MostAdded >> 15
	// mostQuietSteps keeps the search for quiet legs short. A larger transaction is a batch of its own.
	mostQuietSteps = 64
)

// Adding is all that a transaction does to a counter of which it learns nothing.
type Adding struct {
	// Net is the sum of its adds, and Floor is their highest, or steps.NoFloor.
	Net, Floor int64
	// Dip is the least of their running sums after one that is negative or has a floor, if Dips is set.
	Dip  int64
	Dips bool
}

// Quiet reports whether an add lock will do for a leg (R60). Its steps must all be adds, in one branch, and nothing may depend on their total but floors.
// A time in a key must be the counter's alone, and two sessions could choose the same.
func (p *Plan) Quiet(leg int) (a Adding, ok bool) {
	l := &p.Legs[leg]
	if !l.adds || l.report != reportNothing || len(l.checks) > 0 || leg == p.Name || p.Txn.Ordered || p.stamps || len(p.steps) > mostQuietSteps ||
		slices.ContainsFunc(p.Legs, func(l Leg) bool { return l.IsSpan() }) {
		return a, false
	}
	var first *step
	a.Floor = steps.NoFloor
	for i := range p.steps {
		s := &p.steps[i]
		if slices.ContainsFunc(s.Placeholders, func(h *seampb.Placeholder) bool { return bytes.Equal(h.Key, l.Key) }) {
			return a, false
		} else if s.leg != leg {
			continue
		} else if first == nil {
			first = s
		}
		if !slices.Equal(s.guard, first.guard) || !a.take(s.Step) {
			return a, false
		}
	}
	return a, true
}

func (a *Adding) take(s *seampb.Step) bool {
	small := func(n int64) bool { return -mostQuiet <= n && n <= mostQuiet }
	if a.Net += s.Delta; s.Kind != seampb.Step_ADD || s.Ceiling != nil || s.Wide != nil || !small(s.Delta) || !small(a.Net) {
		return false
	}
	if s.Floor != nil {
		a.Floor = max(a.Floor, *s.Floor)
	}
	if (s.Delta < 0 || s.Floor != nil) && (!a.Dips || a.Net < a.Dip) {
		a.Dip, a.Dips = a.Net, true
	}
	return a.Floor <= steps.Roomy
}

// SeeQuiet takes the place of See for a quiet leg whose adds fit in an allowance, and so cannot fail (R61).
func (r *Run) SeeQuiet(leg int) {
	r.legs[leg].live, r.legs[leg].counter = true, cell.Counter{Total: 2 * steps.Roomy}
}
