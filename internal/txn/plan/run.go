package plan

import (
	"math/big"
	"slices"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/cell"
)

// A transaction runs in three stages, which all see the state just before it. [Run.See] is shown each key, and tries
// the checks. [Run.Decide] follows them to a branch, and finds any step that cannot be done. [Run.Change] gives the writes.

// maxReportedValue is the largest value that comes with a result, unless that must be whole.
// Once it has maxReported bytes, only counters do, which have up to counterBytes.
const maxReportedValue, maxReported, counterBytes = 4 << 10, 1 << 20, 40

// A Run is one try at running a plan. It must not be copied.
type Run struct {
	Outcome seampb.Outcome
	plan    *Plan
	legs    []legRun
	few     [usualLegs]legRun
	// seen is what the sightings count towards seampb.MaxSeen, and uncounted the rest of their weight. touched is that of the values that it writes again.
	seen, uncounted, touched int
	// created has the outcome's keys, if the plan is long.
	created  map[string]bool
	lacksKey bool
}

type legRun struct {
	// counter has the adds so far.
	counter cell.Counter
	wide    *big.Int
	// version is the key's before the transaction.
	version int64
	live    bool
	// weight is that of its sightings, and told is set once a step that runs has returned them whole.
	weight int
	told   bool
	// effect is the last step that changes the leg.
	effect *seampb.Step
	// key is set if it is computed.
	key []byte
}

// Begin forgets any earlier run.
func (r *Run) Begin(p *Plan) {
	*r = Run{plan: p}
	r.legs = append(r.few[:0], make([]legRun, len(p.Legs))...)
	if r.Outcome.Call = p.Txn.Call; p.computes && p.byKey != nil {
		r.created = map[string]bool{}
	}
}

// Needs says whether a run must be shown the metadata of a leg that is one key, and its value.
func (p *Plan) Needs(leg int) (item, value bool) {
	key, first, limit := p.Legs[leg].Key, leg, leg+1
	if p.hasSpans {
		first, limit = 0, len(p.Legs)
	}
	for i := first; i < limit; i++ {
		if l := &p.Legs[i]; i == leg || l.IsSpan() && l.Covers(key) {
			item = item || l.IsSpan() || l.Writes || l.report != reportNothing || len(l.checks) > 0
			value = value || l.NeedsValue()
		}
	}
	return item, value
}

// NeedsValue reports whether [Run.See] must be given the leg's values.
func (l *Leg) NeedsValue() bool {
	return l.adds || l.touches || l.report >= reportValue ||
		slices.ContainsFunc(l.checks, func(c check) bool { return c.Target == seampb.Condition_VALUE })
}

// Checks returns how many [Run.See] tries on each of the leg's keys.
func (l *Leg) Checks() int { return len(l.checks) }

// Wants reports whether more keys of a span could make a difference.
func (r *Run) Wants(leg int) bool {
	l := &r.plan.Legs[leg]
	return l.report == reportWhole && !r.Outcome.SawTooMuch || slices.ContainsFunc(l.checks, func(c check) bool {
		failed := r.Outcome.FirstFailed(c.block)
		return failed == nil || failed.Index > c.index
	})
}

// See takes what a leg's key holds, or one of the keys in its span.
func (r *Run) See(leg int, key []byte, c *cell.Cell) {
	l, found := &r.plan.Legs[leg], &r.legs[leg]
	if l.IsSpan() && !c.Live() {
		return
	}
	r.try(l.checks, c)
	if found.live, found.version = c.Live(), c.Version; l.wide {
		found.wide = c.Wide()
	} else if l.adds {
		found.counter = c.Counter()
	}
	if l.touches {
		r.count(0, len(c.Value))
	}
	if l.report == reportNothing || !c.Live() || r.Outcome.SawTooMuch {
		return
	}
	seen := &seampb.Sighting{Leg: uint32(leg), Item: &seampb.Item{Modified: c.Modified, Created: c.Created, Version: c.Version}}
	switch {
	case l.IsSpan():
		seen.Item.Key, seen.Item.Value = key, c.Value
	case l.report == reportValue && (len(c.Value) > maxReportedValue || len(c.Value) > counterBytes && r.seen > maxReported):
		seen.ValueOmitted, seen.Counter = true, found.counter.Total
	case l.report != reportMetadata:
		seen.Item.Value = c.Value
	}
	r.Outcome.Sightings = append(r.Outcome.Sightings, seen)
	counts := seen.Weight()
	if !l.IsSpan() { // the number of legs bounds the rest
		counts = len(seen.Item.Value)
	}
	found.weight, r.uncounted = found.weight+counts, r.uncounted+seen.Weight()-counts
	r.count(counts, 0)
}

// count takes bytes that the transaction has read, and that its batch will carry. Too many decline it.
func (r *Run) count(seen, touched int) {
	r.seen, r.touched = r.seen+seen, r.touched+touched
	if r.Outcome.SawTooMuch || r.touched > seampb.MaxSeen || r.seen > seampb.MaxSeen && r.plan.readsWhole() {
		r.seeTooMuch()
	}
}

func (r *Run) seeTooMuch() {
	r.Outcome.Sightings, r.Outcome.SawTooMuch, r.seen, r.uncounted, r.touched = nil, true, 0, 0, 0
}

// retold returns what a step that runs adds to the answer by returning whole what another already has.
func (r *Run) retold(s step) (weight int) {
	if s.leg == noLeg || r.plan.reportOf(s.Step) != reportWhole {
		return 0
	}
	l := &r.legs[s.leg]
	if l.told {
		weight = l.weight
	}
	l.told = true
	return weight
}

