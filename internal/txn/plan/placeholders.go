package plan

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// KeyDigits is what a number takes in a key. Any timestamp fits, and since 2001 needs no padding.
const KeyDigits = 19

// A branch is the steps that a placeholder's is among.
type branch struct {
	steps []*seampb.Step
	added map[string]bool
}

func (b *branch) addsTo(key []byte) bool {
	if len(b.steps) < worthIndexing {
		return slices.ContainsFunc(b.steps, func(s *seampb.Step) bool { return s.GetKind() == seampb.Step_ADD && bytes.Equal(s.Key, key) })
	} else if b.added == nil {
		b.added = map[string]bool{}
		for _, s := range b.steps {
			if s.GetKind() == seampb.Step_ADD {
				b.added[string(s.Key)] = true
			}
		}
	}
	return b.added[string(key)]
}

// checkPlaceholders returns those of the step's key.
func (p *Plan) checkPlaceholders(s *seampb.Step, beside *branch) (inKey []*seampb.Placeholder, _ error) {
	if p.placeholders += uint32(len(s.Placeholders)); p.placeholders > maxPlaceholders {
		return nil, invalid("the transaction has more than %d placeholders", maxPlaceholders)
	}
	var offset uint32
	for i, h := range s.Placeholders {
		text, follows := s.Value, i == len(inKey)
		if h.GetInKey() {
			text, inKey = s.Key, s.Placeholders[:i+1]
		} else if follows {
			offset = 0
		}
		switch {
		case h == nil || h.Kind < seampb.Placeholder_COMMIT_TIME || h.Kind > seampb.Placeholder_SEQUENCE:
			return nil, invalid("a placeholder is missing, or of an unknown kind")
		case h.Offset < offset || int(h.Offset) > len(text) || h.InKey && !follows:
			return nil, invalid("a placeholder of %q is out of order, or beyond the value", s.Key)
		case h.Kind != seampb.Placeholder_COMMIT_TIME && !beside.addsTo(h.Key):
			return nil, invalid("the put of %q names the counter %q, and no add in the same branch does", s.Key, h.Key)
		case h.InKey && (h.Offset == 0 || h.Kind == seampb.Placeholder_BALANCE):
			return nil, invalid("a computed key begins with text, and its numbers are the commit time or a sequence number")
		}
		offset, p.stamps = h.Offset, p.stamps || h.InKey && h.Kind == seampb.Placeholder_COMMIT_TIME
	}
	if size := len(s.Key) + KeyDigits*len(inKey); inKey != nil && size > keys.MaxKeySize {
		return nil, invalid("a computed key would have %d bytes, and the limit is %d", size, keys.MaxKeySize)
	}
	p.computes = p.computes || inKey != nil
	return inKey, nil
}

// Computes reports whether some key is computed. The transaction then has no span.
func (p *Plan) Computes() bool { return p.computes }

// Stamps reports whether some key has the commit time.
func (p *Plan) Stamps() bool { return p.stamps }

// IsComputed reports whether the leg's key is known only as the transaction runs.
func (l *Leg) IsComputed() bool { return l.numbers != nil }

// Reach returns the keys that a computed one may be.
func (l *Leg) Reach() keys.Span {
	return seampb.Part{Key: l.Key[:l.numbers[0].Offset], Computed: true}.Span()
}

func (l *Leg) keyBytes() int { return len(l.Key) + len(l.End) + KeyDigits*len(l.numbers) }

// AppendKey computes a leg's key, given the commit time and the version that each counter has before the transaction.
// It reports false if the time that it needs is 0, or a version negative.
func (p *Plan) AppendKey(to []byte, leg int, timestamp int64, versionOf func(leg int) int64) (_ []byte, known bool) {
	const zeros = "0000000000000000000"
	l := &p.Legs[leg]
	var done uint32
	var room [KeyDigits]byte
	for _, h := range l.numbers {
		number := timestamp
		if h.Kind == seampb.Placeholder_SEQUENCE {
			number = versionOf(p.KeyLeg(h.Key)) + 1
		}
		if number <= 0 {
			return to, false
		}
		digits := strconv.AppendInt(room[:0], number, 10)
		to, done = append(append(append(to, l.Key[done:h.Offset]...), zeros[len(digits):]...), digits...), h.Offset
	}
	return append(to, l.Key[done:]...), true
}

// SeeComputed is See for a leg whose key has been computed, from the versions that the run is shown and from its timestamp.
func (r *Run) SeeComputed(leg int, key []byte, live bool) {
	r.legs[leg].key, r.legs[leg].live = key, live
}

// LacksKey reports whether Decide has come to a step whose computed key the run was not shown. Nothing is then decided.
func (r *Run) LacksKey() bool { return r.lacksKey }

// create takes a step that puts a computed key, and reports whether that is absent and nothing else in the transaction may write it.
func (r *Run) create(l *legRun) bool {
	if r.lacksKey = l.key == nil; r.lacksKey {
		return false
	}
	o := &r.Outcome
	twice := r.created[string(l.key)] || r.created == nil && slices.ContainsFunc(o.Keys, func(key []byte) bool { return bytes.Equal(key, l.key) })
	if o.Keys = append(o.Keys, l.key); r.created != nil {
		r.created[string(l.key)] = true
	}
	named := r.plan.KeyLeg(l.key)
	return !l.live && !twice && (named == noLeg || !r.plan.Legs[named].Writes)
}
