package seampb

import (
	"bytes"
	"cmp"
)

// Holds reports whether the condition is true of a key, which is absent if its version is 0.
func (c *Condition) Holds(value []byte, version, created, modified int64) bool {
	var order int
	switch c.Target {
	case Condition_VALUE:
		if version == 0 {
			return false
		}
		order = bytes.Compare(value, c.Value)
	case Condition_VERSION:
		order = cmp.Compare(version, c.Number)
	case Condition_CREATED:
		order = cmp.Compare(created, c.Number)
	case Condition_MODIFIED:
		order = cmp.Compare(modified, c.Number)
	}
	switch c.Relation {
	case Condition_NOT_EQUAL:
		return order != 0
	case Condition_LESS:
		return order < 0
	case Condition_GREATER:
		return order > 0
	}
	return order == 0
}

// Add returns a counter's total after an add, or why that cannot be done. The floor may be nil.
func Add(counter, delta int64, floor *int64) (total int64, belowFloor, overflows bool) {
	total = counter + delta
	overflows = (total < counter) != (delta < 0)
	if floor != nil && (overflows && delta < 0 || !overflows && total < *floor) {
		return counter, true, false
	}
	return total, false, overflows
}

// Known reports whether the condition is there, and has a target and a relation that exist.
func (c *Condition) Known() bool {
	return c != nil && c.Target >= Condition_VALUE && c.Target <= Condition_MODIFIED &&
		c.Relation >= Condition_EQUAL && c.Relation <= Condition_GREATER
}
