// Package cell has the one rule for conditions and counters. A single write, a transaction and an etcd compare
// all go by it, so a write gets the same answer however it is sent.
//
// Replicas apply their logs by it. Any new result from an old entry needs a cluster version.
package cell

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
)

// A Cell is what a key holds. The zero Cell is an absent key.
type Cell struct {
	Value                      []byte
	Modified, Created, Version int64
}

// Of returns an item, or nil, as a cell.
func Of(item *seampb.Item) Cell {
	return Cell{Value: item.GetValue(), Modified: item.GetModified(), Created: item.GetCreated(), Version: item.GetVersion()}
}

// Live reports whether the key has a value.
func (c *Cell) Live() bool { return c.Version > 0 }

// Write gives the cell its next version. A touch keeps the value.
func (c *Cell) Write(kind seampb.Step_Kind, value []byte, timestamp int64) {
	if !c.Live() {
		c.Created = timestamp
	}
	if c.Modified, c.Version = timestamp, c.Version+1; kind != seampb.Step_TOUCH {
		c.Value = value
	}
}

// Meets reports whether a condition is true of the cell. None on its value is true of an absent key.
func (c *Cell) Meets(condition *seampb.Condition) bool {
	var order int
	switch condition.Target {
	case seampb.Condition_VALUE:
		if !c.Live() {
			return false
		}
		order = bytes.Compare(c.Value, condition.Value)
	case seampb.Condition_VERSION:
		order = cmp.Compare(c.Version, condition.Number)
	case seampb.Condition_CREATED:
		order = cmp.Compare(c.Created, condition.Number)
	case seampb.Condition_MODIFIED:
		order = cmp.Compare(c.Modified, condition.Number)
	}
	return relates(order, condition.Relation)
}

// TimeMeets reports whether a condition on the commit time is true of a timestamp.
func TimeMeets(timestamp int64, condition *seampb.Condition) bool {
	return relates(cmp.Compare(timestamp, condition.Number), condition.Relation)
}

func relates(order int, relation seampb.Condition_Relation) bool {
	switch relation {
	case seampb.Condition_NOT_EQUAL:
		return order != 0
	case seampb.Condition_LESS:
		return order < 0
	case seampb.Condition_GREATER:
		return order > 0
	}
	return order == 0
}

// A Counter is a cell's value as decimal text. An absent key counts as 0.
type Counter struct {
	Total int64
	// invalid is set if the value is no such text. Total is then 0.
	invalid bool
}

// Counter reads the cell as one.
func (c *Cell) Counter() Counter {
	if !c.Live() {
		return Counter{}
	}
	total, err := strconv.ParseInt(string(c.Value), 10, 64)
	if err != nil {
		return Counter{invalid: true}
	}
	return Counter{Total: total}
}

// Valid reports whether the cell's value was such text.
func (c Counter) Valid() bool { return !c.invalid }

// Add changes the total, or says why it cannot and leaves it. The floor and the ceiling may be nil.
func (c *Counter) Add(delta int64, floor, ceiling *int64) seampb.Decline_Reason {
	total := c.Total + delta
	overflows := (total < c.Total) != (delta < 0)
	switch {
	case c.invalid:
		return seampb.Decline_NOT_A_COUNTER
	case floor != nil && (overflows && delta < 0 || !overflows && total < *floor):
		return seampb.Decline_BELOW_FLOOR
	case ceiling != nil && (overflows && delta > 0 || !overflows && total > *ceiling):
		return seampb.Decline_ABOVE_CEILING
	case overflows:
		return seampb.Decline_OVERFLOW
	}
	c.Total = total
	return seampb.Decline_UNSPECIFIED
}

// Append adds the value that a cell with this total has.
func (c Counter) Append(to []byte) []byte { return strconv.AppendInt(to, c.Total, 10) }
