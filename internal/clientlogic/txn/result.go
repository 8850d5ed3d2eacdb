package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// A reader goes through a transaction in the order in which its plan numbered it.
type reader struct {
	*plan
	outcome     *seampb.Outcome
	obstacle    *seampb.Obstacle
	decline     *seampb.Decline
	block, step uint32
	depth       uint32
}

// resultOf says what a decision means to the caller.
func (p *plan) resultOf(outcome *seampb.Outcome, replayed bool) *seampb.TxnResult {
	r := reader{plan: p, outcome: outcome, obstacle: outcome.Declined()}
	result := &seampb.TxnResult{Timestamp: outcome.Timestamp, Replayed: replayed, Branch: r.branch(p.txn)}
	if r.obstacle != nil {
		result.Decline, result.Branch.Steps = cmp.Or(r.decline, &seampb.Decline{Reason: r.obstacle.Reason}), nil
	}
	return result
}

func (r *reader) branch(t *seampb.Txn) *seampb.Branch {
	r.block++
	failed := r.outcome.FirstFailed(r.block)
	then, otherwise := r.steps(t.Then), r.steps(t.Otherwise)
	if failed != nil {
		return &seampb.Branch{FailedCheck: failed.Index, Steps: otherwise}
	}
	return &seampb.Branch{Succeeded: true, Steps: then}
}

func (r *reader) steps(steps []*seampb.Step) []*seampb.StepResult {
	if len(steps) == 0 {
		return nil
	}
	list, results := make([]*seampb.StepResult, len(steps)), make([]seampb.StepResult, len(steps))
	for i, s := range steps {
		number, result := r.step, &results[i]
		list[i] = result
		r.step++
		switch l := r.stepLegs[number]; {
		case s.Kind == seampb.Step_NESTED:
			r.depth++
			result.Nested = r.branch(s.Nested)
			r.depth--
		case l == nil:
		case r.reportOf(s) == seampb.Leg_NOTHING:
			result.ValueOmitted = s.WantValue
		case l.IsSpan():
			result.Items = r.itemsOf(l)
		default:
			r.report(s, l, result)
		}
		if b := r.obstacle; b != nil && b.Step == number {
			r.decline = &seampb.Decline{Reason: b.Reason, Key: s.Key, Step: uint32(i), Counter: b.Counter, Before: result.Before, Depth: r.depth}
		}
	}
	return list
}

// itemsOf puts together what the ranges of a span saw.
func (r *reader) itemsOf(l *seampb.Leg) (items []*seampb.Item) {
	for _, seen := range r.outcome.Sightings {
		if seen.Leg == l.Index && seen.Item != nil {
			items = append(items, seen.Item)
		}
	}
	slices.SortFunc(items, func(a, b *seampb.Item) int { return bytes.Compare(a.Key, b.Key) })
	return items
}

func (r *reader) report(s *seampb.Step, l *seampb.Leg, result *seampb.StepResult) {
	var omitted int64
	for _, seen := range r.outcome.Sightings {
		if seen.Leg == l.Index {
			result.Before, result.ValueOmitted, omitted = seen.Item, seen.ValueOmitted && s.WantValue, seen.Counter
		}
	}
	if item := result.Before; !s.WantValue && item.GetValue() != nil {
		result.Before = metadataOf(item)
	}
	if s.Kind == seampb.Step_ADD {
		counter, _ := strconv.ParseInt(string(result.Before.GetValue()), 10, 64) // absent or omitted is 0
		result.Total = cmp.Or(counter, omitted) + s.Delta
	}
}

func metadataOf(item *seampb.Item) *seampb.Item {
	return &seampb.Item{Modified: item.Modified, Created: item.Created, Version: item.Version}
}

// fingerprintOf hashes what a transaction asks for. It is stored, so it does not rest on a
// protobuf encoding, which may change.
func fingerprintOf(t *seampb.Txn) uint64 {
	var scratch [256]byte
	b := appendNumbers(scratch[:0], int64(len(t.Checks)), int64(len(t.Then)))
	for _, c := range t.Checks {
		b = appendExtent(b, c.Key, c.End)
		b = appendNumbers(b, int64(c.Condition.Target), int64(c.Condition.Relation), c.Condition.Number, hashOf(c.Condition.Value))
	}
	for _, steps := range [...][]*seampb.Step{t.Then, t.Otherwise} {
		for _, s := range steps {
			b = appendNumbers(appendExtent(b, s.Key, s.End), int64(s.Kind), s.Delta, flag(s.Floor != nil), s.GetFloor(), flag(s.WantValue), hashOf(s.Value))
			if s.Kind == seampb.Step_NESTED {
				b = appendNumbers(b, int64(fingerprintOf(s.Nested)))
			}
		}
	}
	return xxhash.Sum64(b)
}

func appendExtent(b, key, end []byte) []byte {
	if b = appendNumbers(b, hashOf(key), flag(end != nil)); end != nil {
		b = appendNumbers(b, hashOf(end))
	}
	return b
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendVarint(b, n)
	}
	return b
}

func hashOf(b []byte) int64 { return int64(xxhash.Sum64(b)) }

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
