package eval

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// maxLegs leaves room for a request ID beside the most that a transaction may name.
	maxLegs = 128 + 1
	// maxParts bounds a transaction's checks, and likewise its steps. maxGuard is how deep they can be nested.
	maxParts = 1024
	maxGuard = 32 + 1
)

// validateTxn checks only what applying a step relies on. The coordinator has told
// its caller of anything that is wrong with the transaction as a whole.
func validateTxn(w *seampb.Write) *seampb.Error {
	c := w.Txn
	switch ts := c.Outcome.GetTimestamp(); {
	case c.Kind < seampb.TxnCommand_PREPARE || c.Kind > seampb.TxnCommand_AWAIT:
		return invalid("unknown step of a transaction %d", c.Kind)
	case w.Nonce == 0 || w.Born == 0 || len(w.RequestId) > 0 || w.Mutation.SizeVT() > 0:
		return invalid("a step of a transaction has a nonce and a birth, and no request ID or mutation")
	case ts < 0 || ts > maxBorn || ts == 0 && c.Outcome != nil && c.Kind == seampb.TxnCommand_RESOLVE:
		return invalid("the outcome's %d is no timestamp", ts)
	case len(c.Legs) > maxLegs || len(c.Held) > maxLegs || len(c.Legs) > 0 && c.Finishes():
		return invalid("the step has too many legs")
	case tooManyParts(c):
		return invalid("the step has more checks, writes or findings than a transaction can")
	case len(c.Home) > maxBound:
		return invalid("the home key has %d bytes; the limit is %d", len(c.Home), maxBound)
	}
	for i, l := range c.Legs {
		if err := validateLeg(l); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Legs[:i], func(o *seampb.Leg) bool {
			return o.Index == l.Index || !o.IsSpan() && !l.IsSpan() && bytes.Equal(o.Key, l.Key)
		}) {
			return invalid("the step has the leg %q twice", l.Key)
		}
	}
	for _, e := range c.Held {
		if err := validateSpan(e.Key, e.End); err != nil {
			return err
		}
	}
	return validateSpan(w.Key, nil)
}

// tooManyParts bounds the lists that applying a step searches again and again. A Commit's legs count
// with its votes, and no part has unknown fields, so that whatever it decides can be sent in a Resolve.
func tooManyParts(c *seampb.TxnCommand) bool {
	var checks, writes, guard int
	for _, l := range c.Legs {
		checks, writes = checks+len(l.Checks), writes+len(l.Writes)
		for _, w := range l.Writes {
			guard = max(guard, len(w.Guard))
		}
	}
	o := c.Outcome
	for _, b := range o.GetObstacles() {
		guard = max(guard, len(b.Guard))
	}
	return max(checks+len(o.GetFailed()), writes+len(o.GetObstacles())) > maxParts || len(c.Legs)+len(o.GetOccupied()) > maxLegs ||
		guard > maxGuard || o.Seen() > seampb.MaxSeen
}

func validateLeg(l *seampb.Leg) *seampb.Error {
	if slices.ContainsFunc(l.Checks, func(c *seampb.LegCheck) bool { return c.Id == nil || !c.Condition.Known() }) {
		return invalid("a check is incomplete, or has an unknown target or relation")
	}
	for _, w := range l.Writes {
		switch {
		case w.Kind < seampb.Step_PUT || w.Kind > seampb.Step_TOUCH || l.IsSpan() && w.Kind != seampb.Step_DELETE:
			return invalid("the leg %q cannot be written by a step of kind %d", l.Key, w.Kind)
		case len(w.Value) > keys.MaxValueSize:
			return invalid("the value has %d bytes; the limit is %d", len(w.Value), keys.MaxValueSize)
		}
	}
	switch date := l.Name.GetDate(); {
	case date < 0 || date > maxBorn:
		return invalid("the date of the request ID, %d, is no timestamp", date)
	case !l.IsSpan():
		return validateKey(l.Key)
	case l.Name != nil || !keys.Before(l.Key, l.End):
		return invalid("the span of a leg is empty, or has a request ID")
	}
	return validateSpan(l.Key, l.End)
}
