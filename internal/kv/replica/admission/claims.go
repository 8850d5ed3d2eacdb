package admission

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/holds"
)

// maxClaims is how many claims one certificate may have in a range.
const maxClaims = 64

// A claim is the keys of a parked call, in order, which younger Prepares must leave alone (R33).
type claim struct {
	legs  []*seampb.Leg
	since int64
}

// claims are kept by certificate. An age is its caller's word, so it counts only on keys that
// the caller may use, and takes the place of nobody else's claim.
type claims map[any][]claim

// add makes room by dropping the youngest.
func (cs *claims) add(certificate any, c claim) {
	own := (*cs)[certificate]
	if slices.ContainsFunc(own, c.isImpliedBy) {
		return
	}
	if *cs == nil {
		*cs = claims{}
	}
	if len(own) < maxClaims {
		(*cs)[certificate] = append(own, c)
		return
	}
	youngest := slices.MaxFunc(own, func(a, b claim) int { return cmp.Compare(a.since, b.since) }).since
	if c.since < youngest {
		own[slices.IndexFunc(own, func(o claim) bool { return o.since == youngest })] = c
	}
}

// isImpliedBy keeps the many that wait for one hot key from filling the list.
func (c claim) isImpliedBy(o claim) bool {
	return o.since <= c.since && slices.EqualFunc(c.legs, o.legs, func(a, b *seampb.Leg) bool { return !a.IsSpan() && !b.IsSpan() && a.Meets(b) })
}

// outrank reports whether an older call has claimed any of a Prepare's keys.
func (cs claims) outrank(prepare *seampb.TxnCommand) bool {
	for _, own := range cs {
		if slices.ContainsFunc(own, func(c claim) bool { return c.since < prepare.Since && meet(c.legs, prepare.Legs) }) {
			return true
		}
	}
	return false
}

// queueBehind reports whether some call has claimed a hold's keys, and none that is older than the hold.
func (cs claims) queueBehind(h holds.Hold) (some bool) {
	for _, own := range cs {
		for _, c := range own {
			if !slices.ContainsFunc(c.legs, h.Leg.Meets) {
				continue
			} else if c.since < h.Since {
				return false
			}
			some = true
		}
	}
	return some
}

// meet reports whether two lists of legs, each in order, have a key in common.
func meet(a, b []*seampb.Leg) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].Meets(b[0]):
			return true
		case bytes.Compare(a[0].Key, b[0].Key) < 0:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return false
}
