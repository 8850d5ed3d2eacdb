// Package pointread has what spares a read of one key from Pebble's iterator, which
// opens a table on every level. The engine asks these in turn:
//
//   - Cache has the latest versions of the keys in use.
//   - Tables, the direct table reader, finds a key in the tables, or knows that there is none.
//
// The direct table reader serves short scans too, by a Merge.
//
// Each may answer that it does not know. None sees the engine's writes by itself: each
// says what a writer must tell it, and when.
package pointread

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/base/keys"
)

var seed = maphash.MakeSeed()

// Hash returns the hash by which this package knows a key.
func Hash(key []byte) uint64 { return maphash.Bytes(seed, key) }

// MaxMarks bounds a Marks.
const MaxMarks = 1024

// Marks gives each key the highest of the numbers with which spans around it were
// marked, or 0. It is immutable, and in order: each mark lasts until the next.
type Marks []spanMark

type spanMark struct {
	start  []byte
	number int64
}

func (m Marks) after(key []byte) int {
	return sort.Search(len(m), func(i int) bool { return bytes.Compare(m[i].start, key) > 0 })
}

// At returns a key's number.
func (m Marks) At(key []byte) int64 {
	if i := m.after(key); i > 0 {
		return m[i-1].number
	}
	return 0
}

// Until returns the next key with another number, after one whose span has an end.
func (m Marks) Until(key []byte) []byte { return m[m.after(key)].start }

// Spans yields those that have a number, if all have ends.
func (m Marks) Spans(yield func(keys.Span) bool) {
	for i, mark := range m {
		if mark.number != 0 && !yield(keys.Span{Start: mark.start, End: m[i+1].start}) {
			return
		}
	}
}

// Highest returns the highest number in a span.
func (m Marks) Highest(span keys.Span) int64 {
	number := m.At(span.Start)
	for i := m.after(span.Start); i < len(m) && keys.Before(m[i].start, span.End); i++ {
		number = max(number, m[i].number)
	}
	return number
}

// With returns a copy in which a span is marked.
func (m Marks) With(span keys.Span, number int64) Marks {
	if span.Empty() {
		return m
	}
	next := slices.Clone(m)
	cut := func(key []byte) int {
		i := next.after(key)
		if i > 0 && bytes.Equal(next[i-1].start, key) {
			return i - 1
		}
		next = slices.Insert(next, i, spanMark{bytes.Clone(key), next.At(key)})
		return i
	}
	from := cut(span.Start)
	to := len(next)
	if len(span.End) > 0 {
		to = cut(span.End)
	}
	for i := from; i < to; i++ {
		next[i].number = max(next[i].number, number)
	}
	return next.joined()
}

// above forgets the numbers up to a limit.
func (m Marks) above(limit int64) Marks {
	next := slices.Clone(m)
	for i := range next {
		if next[i].number <= limit {
			next[i].number = 0
		}
	}
	return next.joined()
}

func (m Marks) joined() Marks {
	m = slices.CompactFunc(m, func(a, b spanMark) bool { return a.number == b.number })
	if len(m) > 0 && m[0].number == 0 {
		return m[1:]
	}
	return m
}
