// Package steps packs the lists that a session's steps carry: locks, their grants, and the parts of a batch.
// A coordinator and the ranges both use it. What is unpacked shares the list's memory.
//
// Entries of the log have these lists, so their encodings are part of the store's format.
package steps

import (
	"bytes"
	"encoding/binary"

	"github.com/seamkv/seam/internal/base/keys"
)

// Extent is one key, or a span.
type Extent struct {
	Key []byte
	// End is nil for one key. An empty one is the end of the keyspace.
	End []byte
}

// Everything has every key.
var Everything = Extent{End: []byte{}}

// Over returns the extent of a span.
func Over(s keys.Span) Extent {
	if s.End == nil {
		s.End = Everything.End
	}
	return Extent{s.Start, s.End}
}

// IsSpan reports whether the extent is not that of one key.
func (e Extent) IsSpan() bool { return e.End != nil }

// Span returns the extent's keys. For one key it allocates.
func (e Extent) Span() keys.Span {
	if e.IsSpan() {
		return keys.Span{Start: e.Key, End: e.End}
	}
	return keys.Only(e.Key)
}

// Before reports whether all the extent's keys come before a key.
func (e Extent) Before(key []byte) bool {
	if e.IsSpan() {
		return !keys.Before(key, e.End)
	}
	return bytes.Compare(e.Key, key) < 0
}

// Meets reports whether two extents have a key in common.
func (e Extent) Meets(o Extent) bool { return !e.Before(o.Key) && !o.Before(e.Key) }

// Covers reports whether the extent has all of another's keys. One key covers no span.
func (e Extent) Covers(o Extent) bool {
	if !o.IsSpan() {
		return e.Meets(o)
	}
	return e.IsSpan() && bytes.Compare(e.Key, o.Key) <= 0 && keys.CompareEnds(o.End, e.End) <= 0
}

// Clip returns what a span has of the extent, if anything.
func (e Extent) Clip(s keys.Span) (_ Extent, ok bool) {
	if !e.IsSpan() {
		return e, s.Contains(e.Key)
	}
	return Over(s.Intersect(e.Span())), s.Overlaps(e.Span())
}

func appendBytes(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// appendOptional tells nil from empty.
func appendOptional(b, field []byte) []byte {
	if field == nil {
		return append(b, 0)
	}
	return append(binary.AppendUvarint(b, uint64(len(field))+1), field...)
}

func appendExtent(b []byte, e Extent) []byte { return appendOptional(appendBytes(b, e.Key), e.End) }

func appendTime(b []byte, ts int64) []byte { return binary.LittleEndian.AppendUint64(b, uint64(ts)) }

// A reader takes fields off a list. Once one is malformed, the rest are zero.
//
// Every replica goes through each list several times. So items are read in place: copying them took most of that time.
type reader struct {
	list   []byte
	at     int
	failed bool
}

func (r *reader) more() bool { return r.at < len(r.list) }

func (r *reader) fail() { r.at, r.failed = len(r.list), true }

func (r *reader) number() uint64 {
	if at := r.at; at < len(r.list) && r.list[at] < 0x80 {
		r.at++
		return uint64(r.list[at])
	}
	n, size := binary.Uvarint(r.list[r.at:])
	if r.at += size; size <= 0 {
		r.fail()
	}
	return n
}

func (r *reader) take(n uint64) []byte {
	rest := r.list[r.at:]
	if n > uint64(len(rest)) {
		r.fail()
		return nil
	}
	r.at += int(n)
	return rest[:n:n]
}

func (r *reader) bytes() []byte { return r.take(r.number()) }

func (r *reader) optional() []byte {
	if n := r.number(); n > 0 {
		return r.take(n - 1)
	}
	return nil
}

func (r *reader) extent(e *Extent) {
	e.Key = r.bytes()
	e.End = r.optional()
}

func (r *reader) time() int64 {
	if b := r.take(8); b != nil {
		return int64(binary.LittleEndian.Uint64(b))
	}
	return 0
}
