// Package keys defines spans of the keyspace and the limits on keys and values.
package keys

import (
	"bytes"
	"fmt"
)

const (
	// MaxKeySize is the length of the longest key. The shortest has one byte.
	MaxKeySize = 4 << 10
	// MaxValueSize is the length of the longest value. A value may be empty.
	MaxValueSize = 3 << 19
)

// Span is the keys from Start up to but not including End. An empty End is the
// end of the keyspace.
type Span struct {
	Start, End []byte
}

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && Before(key, s.End)
}

// Covers reports whether all of o lies in s.
func (s Span) Covers(o Span) bool {
	return bytes.Compare(s.Start, o.Start) <= 0 && CompareEnds(o.End, s.End) <= 0
}

// Overlaps reports whether some key lies in both spans.
func (s Span) Overlaps(o Span) bool {
	return Before(s.Start, o.End) && Before(o.Start, s.End)
}

// Empty reports whether s holds no key.
func (s Span) Empty() bool { return !Before(s.Start, s.End) }

// Intersect returns the keys in both spans, which may be none.
func (s Span) Intersect(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if CompareEnds(o.End, s.End) < 0 {
		s.End = o.End
	}
	return s
}

func (s Span) String() string { return fmt.Sprintf("[%q, %q)", s.Start, s.End) }

// Before reports whether key sorts before the end of a span.
func Before(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// CompareEnds orders two ends of spans.
func CompareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return min(len(b), 1) - min(len(a), 1)
	}
	return bytes.Compare(a, b)
}

// Next returns the first key after key.
func Next(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// Following returns the first key after another that is not too long, or an empty one if there is none.
func Following(key []byte) []byte {
	if len(key) < MaxKeySize {
		return Next(key)
	}
	return Prefix(key[:MaxKeySize]).End
}

// Divisible reports whether a key can follow the span's start within it.
func (s Span) Divisible() bool {
	next := Following(s.Start)
	return len(next) > 0 && s.Contains(next)
}

// Only returns the span that holds one key.
func Only(key []byte) Span { return Span{key, Next(key)} }

// Prefix returns the span of the keys that begin with prefix.
func Prefix(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Span{prefix, end}
}