// Seen is about what the outcome takes.
func (r *Run) Seen() int { return r.seen + r.uncounted + r.touched }

func (r *Run) try(checks []check, c *cell.Cell) {
	for _, k := range checks {
		if !c.Meets(k.Condition) {
			r.Outcome.Fail(&seampb.CheckID{Block: k.block, Index: k.index})
		}
	}
}

// Decide follows once every leg has been seen, and the outcome of a plan that is timed has its timestamp. It reports whether the transaction goes ahead, or is declined.
func (r *Run) Decide() bool {
	p, o := r.plan, &r.Outcome
	r.try(p.empty, new(cell.Cell))
	for _, k := range p.times {
		if !cell.TimeMeets(o.Timestamp, k.Condition) {
			o.Fail(&seampb.CheckID{Block: k.block, Index: k.index})
		}
	}
	for i := range p.Legs {
		if l := &p.Legs[i]; l.IsSpan() && !r.legs[i].live { // it counts as one absent key
			r.try(l.checks, new(cell.Cell))
		}
	}
	again := 0
	for number, s := range p.steps {
		if !o.Takes(s.guard) {
			continue
		}
		if s.Kind == seampb.Step_NESTED && o.FirstFailed(s.block) == nil && r.plan.isSpill() {
			o.NestedHeld = true
		}
		if again += r.retold(s); again > seampb.MaxSeen {
			r.seeTooMuch()
		}
		if reason, counter := r.take(s); reason != seampb.Decline_UNSPECIFIED {
			o.Obstacles = []*seampb.Obstacle{{Step: uint32(number), Reason: reason, Counter: counter}}
			return false
		}
	}
	return !o.SawTooMuch
}

// take notes what a step does, or says why it cannot be done.
func (r *Run) take(s step) (_ seampb.Decline_Reason, counter int64) {
	if s.Kind == seampb.Step_FAIL {
		return seampb.Decline_FAILED, 0
	} else if s.leg == noLeg || s.Kind == seampb.Step_READ {
		return seampb.Decline_UNSPECIFIED, 0
	}
	l := &r.legs[s.leg]
	if l.effect = s.Step; !l.live && (s.Kind == seampb.Step_TOUCH || s.MustExist) {
		return seampb.Decline_ABSENT, 0
	} else if s.ComputesKey() && !r.create(l) {
		return seampb.Decline_EXISTS, 0
	} else if s.Creates && l.live { // R85
		return seampb.Decline_APPEND_ONLY, 0
	} else if s.Kind != seampb.Step_ADD {
		return seampb.Decline_UNSPECIFIED, 0
	} else if s.wide != nil {
		return r.takeWide(s, l), 0
	}
	reason := l.counter.Add(s.Delta, s.Floor, s.Ceiling)
	return reason, l.counter.Total
}

// OnlyAdds reports whether the transaction adds to a leg, and has no other use for it, nor any result.
func (r *Run) OnlyAdds(leg int) bool {
	l := &r.plan.Legs[leg]
	return r.legs[leg].effect.GetKind() == seampb.Step_ADD && l.report == reportNothing && len(l.checks) == 0 && leg != r.plan.Name
}

// Change returns what a transaction that goes ahead does to a leg, once the outcome has its timestamp.
// The kind is READ if nothing, and the value is that of a PUT or an ADD. It may be appended to room.
func (r *Run) Change(leg int, room *[]byte) (_ seampb.Step_Kind, value []byte) {
	s, from := r.legs[leg].effect, len(*room)
	switch {
	case s.GetKind() == seampb.Step_ADD:
		*room = r.legs[leg].appendTotal(*room)
	case s.GetKind() != seampb.Step_PUT:
		return s.GetKind(), nil
	case len(s.Placeholders) == len(r.plan.Legs[leg].numbers):
		return s.Kind, s.Value
	default:
		var done uint32
		for _, h := range s.Placeholders[len(r.plan.Legs[leg].numbers):] {
			*room, done = r.fill(append(*room, s.Value[done:h.Offset]...), h), h.Offset
		}
		*room = append(*room, s.Value[done:]...)
	}
	return s.Kind, slices.Clip((*room)[from:])
}

// Place counts from 1 to the first step that changes a key, or a piece of a span that begins there. It is 0 unless the transaction is ordered or archival.
// If a put follows that step, it has both their places.
func (r *Run) Place(key []byte, piece bool) (place uint32) {
	p := r.plan
	if p.Txn.Archival && !p.Txn.Ordered {
		return seampb.ArchivalPlace
	}
	for i := 0; p.Txn.Ordered && i < len(p.steps); i++ {
		switch s := p.steps[i]; {
		case !p.changes(s, &r.Outcome, key) || piece && s.End == nil:
		case place == 0:
			place = uint32(i + 1)
		case s.Kind == seampb.Step_PUT:
			return seampb.JoinPlaces(uint32(i+1), place)
		}
	}
	return place
}

func (r *Run) fill(to []byte, h *seampb.Placeholder) []byte {
	if h.Kind == seampb.Placeholder_COMMIT_TIME {
		return strconv.AppendInt(to, r.Outcome.Timestamp, 10)
	}
	leg := &r.legs[r.plan.KeyLeg(h.Key)]
	if h.Kind == seampb.Placeholder_BALANCE {
		return leg.appendTotal(to)
	}
	return strconv.AppendInt(to, leg.version+1, 10)
}

func (l *legRun) appendTotal(to []byte) []byte {
	if l.wide != nil {
		return l.wide.Append(to, 10)
	}
	return l.counter.Append(to)
}
