package seampb

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

// IsSpan reports whether the leg is of a span, and not of one key.
func (l *Leg) IsSpan() bool { return l.End != nil }

// Overlaps reports whether any of the leg's keys is in a span.
func (l *Leg) Overlaps(s keys.Span) bool {
	if l.IsSpan() {
		return s.Overlaps(keys.Span{Start: l.Key, End: l.End})
	}
	return s.Contains(l.Key)
}

// Within reports whether all of the leg's keys are in a span.
func (l *Leg) Within(s keys.Span) bool {
	return s.Contains(l.Key) && (!l.IsSpan() || keys.CompareEnds(l.End, s.End) <= 0)
}

// Meets reports whether two legs have a key in common.
func (l *Leg) Meets(o *Leg) bool {
	switch {
	case o.IsSpan():
		return l.Overlaps(keys.Span{Start: o.Key, End: o.End})
	case l.IsSpan():
		return o.Meets(l)
	}
	return bytes.Equal(l.Key, o.Key)
}

// LeavesMark reports whether resolving the leg may store anything.
func (l *Leg) LeavesMark() bool { return len(l.Writes) > 0 || l.Name != nil }

// Clip returns the part of the leg that is in a span, or nil. It shares memory with both.
func (l *Leg) Clip(s keys.Span) *Leg {
	switch {
	case l.Within(s):
		return l
	case !l.Overlaps(s):
		return nil
	}
	s = s.Intersect(keys.Span{Start: l.Key, End: l.End})
	return &Leg{Key: s.Start, End: append([]byte{}, s.End...), Index: l.Index, Checks: l.Checks, Writes: l.Writes, Report: l.Report}
}

// Fingerprint returns that of a transaction with this scope and a request ID. No other scope can be
// found that has the same. It is stored, so it does not rest on a protobuf encoding, which may change.
func (s *Scope) Fingerprint(requestID []byte) uint64 {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 256), s.GetDigest())
	b = append(binary.AppendUvarint(b, uint64(len(requestID))), requestID...)
	for _, l := range s.GetLegs() {
		b = append(binary.AppendUvarint(b, uint64(len(l.Key))), l.Key...)
		if l.IsSpan() {
			b = append(binary.AppendUvarint(b, uint64(len(l.End))+1), l.End...)
		} else {
			b = append(b, 0)
		}
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// Merge adds what other legs found.
func (o *Outcome) Merge(other *Outcome) {
	if other == nil {
		return
	}
	o.Timestamp, o.Call = max(o.Timestamp, other.Timestamp), max(o.Call, other.Call)
	for _, id := range other.Failed {
		o.Fail(id)
	}
	for _, leg := range other.Occupied {
		if !slices.Contains(o.Occupied, leg) {
			o.Occupied = append(o.Occupied, leg)
		}
	}
	o.Obstacles, o.Sightings = append(o.Obstacles, other.Obstacles...), append(o.Sightings, other.Sightings...)
	if o.SawTooMuch = o.SawTooMuch || other.SawTooMuch || o.Seen() > MaxSeen; o.SawTooMuch {
		o.Sightings = nil
	}
}

// MaxSeen bounds an outcome's sightings, which go into the home's log and into the record of a request ID.
// It has room for the largest value.
const MaxSeen = 2 << 20

// Seen is the weight of all the sightings.
func (o *Outcome) Seen() (weight int) {
	for _, s := range o.GetSightings() {
		weight += s.Weight()
	}
	return weight
}

// Weight is what a sighting counts towards MaxSeen.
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

// JudgeIfEmpty checks a span as one absent key, if no part of it has a live one. All
// its parts must have voted.
func (o *Outcome) JudgeIfEmpty(l *Leg) {
	if !l.IsSpan() || slices.Contains(o.Occupied, l.Index) {
		return
	}
	for _, c := range l.Checks {
		if !c.Condition.holdsOfNothing() {
			o.Fail(c.Id)
		}
	}
}

func (c *Condition) holdsOfNothing() bool {
	holds := [...]bool{Condition_EQUAL: c.Number == 0, Condition_NOT_EQUAL: c.Number != 0, Condition_LESS: c.Number > 0, Condition_GREATER: c.Number < 0}
	return c.Target != Condition_VALUE && holds[c.Relation]
}

// Known reports whether the condition is there, and has a target and a relation that exist.
func (c *Condition) Known() bool {
	return c != nil && c.Target >= Condition_VALUE && c.Target <= Condition_MODIFIED &&
		c.Relation >= Condition_EQUAL && c.Relation <= Condition_GREATER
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

// Finishes reports whether the command only ends what another began. Nothing may keep it out
// of the log, since others wait for it.
func (c *TxnCommand) Finishes() bool {
	return c.GetKind() >= TxnCommand_RESOLVE && c.Kind <= TxnCommand_CLOSE
}

// LatestNamed returns the latest of the timestamps and dates that a command, if there is one, brings to its range.
func (c *TxnCommand) LatestNamed() int64 {
	latest := c.GetOutcome().GetTimestamp()
	for _, l := range c.GetLegs() {
		latest = max(latest, l.Name.GetDate())
	}
	return latest
}

func (c *TxnCommand) hasUnknownFields() bool {
	unknown := len(c.unknownFields)
	for _, a := range c.Closed {
		unknown += len(a.unknownFields)
	}
	return unknown > 0 || c.Outcome != nil && c.Outcome.hasUnknownFields() ||
		slices.ContainsFunc(c.Legs, (*Leg).hasUnknownFields) || slices.ContainsFunc(c.Held, (*Leg).hasUnknownFields)
}

func (l *Leg) hasUnknownFields() bool {
	unknown := len(l.unknownFields)
	if l.Name != nil {
		unknown += len(l.Name.unknownFields)
	}
	for _, w := range l.Writes {
		unknown += len(w.unknownFields)
	}
	for _, c := range l.Checks {
		if unknown += len(c.unknownFields); c.Id != nil {
			unknown += len(c.Id.unknownFields)
		}
		if c.Condition != nil {
			unknown += len(c.Condition.unknownFields)
		}
	}
	return unknown > 0
}

func (o *Outcome) hasUnknownFields() bool {
	unknown := len(o.unknownFields)
	for _, id := range o.Failed {
		unknown += len(id.unknownFields)
	}
	for _, b := range o.Obstacles {
		unknown += len(b.unknownFields)
	}
	for _, s := range o.Sightings {
		if unknown += len(s.unknownFields); s.Item != nil {
			unknown += len(s.Item.unknownFields)
		}
	}
	return unknown > 0
}
