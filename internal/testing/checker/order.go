package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// ordering looks for a linearization of a key on which hundreds of operations
// overlap. A general search tries every subset of the reads. This one takes a
// read as soon as it fits, and writes in the order of their timestamps, so that
// it has a choice only where a delete has none. Each step passes registerModel
// and respects real time, so an order that it finds is a proof. Its finding
// none proves nothing.
type ordering struct {
	ops []porcupine.Operation // by call
	// leastTS[i] is the earliest timestamp written by ops[i:].
	leastTS []int64
	tried   map[string]bool
}

// position is a prefix of an order. It has all the operations before next, but
// for the open ones, any of which may come now.
type position struct {
	state register
	next  int
	open  []int
}

func findsOrder(ops []porcupine.Operation) bool {
	o := &ordering{ops: slices.Clone(ops), leastTS: make([]int64, len(ops)+1), tried: map[string]bool{}}
	slices.SortStableFunc(o.ops, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	o.leastTS[len(ops)] = math.MaxInt64
	for i := len(ops) - 1; i >= 0; i-- {
		o.leastTS[i] = min(o.leastTS[i+1], o.stamp(i))
	}
	return o.extend(position{})
}

func (o *ordering) step(i int) *step { return o.ops[i].Input.(*step) }

// stamp is the timestamp that an operation is known to have written, or the greatest.
func (o *ordering) stamp(i int) int64 {
	if s := o.step(i); s.certain && s.writes && s.ts != 0 {
		return s.ts
	}
	return math.MaxInt64
}

// extend reports whether it can complete the order.
func (o *ordering) extend(p position) bool {
	const positionsPerOp = 200
	if p = o.takeHarmless(p); len(p.open) == 0 {
		return true
	}
	id := fmt.Sprint(p)
	if o.tried[id] || len(o.tried) > positionsPerOp*len(o.ops) {
		return false
	}
	o.tried[id] = true
	for _, i := range o.choices(p) {
		if ok, state := registerModel.Step(p.state, o.step(i), nil); ok {
			rest := slices.DeleteFunc(slices.Clone(p.open), func(j int) bool { return j == i })
			if o.extend(position{state.(register), p.next, rest}) {
				return true
			}
		}
	}
	return false
}

// takeHarmless takes every operation that fits and leaves the value alone, and
// opens those that no operation still missing has preceded.
func (o *ordering) takeHarmless(p position) position {
	for {
		deadline := int64(math.MaxInt64)
		p.open = slices.DeleteFunc(p.open, func(i int) bool {
			if s := o.step(i); !s.certain || !s.writes {
				if ok, state := registerModel.Step(p.state, s, nil); ok && state.(register).value == p.state.value {
					p.state = state.(register)
					return true
				}
			}
			deadline = min(deadline, o.ops[i].Return)
			return false
		})
		before := p.next
		for ; p.next < len(o.ops) && o.ops[p.next].Call <= deadline; p.next++ {
			p.open, deadline = append(p.open, p.next), min(deadline, o.ops[p.next].Return)
		}
		if p.next == before {
			return p
		}
	}
}

// choices lists what may change the value now: the next write by timestamp, and
// then, of the others that see and write alike, the one that returned first.
func (o *ordering) choices(p position) (choices []int) {
	first := slices.MinFunc(p.open, func(a, b int) int { return cmp.Compare(o.stamp(a), o.stamp(b)) })
	if o.stamp(first) < o.leastTS[p.next] {
		choices = append(choices, first)
	}
	type effect struct {
		sees, writes bool
		seen, value  string
	}
	listed := map[effect]bool{}
	byReturn := func(a, b int) int { return cmp.Compare(o.ops[a].Return, o.ops[b].Return) }
	for _, i := range slices.SortedStableFunc(slices.Values(p.open), byReturn) {
		s := o.step(i)
		e := effect{s.seen != nil, s.writes, cmp.Or(s.seen, absent).Value, s.value}
		if o.stamp(i) == math.MaxInt64 && !listed[e] {
			choices, listed[e] = append(choices, i), true
		}
	}
	return choices
}
