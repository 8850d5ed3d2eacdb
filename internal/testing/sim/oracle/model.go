package oracle

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// unseen stands for a timestamp that no answer mentions.
const unseen = -1

// A cell is the model of one key. It is absent if version is 0. This repeats
// what package eval does, on purpose: it is the second opinion.
type cell struct {
	value                      string
	modified, created, version int64
}

func (c cell) String() string {
	if c.version == 0 {
		return "nothing"
	}
	return fmt.Sprintf("%q (version %d, modified %d, created %d)",
		strings.TrimLeft(c.value, "0"), c.version, c.modified, c.created)
}

func cellOf(item *seampb.Item) cell {
	return cell{string(item.GetValue()), item.GetModified(), item.GetCreated(), item.GetVersion()}
}

func (c cell) matches(p point) bool {
	if p.bare {
		c.value = ""
	}
	return c == cellOf(p.item)
}

func (c cell) put(value string, at int64) cell {
	if c.version == 0 {
		c.created = at
	}
	return cell{value, at, c.created, c.version + 1}
}

func (c cell) meets(conditions []*seampb.Condition) bool {
	for _, cond := range conditions {
		order := cmp.Compare([]int64{0, c.version, c.created, c.modified}[cond.Target], cond.Number)
		if cond.Target == seampb.Condition_VALUE {
			if c.version == 0 {
				return false
			}
			order = strings.Compare(c.value, string(cond.Value))
		}
		if ![]bool{order == 0, order != 0, order < 0, order > 0}[cond.Relation] {
			return false
		}
	}
	return true
}

// A report is the part of a write's answer that is not the previous item.
type report struct {
	skipped    uint32
	total      int64
	belowFloor bool
}

func (c cell) apply(m *seampb.Mutation, at int64) (cell, report) {
	var r report
	for ; m != nil && !c.meets(m.Conditions); m = m.Otherwise {
		r.skipped++
	}
	switch m.GetKind() {
	case seampb.Mutation_PUT:
		c = c.put(string(m.Value), at)
	case seampb.Mutation_TOUCH:
		c = c.put(c.value, at)
	case seampb.Mutation_DELETE, seampb.Mutation_DELETE_SPAN:
		c = cell{}
	case seampb.Mutation_ADD:
		r.total, _ = strconv.ParseInt(c.value, 10, 64) // absent is 0
		if r.belowFloor = m.Floor != nil && r.total+m.Delta < *m.Floor; !r.belowFloor {
			r.total += m.Delta
			c = c.put(strconv.FormatInt(r.total, 10), at)
		}
	}
	return c, r
}

// changes reports whether an answer says that its write changed something.
func changes(m *seampb.Mutation, reply *seampb.Response) bool {
	for range reply.Skipped {
		m = m.GetOtherwise()
	}
	switch m.GetKind() {
	case seampb.Mutation_NONE:
		return false
	case seampb.Mutation_DELETE:
		return reply.Item != nil
	}
	return !reply.BelowFloor
}
