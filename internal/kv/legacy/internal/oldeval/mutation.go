package oldeval

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// outcome is what a chain of mutations makes of a key's present version.
type outcome struct {
	// change is NONE, PUT, DELETE, or ADD for a put of the total.
	change     oldpb.Mutation_Kind
	value      []byte
	skipped    uint32
	total      int64
	belowFloor bool
	err        *oldpb.Error
}

// decide is a pure function, so a replay can get the first attempt's outcome
// again from the version that it saw.
func decide(m *oldpb.Mutation, present mvcc.Version) (o outcome) {
	for ; m != nil && !allHold(m.Conditions, present); m = m.Otherwise {
		o.skipped++
	}
	switch m.GetKind() {
	case oldpb.Mutation_PUT:
		o.change, o.value = oldpb.Mutation_PUT, m.Value
	case oldpb.Mutation_DELETE:
		if present.Live() {
			o.change = oldpb.Mutation_DELETE
		}
	case oldpb.Mutation_TOUCH:
		if present.Live() {
			o.change, o.value = oldpb.Mutation_PUT, present.Value
		} else {
			o.err = invalid("the key has no value to write again")
		}
	case oldpb.Mutation_ADD:
		o.add(m, present)
	}
	return o
}

func (o *outcome) add(m *oldpb.Mutation, present mvcc.Version) {
	var counter int64
	if present.Live() {
		var err error
		if counter, err = strconv.ParseInt(string(present.Value), 10, 64); err != nil {
			o.err = invalid("cannot add: the value %.32q is not a decimal number of 64 bits", present.Value)
			return
		}
	}
	total := counter + m.Delta
	overflows := (total < counter) != (m.Delta < 0)
	switch {
	case m.Floor != nil && (overflows && m.Delta < 0 || !overflows && total < *m.Floor):
		o.total, o.belowFloor = counter, true
	case overflows:
		o.err = invalid("adding %d to %d overflows 64 bits", m.Delta, counter)
	default:
		o.change, o.total = oldpb.Mutation_ADD, total
	}
}

func allHold(conditions []*oldpb.Condition, v mvcc.Version) bool {
	for _, c := range conditions {
		if !holdsOf(c, v) {
			return false
		}
	}
	return true
}

func holdsOf(c *oldpb.Condition, v mvcc.Version) bool {
	var order int
	switch c.Target {
	case oldpb.Condition_VALUE:
		if !v.Live() {
			return false
		}
		order = bytes.Compare(v.Value, c.Value)
	case oldpb.Condition_VERSION:
		order = cmp.Compare(v.Count, c.Number)
	case oldpb.Condition_CREATED:
		order = cmp.Compare(v.Created, c.Number)
	case oldpb.Condition_MODIFIED:
		order = cmp.Compare(v.Timestamp, c.Number)
	}
	switch c.Relation {
	case oldpb.Condition_NOT_EQUAL:
		return order != 0
	case oldpb.Condition_LESS:
		return order < 0
	case oldpb.Condition_GREATER:
		return order > 0
	}
	return order == 0
}

// report fills in the response to a write that found previous at ts.
func (o *outcome) report(w *oldpb.Write, previous mvcc.Version, ts int64, out *oldpb.Response) {
	if o.err != nil {
		out.Error = o.err
		return
	}
	if !w.WantPrevious {
		previous.Value = nil
	}
	out.Timestamp, out.Item = ts, itemOf(previous)
	out.Skipped, out.Total, out.BelowFloor = o.skipped, o.total, o.belowFloor
}

func itemOf(v mvcc.Version) *oldpb.Item {
	if !v.Live() {
		return nil
	}
	return &oldpb.Item{Value: bytes.Clone(v.Value), Modified: v.Timestamp, Created: v.Created, Version: v.Count}
}

func invalid(format string, args ...any) *oldpb.Error {
	return &oldpb.Error{Code: oldpb.Error_INVALID_ARGUMENT, Message: fmt.Sprintf(format, args...)}
}
