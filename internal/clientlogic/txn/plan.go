package txn

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// MaxLegs is how many different keys and spans a transaction may name.
	MaxLegs = 128
	// maxParts bounds its steps, and likewise its checks.
	maxParts = 1024
	maxDepth = 32
	// maxBytes is enough to swap the largest value for another.
	maxBytes         = 2*keys.MaxValueSize + 64<<10
	maxRequestIDSize = 256
	// maxCommitBytes bounds it together with what its votes saw, so that its Commit fits in a request.
	maxCommitBytes = maxBytes + 576<<10
)

// A plan is a transaction cut into legs.
type plan struct {
	txn  *seampb.Txn
	size int
	// legs are in the order of their keys. Their indexes are in the order in which they were named.
	legs []*seampb.Leg
	// stepLegs has the leg of each step, or nil. Steps are numbered depth first, and so are blocks.
	stepLegs []*seampb.Leg
	// empty has the checks of spans that have no keys.
	empty *seampb.Leg
	// fingerprint is 0 unless it has a request ID.
	fingerprint uint64
	// failures are the steps that decline the transaction if they are reached.
	failures       []*seampb.Obstacle
	blocks, checks uint32
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

func (p *plan) make(t *seampb.Txn) error {
	p.txn, p.legs, p.stepLegs = t, make([]*seampb.Leg, 0, 4), make([]*seampb.Leg, 0, 4)
	switch p.size = t.SizeVT(); {
	case p.size > maxBytes:
		return invalid("the transaction has %d bytes, and the limit is %d", p.size, maxBytes)
	case len(t.GetRequestId()) > maxRequestIDSize:
		return invalid("the request ID has %d bytes, and the limit is %d", len(t.RequestId), maxRequestIDSize)
	case t.GetDate() < 0, t.GetDate() != 0 && len(t.RequestId) == 0:
		return invalid("a date must be a timestamp, and needs a request ID")
	case t.GetGenerated() && t.Date == 0:
		return invalid("a generated request ID needs a date")
	}
	if err := p.addBlock(t, nil, 0); err != nil {
		return err
	}
	if err := p.checkWrittenOnce(); err != nil {
		return err
	}
	var named *seampb.Leg
	if len(t.RequestId) > 0 {
		named = p.legOf(t.RequestId, nil)
	}
	if p.detach(); named != nil {
		scope := &seampb.Scope{Digest: fingerprintOf(t), Legs: bare(p.legs)}
		p.fingerprint = scope.Fingerprint(t.RequestId)
		named.Name = &seampb.Name{Fingerprint: p.fingerprint, Date: t.Date, Generated: t.Generated}
	}
	slices.SortStableFunc(p.legs, func(a, b *seampb.Leg) int { return bytes.Compare(a.Key, b.Key) })
	return nil
}

// detach copies what the legs have of the caller's memory. A step may still be on its way
// when the caller is answered.
func (p *plan) detach() {
	room := make([]byte, 0, p.size)
	keep := func(b []byte) []byte {
		if b == nil {
			return nil
		}
		room = append(room, b...)
		return slices.Clip(room[len(room)-len(b):])
	}
	for _, l := range p.legs {
		l.Key, l.End = keep(l.Key), keep(l.End)
		for _, c := range l.Checks {
			c.Condition = c.Condition.CloneVT()
		}
		for _, w := range l.Writes {
			if w.Value = keep(w.Value); w.Floor != nil {
				w.Floor = new(*w.Floor)
			}
		}
	}
}

func (p *plan) addBlock(t *seampb.Txn, guard []int32, depth int) error {
	p.blocks, p.checks = p.blocks+1, p.checks+uint32(len(t.GetChecks()))
	block := p.blocks
	switch {
	case t == nil:
		return invalid("the transaction is missing")
	case depth > maxDepth:
		return invalid("transactions are nested more than %d deep", maxDepth)
	case p.checks > maxParts:
		return invalid("the transaction has more than %d checks", maxParts)
	case depth > 0 && (len(t.RequestId) > 0 || t.Date != 0):
		return invalid("a nested transaction has no request ID")
	}
	for i, c := range t.Checks {
		if !c.GetCondition().Known() {
			return invalid("a check has no condition, or an unknown target or relation")
		}
		l, err := p.name(c.Key, c.End)
		if err != nil {
			return err
		} else if l == nil {
			if p.empty == nil {
				p.empty = &seampb.Leg{End: []byte{}, Index: MaxLegs + 1}
			}
			l = p.empty
		}
		l.Checks = append(l.Checks, &seampb.LegCheck{Id: &seampb.CheckID{Block: block, Index: uint32(i)}, Condition: c.Condition})
	}
	if len(t.Checks) == 0 && len(t.Otherwise) == 0 {
		return p.addSteps(t.Then, guard, depth)
	}
	if err := p.addSteps(t.Then, append(slices.Clip(guard), int32(block)), depth); err != nil {
		return err
	}
	return p.addSteps(t.Otherwise, append(slices.Clip(guard), -int32(block)), depth)
}

func (p *plan) addSteps(steps []*seampb.Step, guard []int32, depth int) error {
	for _, s := range steps {
		number := uint32(len(p.stepLegs))
		if p.stepLegs = append(p.stepLegs, nil); number >= maxParts {
			return invalid("the transaction has more than %d steps", maxParts)
		}
		if s.GetKind() == seampb.Step_NESTED {
			if err := p.addBlock(s.Nested, guard, depth+1); err != nil {
				return err
			}
			continue
		}
		if s.GetKind() == seampb.Step_FAIL {
			p.failures = append(p.failures, &seampb.Obstacle{Guard: guard, Step: number, Reason: seampb.Decline_FAILED})
			continue
		}
		if err := checkStep(s); err != nil {
			return err
		}
		l, err := p.name(s.Key, s.End)
		if err != nil {
			return err
		} else if l == nil {
			continue
		}
		p.stepLegs[number], l.Report = l, max(l.Report, p.reportOf(s))
		if s.Kind != seampb.Step_READ {
			l.Writes = append(l.Writes, &seampb.LegWrite{Kind: s.Kind, Value: s.Value, Delta: s.Delta, Floor: s.Floor, Guard: guard, Step: number})
		}
	}
	return nil
}

func checkStep(s *seampb.Step) error {
	switch {
	case s == nil || s.Kind < seampb.Step_READ || s.Kind > seampb.Step_TOUCH:
		return invalid("a step is missing, or of an unknown kind")
	case s.End != nil && s.Kind != seampb.Step_READ && s.Kind != seampb.Step_DELETE:
		return invalid("only a read or a delete can be of a span")
	case s.Floor != nil && s.Kind != seampb.Step_ADD:
		return invalid("only an add takes a floor")
	case len(s.Value) > keys.MaxValueSize:
		return invalid("the value of %q has %d bytes, and the limit is %d", s.Key, len(s.Value), keys.MaxValueSize)
	}
	return nil
}

// reportOf says what a step needs of its leg's vote. What is too large for that can be read from the
// history, except by a repeat, which may come later than that lasts (R32).
func (p *plan) reportOf(s *seampb.Step) seampb.Leg_Report {
	switch {
	case s.Kind == seampb.Step_FAIL, s.Kind == seampb.Step_ADD && !s.WantValue:
		return seampb.Leg_NOTHING
	case s.WantValue && (len(p.txn.RequestId) > 0 && !p.txn.Generated || p.txn.Whole):
		return seampb.Leg_WHOLE
	case s.End != nil:
		return seampb.Leg_NOTHING
	case s.WantValue:
		return seampb.Leg_VALUE
	}
	return seampb.Leg_METADATA
}

// name returns the leg of a key or a span, or nil if that is an empty span.
func (p *plan) name(key, end []byte) (*seampb.Leg, error) {
	switch order := bytes.Compare(key, end); {
	case end == nil && len(key) == 0:
		return nil, invalid("the key is empty")
	case end == nil && len(key) > keys.MaxKeySize, max(len(key), len(end)) > keys.MaxKeySize+1:
		return nil, invalid("a key has %d bytes, and the limit is %d", max(len(key), len(end)), keys.MaxKeySize)
	case len(end) > 0 && order > 0:
		return nil, invalid("the span is reversed: its start %q is after its end %q", key, end)
	case len(end) > 0 && order == 0:
		return nil, nil
	}
	l := p.legOf(key, end)
	if len(p.legs) > MaxLegs {
		return nil, invalid("too many legs: the transaction names more than %d keys and spans", MaxLegs)
	}
	return l, nil
}

func (p *plan) legOf(key, end []byte) *seampb.Leg {
	for _, l := range p.legs {
		if bytes.Equal(l.Key, key) && l.IsSpan() == (end != nil) && bytes.Equal(l.End, end) {
			return l
		}
	}
	l := &seampb.Leg{Key: key, End: end, Index: uint32(len(p.legs))}
	p.legs = append(p.legs, l)
	return l
}

// checkWrittenOnce makes sure that no key gets two versions at the transaction's one timestamp.
func (p *plan) checkWrittenOnce() error {
	for i, a := range p.legs {
		for _, b := range p.legs[i:] {
			if (a == b || a.IsSpan() || b.IsSpan()) && a.Meets(b) && clash(a.Writes, b.Writes) {
				if a.IsSpan() {
					a = b
				}
				return invalid("the key %q is written twice", a.Key)
			}
		}
	}
	return nil
}

// clash reports whether two writes, not both deletes, may run together.
func clash(some, others []*seampb.LegWrite) bool {
	for _, a := range some {
		for _, b := range others {
			apart := slices.ContainsFunc(a.Guard, func(block int32) bool { return slices.Contains(b.Guard, -block) })
			if a != b && !apart && (a.Kind != seampb.Step_DELETE || b.Kind != seampb.Step_DELETE) {
				return true
			}
		}
	}
	return false
}
