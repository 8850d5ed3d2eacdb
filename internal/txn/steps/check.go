package steps

import (
	"errors"
	"math"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// MaxTimestamp leaves room to count on from any.
const MaxTimestamp = math.MaxInt64 - 1<<50

var (
	errMalformed = errors.New("a list is malformed")
	errExtent    = errors.New("a key is empty or too long, or a span is empty")
	errOrder     = errors.New("the locks are out of order, or overlap")
	errTimestamp = errors.New("a timestamp is out of order, or is none at which a write may commit")
	errChange    = errors.New("a change is of no known kind, too large, or outside its part")
	errTwice     = errors.New("a key is written twice at one timestamp")
)

// Check returns what is wrong with a step's lists. It checks only what applying them relies on.
func Check(s *seampb.SessionStep) error {
	return errors.Join(CheckLocks(s.Locks), checkParts(s.Parts))
}

// Valid reports whether a step may name the extent.
func (e Extent) Valid() bool {
	if !e.IsSpan() {
		return len(e.Key) > 0 && len(e.Key) <= keys.MaxKeySize
	}
	return max(len(e.Key), len(e.End)) <= keys.MaxKeySize+1 && keys.Before(e.Key, e.End)
}

// CheckLocks is Check for a list of locks.
func CheckLocks(list []byte) error {
	var last Extent
	var l Lock
	for r := (&reader{list: list}); r.more(); {
		r.lock(&l)
		switch {
		case r.failed() || l.Flags > allFlags, l.Flags&Adds != 0 && (l.IsSpan() || !l.Escrow.valid()):
			return errMalformed
		case !l.Valid():
			return errExtent
		case (last.Key != nil || last.IsSpan()) && !last.Before(l.Key):
			return errOrder
		}
		last = l.Extent
	}
	return nil
}

func checkParts(list []byte) error {
	var p Part
	for r := (&reader{list: list}); r.more(); {
		r.part(&p)
		switch {
		case r.failed():
			return errMalformed
		case !p.Valid():
			return errExtent
		case p.Grant <= 0 || p.Grant > MaxTimestamp || p.Through != 0 && (p.Through < p.Grant || p.Through > MaxTimestamp):
			return errTimestamp
		}
		if err := p.checkChanges(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Part) checkChanges() error {
	var c Change
	last, written := p.Grant+1, int64(0)
	for r := (&reader{list: p.Changes}); r.more(); {
		r.change(&c, &p.Extent)
		switch {
		case r.failed():
			return errMalformed
		case c.Timestamp < last || c.Timestamp > p.Through || c.Timestamp != seampb.CommitFrom(c.Timestamp), c.Date < 0 || c.Date > MaxTimestamp:
			return errTimestamp
		case c.Kind > Add,
			p.IsSpan() && (!c.Valid() || !p.Covers(c.Extent) || c.Kind != Delete),
			(c.Kind == Put || c.Kind == Add) && (len(c.Value) > keys.MaxValueSize || c.Writes < 1 || c.Writes > math.MaxInt32),
			c.Delta < -MostAdded || c.Delta > MostAdded:
			return errChange
		case c.Kind == Record || c.Kind == Generated || p.IsSpan():
		case c.Timestamp == written:
			return errTwice
		default:
			written = c.Timestamp
		}
		last = c.Timestamp
	}
	return nil
}

// Within reports whether a span has all the keys of a step's locks and parts.
func Within(s *seampb.SessionStep, span keys.Span) bool {
	bounds := Over(span)
	for l := range Locks(s.Locks) {
		if !bounds.Covers(l.Extent) {
			return false
		}
	}
	for p := range Parts(s.Parts) {
		if !bounds.Covers(p.Extent) {
			return false
		}
	}
	return true
}
