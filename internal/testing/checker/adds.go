package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// maxUnknownAdds bounds the search among one counter's adds of unknown outcome.
const maxUnknownAdds = 22

// total is a value that a counter is known to have had at a timestamp.
type total struct {
	ts, value int64
	by        *step
	// result marks the total that by, an acknowledged add, produced.
	result bool
}

// resolveAdds follows a counter's totals in timestamp order. Each change must
// be the add acknowledged at that timestamp, or the sum of some adds with
// unknown outcomes that explain no other change. Every add that was applied
// thereby becomes a swap of one total for the next, and is checked as such.
func (k *key) resolveAdds() bool {
	var unknown []*step
	counter := false
	for _, t := range k.touches {
		counter = counter || t.op.Kind == Add
	}
	if !counter {
		return true
	}
	for _, s := range k.steps {
		if s.op.Kind == Add && !s.certain {
			unknown = append(unknown, s)
		}
	}
	if len(unknown) > maxUnknownAdds {
		k.fail(Undecided, fmt.Sprintf("%d adds have unknown outcomes, too many to search", len(unknown)))
		return false
	}
	// Adds that nobody saw apart may be taken in the order of their calls.
	slices.SortFunc(unknown, func(a, b *step) int { return cmp.Compare(a.call, b.call) })
	last, ordered := total{by: &step{}}, true
	for _, next := range k.totals() {
		if next.result {
			k.applyAdd(next.by, last.value, next.by.ret)
		} else if next.value != last.value {
			applied := subset(unknown, next.value-last.value)
			if applied == nil {
				k.unexplained(last, next)
				return false
			}
			ordered = ordered && len(applied) == 1
			for _, s := range applied {
				k.applyAdd(s, last.value, max(s.call, next.by.ret))
				last.value += s.op.Delta
			}
			unknown = slices.DeleteFunc(unknown, func(s *step) bool { return s.certain })
		}
		last = next
	}
	k.checkFloors(ordered)
	return true
}

// totals lists what acknowledged adds and reads revealed, oldest first.
func (k *key) totals() []total {
	var totals []total
	for _, s := range k.steps {
		switch {
		case s.op.Kind == Add && s.op.Outcome == OK:
			totals = append(totals,
				total{s.ts, s.op.Total - s.op.Delta, s, false},
				total{s.ts, s.op.Total, s, true})
		case s.op.IsRead() && s.seen.Value != "":
			// What is not a number is left for the check of origins.
			if value, err := strconv.ParseInt(s.seen.Value, 10, 64); err == nil {
				totals = append(totals, total{s.seen.TS, value, s, false})
			}
		}
	}
	// An add's two totals stay together, ahead of the reads of its version.
	rank := func(t total) int {
		if t.by.op.IsRead() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(totals, func(a, b total) int { return cmp.Or(cmp.Compare(a.ts, b.ts), rank(a)-rank(b)) })
	return totals
}

// applyAdd records that s changed the total from before, no later than by.
func (k *key) applyAdd(s *step, before int64, by time.Duration) {
	s.certain, s.ret = true, by
	s.seen, s.value = counterRow(before), strconv.FormatInt(before+s.op.Delta, 10)
}

// counterRow is a counter that holds n. Amounts never cancel, so it holds 0
// only before its first add.
func counterRow(n int64) *Row {
	if n == 0 {
		return absent
	}
	return &Row{Value: strconv.FormatInt(n, 10)}
}

// subset returns adds, in their given order, whose amounts come to sum, or nil.
func subset(adds []*step, sum int64) []*step {
	for i, s := range adds {
		if s.op.Delta == sum {
			return []*step{s}
		}
		if rest := subset(adds[i+1:], sum-s.op.Delta); rest != nil {
			return append([]*step{s}, rest...)
		}
	}
	return nil
}

func (k *key) unexplained(last, next total) {
	change := next.value - last.value
	what := fmt.Sprintf("the total went from %d to %d by timestamp %d", last.value, next.value, next.ts)
	for _, t := range k.touches {
		switch {
		case t.op.Kind != Add:
		case t.op.Delta == change:
			k.fail(Once, what+": an add was applied once too often", t.op, last.by.op, next.by.op)
			return
		case t.op.Delta == -change:
			k.fail(Durable, what+": an add was lost", t.op, last.by.op, next.by.op)
			return
		}
	}
	k.fail(Once, what+", which no adds explain", last.by.op, next.by.op)
}

// checkFloors holds each add to its floor. Unless the order of the applied adds
// is known, totals between two that were seen are guesses, and prove nothing.
func (k *key) checkFloors(ordered bool) {
	for _, s := range k.steps {
		op := s.op
		switch {
		case op.Kind != Add || !s.certain:
		case op.Outcome == Refused:
			if op.Floor == nil || op.Total+op.Delta >= *op.Floor {
				k.fail(Floor, "an add was refused though it kept above its floor", op)
			}
			if ordered {
				s.seen = counterRow(op.Total)
			}
		case op.Floor != nil && (op.Outcome == OK || ordered):
			if after, _ := strconv.ParseInt(s.value, 10, 64); after < *op.Floor {
				k.fail(Floor, fmt.Sprintf("an add took the total to %d", after), op)
			}
		}
	}
}
