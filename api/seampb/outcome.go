package seampb

import (
	"math"
	"slices"
)

// MaxSeen bounds the keys and values of an outcome's sightings, which go into the home's log and into the record of a request ID.
// It has room for the largest value.
const MaxSeen = 2 << 20

// Weight is about what a sighting takes in memory.
func (s *Sighting) Weight() int {
	return len(s.GetItem().GetKey()) + len(s.GetItem().GetValue()) + 2*PartBytes
}

// Fail notes that a check does not hold. Only the first of each block is kept.
func (o *Outcome) Fail(id *CheckID) {
	if i := slices.IndexFunc(o.Failed, func(f *CheckID) bool { return f.Block == id.Block }); i < 0 {
		o.Failed = append(o.Failed, id)
	} else if id.Index < o.Failed[i].Index {
		o.Failed[i] = id
	}
}

// FirstFailed returns a block's first check that does not hold, or nil.
func (o *Outcome) FirstFailed(block uint32) *CheckID {
	for _, id := range o.Failed {
		if id.Block == block {
			return id
		}
	}
	return nil
}

// Takes reports whether the checks lead to the branch that a guard names.
func (o *Outcome) Takes(guard []int32) bool {
	for _, block := range guard {
		if succeeded := o.FirstFailed(uint32(max(block, -block))) == nil; succeeded != (block > 0) {
			return false
		}
	}
	return true
}

// Declined returns the first obstacle in the branches that are taken, or nil.
func (o *Outcome) Declined() (first *Obstacle) {
	for _, b := range o.Obstacles {
		if o.Takes(b.Guard) && (first == nil || b.Step < first.Step) {
			first = b
		}
	}
	if first == nil && o.SawTooMuch {
		return &Obstacle{Step: math.MaxUint32, Reason: Decline_READS_TOO_LARGE}
	}
	return first
}
