package eval

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/cell"
)

// outcome is what a chain of mutations makes of a key's present version.
type outcome struct {
	// change is NONE, PUT, DELETE, or ADD for a put of the total.
	change seampb.Mutation_Kind
	value  []byte
	// leastVersion and created are those of the mutation that ran.
	leastVersion, created int64
	skipped               uint32
	counter               cell.Counter
	// bound is BELOW_FLOOR or ABOVE_CEILING if an add would have passed one.
	bound seampb.Decline_Reason
	// ran is set if some mutation's conditions held.
	ran bool
	// exists is set if that was a put that creates, and found a value (R85).
	exists bool
	err    *seampb.Error
}

// decide is a pure function, so a replay can get the first attempt's outcome
// again from the version that it saw.
func decide(m *seampb.Mutation, v mvcc.Version) (o outcome) {
	present := &cell.Cell{Value: v.Value, Modified: v.Timestamp, Created: v.Created, Version: v.Count}
	for ; m != nil && !allHold(m.Conditions, present); m = m.Otherwise {
		o.skipped++
	}
	o.ran, o.leastVersion, o.created = m != nil, m.GetLeastVersion(), m.GetCreated()
	switch m.GetKind() {
	case seampb.Mutation_PUT:
		if o.exists = m.Creates && present.Live(); !o.exists {
			o.change, o.value = seampb.Mutation_PUT, m.Value
		}
	case seampb.Mutation_DELETE:
		if present.Live() {
			o.change = seampb.Mutation_DELETE
		}
	case seampb.Mutation_TOUCH:
		if present.Live() {
			o.change, o.value = seampb.Mutation_PUT, present.Value
		} else {
			o.err = seampb.Declined(seampb.Decline_ABSENT, nil, 0, 0)
		}
	case seampb.Mutation_ADD:
		o.add(m, present)
	}
	return o
}

func (o *outcome) add(m *seampb.Mutation, present *cell.Cell) {
	counter := present.Counter()
	switch reason := counter.Add(m.Delta, m.Floor, m.Ceiling); reason {
	case seampb.Decline_UNSPECIFIED:
		o.change, o.counter = seampb.Mutation_ADD, counter
	case seampb.Decline_BELOW_FLOOR, seampb.Decline_ABOVE_CEILING:
		o.counter, o.bound = counter, reason
	case seampb.Decline_NOT_A_COUNTER:
		o.err = seampb.Declined(reason, present.Value, 0, 0)
	default:
		o.err = seampb.Declined(reason, nil, counter.Total, m.Delta)
	}
}

func allHold(conditions []*seampb.Condition, present *cell.Cell) bool {
	for _, c := range conditions {
		if !present.Meets(c) {
			return false
		}
	}
	return true
}

// report fills in the response to a write that found previous at ts.
func (o *outcome) report(a *attempt, previous mvcc.Version, ts int64, out *seampb.Response) {
	out.Timestamp, out.RanOtherwise = ts, o.ran && o.skipped > 0
	if o.exists {
		o.err = seampb.DeclinedPut(a.w.Key)
	}
	if o.err != nil {
		out.Error = o.err
		return
	}
	if !a.w.WantPrevious {
		previous.Value = nil
	}
	out.Item = previous.ItemIn(a.proposed.Item)
	out.Skipped, out.Total = o.skipped, o.counter.Total
	out.BelowFloor, out.AboveCeiling = o.bound == seampb.Decline_BELOW_FLOOR, o.bound == seampb.Decline_ABOVE_CEILING
}
