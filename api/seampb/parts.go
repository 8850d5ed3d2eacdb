package seampb

import (
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

// A Part is a key or a span that a transaction names. End is nil for a key.
type Part struct {
	Key, End []byte
	Writes   bool
	// Computed is set if the key only begins with Key, and goes on with a number. It is created, and never changed.
	Computed bool
}

// ComputesKey reports whether the step's key has placeholders.
func (s *Step) ComputesKey() bool {
	return len(s.GetPlaceholders()) > 0 && s.Placeholders[0].GetInKey()
}

// Part returns what a step names, unless it nests or fails.
func (s *Step) Part() Part {
	if s.ComputesKey() {
		return Part{Key: s.Key[:min(int(s.Placeholders[0].Offset), len(s.Key))], Writes: true, Computed: true}
	}
	return Part{Key: s.GetKey(), End: s.GetEnd(), Writes: s.GetKind() != Step_READ}
}

// Span returns the part's keys.
func (p Part) Span() keys.Span {
	if p.Computed {
		return keys.Span{Start: append(slices.Clip(p.Key), '0'), End: append(slices.Clip(p.Key), '9'+1)}
	} else if p.End == nil {
		return keys.Only(p.Key)
	}
	return keys.Span{Start: p.Key, End: p.End}
}

// Parts yields what each check and each step names, in every branch, and last the key of the request ID.
func (t *Txn) Parts(yield func(Part) bool) {
	if t.eachPart(yield) && len(t.GetRequestId()) > 0 {
		yield(Part{Key: t.RequestId})
	}
}

func (t *Txn) eachPart(yield func(Part) bool) bool {
	for _, c := range t.GetChecks() {
		if !c.IsOfTime() && !yield(Part{Key: c.GetKey(), End: c.GetEnd()}) {
			return false
		}
	}
	for _, steps := range [...][]*Step{t.GetThen(), t.GetOtherwise()} {
		for _, s := range steps {
			switch kind := s.GetKind(); {
			case kind == Step_FAIL: // its key is only a label
			case kind == Step_NESTED:
				if !s.Nested.eachPart(yield) {
					return false
				}
			case !yield(s.Part()):
				return false
			}
		}
	}
	return true
}

// messages counts those within a transaction.
func (t *Txn) messages() int {
	n := 2 * len(t.GetChecks())
	for _, steps := range [...][]*Step{t.GetThen(), t.GetOtherwise()} {
		for _, s := range steps {
			if n += 1 + len(s.GetPlaceholders()); s.GetNested() != nil {
				n += 1 + s.Nested.messages()
			}
		}
	}
	return n
}

// DeletesSpan reports whether a request is a span delete, or a transaction that may make one.
func (r *Request) DeletesSpan() bool {
	if r.Txn != nil {
		for part := range r.Txn.Txn.Parts {
			if part.Writes && part.End != nil {
				return true
			}
		}
	}
	return r.Write.DeletesSpan()
}
