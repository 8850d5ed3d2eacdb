package plan

import (
	"math/big"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/cell"
)

// An add is wide only if it says so. Any other fails beyond 64 bits, so a caller never gets a total that it cannot hold.

// A wideAdd has a step's numbers. A bound may be nil.
type wideAdd struct{ delta, floor, ceiling *big.Int }

// addWide takes a step that adds to a leg, before the leg knows of it.
func (p *Plan) addWide(s *step, l *Leg) error {
	w := s.Wide
	if l.adds && l.wide != (w != nil) {
		return invalid("some adds to %q are wide, and some are not", s.Key)
	} else if w == nil {
		return nil
	}
	s.wide = &wideAdd{cell.ParseWide(w.Delta), cell.ParseWide(w.Floor), cell.ParseWide(w.Ceiling)}
	switch a := s.wide; {
	case s.Delta != 0 || s.Floor != nil || s.Ceiling != nil:
		return invalid("the add to %q has both wide numbers and others", s.Key)
	case a.delta == nil || a.floor == nil && w.Floor != "" || a.ceiling == nil && w.Ceiling != "":
		return invalid("the add to %q has a number that does not fit in 128 bits", s.Key)
	case a.floor != nil && a.ceiling != nil && a.floor.Cmp(a.ceiling) > 0:
		return invalid("the minimum, %v, is above the maximum, %v", a.floor, a.ceiling)
	}
	l.wide, p.wide = true, true
	return nil
}

// checkWideValues allows for every placeholder to be a wide balance.
func (p *Plan) checkWideValues() error {
	for i := 0; p.wide && i < len(p.steps); i++ {
		s := &p.steps[i]
		if size := len(s.GetValue()) + cell.WideDigits*len(s.Placeholders); size > keys.MaxValueSize {
			return invalid("the value of %q has %d bytes, and the limit is %d", s.Key, size, keys.MaxValueSize)
		}
		p.Size += cell.WideDigits * (len(s.Placeholders) + 2*int(flag(s.wide != nil)))
	}
	return nil
}

func (r *Run) takeWide(s step, l *legRun) seampb.Decline_Reason {
	reason := cell.AddWide(l.wide, s.wide.delta, s.wide.floor, s.wide.ceiling)
	if l.wide != nil && (s.WantValue || reason != seampb.Decline_UNSPECIFIED) {
		r.Outcome.WideTotals = append(r.Outcome.WideTotals, l.wide.String())
	}
	return reason
}

// wideTotal returns the next of the outcome's, if a step has left one.
func (r *reader) wideTotal(number uint32) (total string) {
	s := &r.steps[number]
	if r.totals < len(r.outcome.WideTotals) && (s.WantValue || r.obstacle != nil && r.obstacle.Step == number) && r.outcome.Takes(s.guard) {
		total, r.totals = r.outcome.WideTotals[r.totals], r.totals+1
	}
	return total
}
