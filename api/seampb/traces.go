package seampb

import (
	"cmp"
	"slices"
)

// MaxMoments is the most in a list: one for each era that a cluster can have.
const MaxMoments = 256 + 1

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

// AsksForTraces reports whether the vote on a step may tell of its request's traces.
func (c *TxnCommand) AsksForTraces() bool {
	return EraOf(c.GetGeneration()) != 0 && slices.ContainsFunc(c.Legs, func(l *Leg) bool { return l.Trace != 0 })
}

// SweepName returns the name that all the pieces of a span delete share.
func SweepName(requestID, start, end []byte) uint64 {
	return (&Scope{Legs: []*Leg{{Key: start, End: append([]byte{}, end...)}}}).Fingerprint(requestID)
}

func unknownIn(list []*Moment) (size int) {
	for _, m := range list {
		size += len(m.unknownFields)
	}
	return size
}
