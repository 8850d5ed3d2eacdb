package plan

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
)

// A reader goes through a transaction in the order in which its plan numbered it.
type reader struct {
	*Plan
	outcome     *seampb.Outcome
	obstacle    *seampb.Obstacle
	decline     *seampb.Decline
	block, step uint32
	depth       uint32
	// keys and totals count the outcome's that have been given out.
	keys, totals int
	// added has, for each leg that reports, the sum of its adds so far.
	added []int64
}

// Result says what an outcome means to the caller. A repeat gets the same from the record.
func (p *Plan) Result(outcome *seampb.Outcome, replayed bool) *seampb.TxnResult {
	r := reader{Plan: p, outcome: outcome, obstacle: outcome.Declined()}
	result := &seampb.TxnResult{Timestamp: outcome.Timestamp, Replayed: replayed, Branch: r.branch(p.Txn)}
	if r.obstacle != nil {
		result.Decline, result.Branch.Steps = cmp.Or(r.decline, &seampb.Decline{Reason: r.obstacle.Reason}), nil
	}
	return result
}

// Changed reports whether an outcome has the transaction write a key that it names. The proof of a repeat asks about those that it computed.
func (p *Plan) Changed(outcome *seampb.Outcome, key []byte) bool {
	if outcome.Declined() != nil {
		return false
	} else if p.hasSpans {
		return slices.ContainsFunc(p.steps, func(s step) bool { return p.changes(s, outcome, key) })
	}
	if leg := p.KeyLeg(key); leg != noLeg {
		for s := range p.writesOf(leg) {
			if outcome.Takes(s.guard) {
				return true
			}
		}
	}
	return false
}

func (p *Plan) changes(s step, outcome *seampb.Outcome, key []byte) bool {
	return s.leg != noLeg && s.Kind != seampb.Step_READ && p.Legs[s.leg].Covers(key) && outcome.Takes(s.guard)
}

func (r *reader) branch(t *seampb.Txn) *seampb.Branch {
	r.block++
	failed := r.outcome.FirstFailed(r.block)
	then, otherwise := r.results(t.Then), r.results(t.Otherwise)
	if failed != nil {
		return &seampb.Branch{FailedCheck: failed.Index, Steps: otherwise}
	}
	return &seampb.Branch{Succeeded: true, Steps: then}
}

func (r *reader) results(steps []*seampb.Step) []*seampb.StepResult {
	if len(steps) == 0 {
		return nil
	}
	list, results := make([]*seampb.StepResult, len(steps)), make([]seampb.StepResult, len(steps))
	for i, s := range steps {
		number, result := r.step, &results[i]
		list[i] = result
		r.step++
		r.count(&r.steps[number])
		switch leg := r.steps[number].leg; {
		case s.Kind == seampb.Step_NESTED:
			r.depth++
			result.Nested = r.branch(s.Nested)
			r.depth--
		case leg == noLeg:
		case s.ComputesKey():
			if r.keys < len(r.outcome.Keys) && r.outcome.Takes(r.steps[number].guard) {
				result.Key, r.keys = r.outcome.Keys[r.keys], r.keys+1
			}
		case r.reportOf(s) == reportNothing:
			result.ValueOmitted = s.WantValue
		case s.End != nil && (r.obstacle != nil || !r.outcome.Takes(r.steps[number].guard)): // its result is dropped, and no limit has counted it
		case s.End != nil:
			result.Items = r.itemsOf(leg)
		default:
			r.report(number, result)
		}
		if s.Wide != nil && s.Kind == seampb.Step_ADD {
			result.Total, result.WideTotal = 0, r.wideTotal(number)
		}
		if b := r.obstacle; b != nil && b.Step == number {
			r.decline = &seampb.Decline{Reason: b.Reason, Key: s.Key, Step: uint32(i), Counter: b.Counter, Before: result.Before, Depth: r.depth, WideCounter: result.WideTotal}
			if result.Key != nil {
				r.decline.Key = result.Key
			}
		}
	}
	return list
}

func (r *reader) count(s *step) {
	if s.Kind != seampb.Step_ADD || r.Legs[s.leg].report == reportNothing {
		return
	} else if r.added == nil {
		r.added = make([]int64, len(r.Legs))
	}
	if r.outcome.Takes(s.guard) {
		r.added[s.leg] += s.Delta
	}
}

// sightingsFrom leaves out some of those of earlier legs. A long plan has no spans, so it sees each leg once, and in order.
func (r *reader) sightingsFrom(leg int) []*seampb.Sighting {
	all := r.outcome.Sightings
	if len(r.Legs) <= MaxLegs+1 {
		return all
	}
	i := sort.Search(len(all), func(i int) bool { return int(all[i].Leg) >= leg })
	return all[i:min(i+1, len(all))]
}

func (r *reader) itemsOf(leg int) (items []*seampb.Item) {
	for _, seen := range r.outcome.Sightings {
		if int(seen.Leg) == leg && seen.Item != nil {
			items = append(items, seen.Item)
		}
	}
	slices.SortFunc(items, func(a, b *seampb.Item) int { return bytes.Compare(a.Key, b.Key) })
	return items
}

func (r *reader) report(number uint32, result *seampb.StepResult) {
	var omitted int64
	s := r.steps[number]
	for _, seen := range r.sightingsFrom(s.leg) {
		if int(seen.Leg) == s.leg {
			result.Before, result.ValueOmitted, omitted = seen.Item, seen.ValueOmitted && s.WantValue, seen.Counter
		}
	}
	if item := result.Before; !s.WantValue && item.GetValue() != nil {
		result.Before = metadataOf(item)
	}
	if s.Kind != seampb.Step_ADD {
		return
	}
	counter, _ := strconv.ParseInt(string(result.Before.GetValue()), 10, 64) // absent or omitted is 0
	result.Total = cmp.Or(counter, omitted) + r.added[s.leg]
}

func metadataOf(item *seampb.Item) *seampb.Item {
	return &seampb.Item{Modified: item.Modified, Created: item.Created, Version: item.Version}
}
