package plan

import (
	"iter"

	"github.com/seamkv/seam/api/seampb"
)

// These check which of a transaction's writes may meet on one key.

// checkWrittenOnce makes sure that no key gets two versions at the transaction's one timestamp. Deletes make one, and so do adds.
func (p *Plan) checkWrittenOnce() error {
	if !p.hasSpans {
		return p.checkKeysWrittenOnce()
	}
	for i, a := range p.steps {
		for _, b := range p.steps[:i] {
			if a.leg == noLeg || b.leg == noLeg || a.Kind == seampb.Step_READ || b.Kind == seampb.Step_READ ||
				a.Kind == b.Kind && (a.Kind == seampb.Step_DELETE || a.Kind == seampb.Step_ADD) {
				continue
			}
			key, other := a, b // one is no delete, and so is of a key
			if a.End != nil {
				key, other = b, a
			}
			meet := a.leg == b.leg || other.End != nil && p.Legs[other.leg].Covers(key.Key)
			if meet && !exclusive(a.guard, b.guard) && !p.mayFollow(b, a) {
				return invalid("the key %q is written twice", key.Key)
			}
		}
	}
	return nil
}

// checkKeysWrittenOnce looks at no pair of adds, of which there may be millions.
func (p *Plan) checkKeysWrittenOnce() error {
	for i := range p.steps {
		a := &p.steps[i]
		if a.leg == noLeg || a.Kind == seampb.Step_READ || a.Kind == seampb.Step_ADD {
			continue
		}
		for b := range p.writesOf(a.leg) {
			if b != a && (a.Kind != seampb.Step_DELETE || b.Kind != seampb.Step_DELETE) && !exclusive(a.guard, b.guard) {
				return invalid("the key %q is written twice", a.Key)
			}
		}
	}
	return nil
}

// writesOf yields the steps that change a leg, from the last.
func (p *Plan) writesOf(leg int) iter.Seq[*step] {
	return func(yield func(*step) bool) {
		for i := p.Legs[leg].lastWrite; i > 0 && yield(&p.steps[i-1]); {
			i = p.steps[i-1].earlier
		}
	}
}

// mayFollow reports whether two writes of a key are a put and a delete with no end, which etcd allows. They make one version at most.
func (p *Plan) mayFollow(earlier, later step) bool {
	return p.Txn.Ordered && (p.Txn.Generated || len(p.Txn.RequestId) == 0) &&
		(earlier.wipes() && later.Kind == seampb.Step_PUT || later.wipes() && earlier.Kind != seampb.Step_ADD)
}

// wipes is for a step that writes.
func (s step) wipes() bool { return s.End != nil && len(s.End) == 0 }

// WipedAt counts from 1 to the step that deletes a key which an earlier one has put, or is 0.
func (p *Plan) WipedAt(key []byte, outcome *seampb.Outcome) uint32 {
	put := false
	for i := 0; p.Txn.Ordered && i < len(p.steps); i++ {
		switch s := p.steps[i]; {
		case !p.changes(s, outcome, key):
		case s.Kind != seampb.Step_DELETE:
			put = true
		case put:
			return uint32(i + 1)
		}
	}
	return 0
}

// exclusive reports whether two guards part at the two branches of one block.
func exclusive(a, b []int32) bool {
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			return a[i] == -b[i]
		}
	}
	return false
}
