package certs

// Under an append-only prefix a put is made to create, and whatever else could change a key is refused, even in a branch that would not run.
// Whether the key has a value is decided where the write is, after a repeat has been given its first answer (R85).

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A Host is the node, as one connection's grant needs it.
type Host interface {
	// NoteRefusal never waits.
	NoteRefusal(what string, detail func() string)
}

// Refused has a refusal for lack of rights reach the audit trail. what is "read" or "write".
func (g *Grant) Refused(what string, err error) {
	if g.Host != nil {
		g.Host.NoteRefusal(what, func() string {
			if d, is := errors.AsType[*denial](err); is {
				return d.brief()
			}
			return err.Error()
		})
	}
}

// RefusedAction is Refused for a call that neither reads nor writes keys.
func (g *Grant) RefusedAction(detail func() string) {
	if g.Host != nil {
		g.Host.NoteRefusal("action", detail)
	}
}

// Declined is Refused for the answer to a put that was made to create, and found a value.
func (g *Grant) Declined(key []byte) {
	g.Refused("write", &denial{span: keys.Only(key), why: keyExists})
}

// Creates reports whether a put of the key must create it. It fails unless the holder may put there.
func (g *Grant) Creates(key []byte) (bool, error) {
	if !slices.ContainsFunc(g.AppendOnly, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) }) {
		return false, g.Allows(keys.Only(key), true)
	} else if err := g.MayLock(keys.Only(key)); err != nil {
		return false, err
	}
	return true, nil
}

// ConfineWrite returns an error unless a write is allowed, once it has marked the puts that must create.
func (g *Grant) ConfineWrite(w *seampb.Write) error {
	err := g.MayLock(keys.Only(w.Key))
	for m := w.Mutation; m != nil && err == nil; m = m.Otherwise {
		switch m.Kind {
		case seampb.Mutation_NONE:
		case seampb.Mutation_PUT:
			err = g.confinePut(w.Key, &m.Creates)
		case seampb.Mutation_DELETE_SPAN:
			err = g.Allows(keys.Span{Start: w.Key, End: m.End}, true)
		default:
			err = g.Allows(keys.Only(w.Key), true)
		}
	}
	return err
}

func (g *Grant) confinePut(key []byte, mark *bool) error {
	creates, err := g.Creates(key)
	if creates {
		*mark = true
	}
	return err
}

// ConfineTxn is ConfineWrite for a transaction. All its keys are locked, and so is its request ID.
func (g *Grant) ConfineTxn(t *seampb.Txn) error {
	err := g.MayLock(keys.Only([]byte{0})) // one with no keys locks the first
	for part := range t.Parts {
		if err = g.MayLock(part.Span()); err != nil {
			break
		}
	}
	if d, is := errors.AsType[*denial](err); is && d.why == outside && len(t.GetRequestId()) > 0 && bytes.Equal(d.span.Start, t.RequestId) {
		return fmt.Errorf("%w, and a transaction's request ID counts as a key", err)
	}
	if err != nil || len(g.AppendOnly) == 0 {
		return err
	}
	return g.ConfineSteps(slices.Concat(t.GetThen(), t.GetOtherwise()))
}

// ConfineSteps is the part of ConfineTxn that holds steps to the append-only prefixes.
func (g *Grant) ConfineSteps(steps []*seampb.Step) (err error) {
	for i := 0; i < len(steps) && len(g.AppendOnly) > 0 && err == nil; i++ {
		switch s := steps[i]; s.GetKind() {
		case seampb.Step_READ, seampb.Step_FAIL:
		case seampb.Step_NESTED:
			err = g.ConfineSteps(slices.Concat(s.Nested.GetThen(), s.Nested.GetOtherwise()))
		case seampb.Step_PUT:
			if !s.ComputesKey() { // which always creates
				err = g.confinePut(s.Key, &s.Creates)
			}
		default:
			err = g.Allows(seampb.Part{Key: s.Key, End: s.End}.Span(), true)
		}
	}
	return err
}

// A denial is why some keys may not be used.
type denial struct {
	g    *Grant
	span keys.Span
	why  reason
	// prefix is the append-only one that is in the way.
	prefix []byte
}

type reason int

const (
	readOnly reason = iota
	outside
	appendOnly
	keyExists
)

func (d *denial) Error() string {
	switch d.why {
	case readOnly:
		return fmt.Sprintf("the certificate of %q does not allow writes", d.g.Name)
	case outside:
		return fmt.Sprintf("the certificate of %q allows only the keys that begin with one of %q", d.g.Name, slices.Concat(d.g.Prefixes, d.g.AppendOnly))
	case appendOnly:
		return fmt.Sprintf("the certificate of %q is append-only under %q, so it may put new keys there, but not change, add to or delete any", d.g.Name, d.prefix)
	}
	return d.brief()
}

// brief is for the audit trail, which names the certificate itself.
func (d *denial) brief() string {
	what := fmt.Sprintf("[%.80q, %.80q)", d.span.Start, d.span.End)
	if bytes.Equal(d.span.End, keys.Next(d.span.Start)) {
		what = fmt.Sprintf("%.160q", d.span.Start)
	}
	return what + [...]string{readOnly: ": it may only read", outside: ": outside its prefixes", appendOnly: ": append-only", keyExists: ": append-only, and the key exists"}[d.why]
}
