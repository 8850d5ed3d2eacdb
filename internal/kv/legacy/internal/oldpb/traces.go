package oldpb

import (
	"cmp"
	"slices"
)

// Era returns the generation that a cluster's last recovery begins, given how many it has had.
func Era(recoveries int) uint64 { return uint64(recoveries) << 44 }

// EraOf returns the first generation of the era that another is in.
func EraOf(generation uint64) uint64 { return generation - generation%Era(1) }

// Earliest adds moments to a list, and keeps the earliest of each era.
func Earliest(list []*Moment, more ...*Moment) []*Moment { return keepBy(-1, list, more) }

// Latest adds moments to a list, and keeps the latest of each era.
func Latest(list []*Moment, more ...*Moment) []*Moment { return keepBy(1, list, more) }

func keepBy(order int, list, more []*Moment) []*Moment {
	for _, m := range more {
		if i := slices.IndexFunc(list, func(o *Moment) bool { return o.Era == m.Era }); i < 0 {
			list = append(list, m)
		} else if cmp.Compare(m.Timestamp, list[i].Timestamp) == order {
			list[i] = m
		}
	}
	return list
}

// MayHaveLost reports whether any of some recoveries can have lost the record of a request that left a trace.
func MayHaveLost(losses []*Moment, traces ...*Moment) bool {
	return slices.ContainsFunc(losses, func(loss *Moment) bool {
		return slices.ContainsFunc(traces, func(t *Moment) bool { return t.Era < loss.Era && t.Timestamp > loss.Timestamp })
	})
}

// SweepName returns the name that all the pieces of a span delete share.
func SweepName(requestID, start, end []byte) uint64 {
	return (&Scope{Legs: []*Leg{{Key: start, End: append([]byte{}, end...)}}}).Fingerprint(requestID)
}
