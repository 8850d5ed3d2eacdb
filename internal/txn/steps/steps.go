// Package steps packs the lists that a session's steps carry: locks, their grants, and the parts of a batch.
// A coordinator and the ranges both use it. What is unpacked shares the list's memory.
//
// Entries of the log have these lists, so their encodings are part of the store's format.
package steps

import (
	"bytes"
	"encoding/binary"
	"math"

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

// A reader takes items off a list. Once one is malformed, the rest are zero.
//
// Every replica goes through each list several times. So items are read in place, since copying them took most of that
// time, and the place of the next field is passed along in a register.
type reader struct {
	list []byte
	// at is malformed once an item has been.
	at int
}

// malformed is a place beyond any list. A field that is read there is zero, and the next is there too.
const malformed = math.MaxInt / 2

func (r *reader) more() bool { return r.at < len(r.list) }

func (r *reader) failed() bool { return r.at == malformed }

func (r *reader) rest() []byte { return r.list[min(r.at, len(r.list)):] }

func signed(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// These return the field at a place in a list, and the place of the next.

func numberAt(list []byte, at int) (n uint64, next int) {
	for shift := 0; at < len(list) && (shift < 63 || list[at] < 2); shift += 7 {
		b := list[at]
		if at, n = at+1, n|uint64(b&0x7f)<<shift; b < 0x80 {
			return n, at
		}
	}
	return 0, malformed
}

func timeAt(list []byte, at int) (_ int64, next int) {
	if at+8 > len(list) {
		return 0, malformed
	}
	return int64(binary.LittleEndian.Uint64(list[at:])), at + 8
}

func stringAt(list []byte, at int, size uint64) (_ []byte, next int) {
	if at > len(list) || size > uint64(len(list)-at) {
		return nil, malformed
	}
	next = at + int(size)
	return list[at:next:next], next
}

func bytesAt(list []byte, at int) (_ []byte, next int) {
	size, at := numberAt(list, at)
	return stringAt(list, at, size)
}

func optionalAt(list []byte, at int) (_ []byte, next int) {
	size, at := numberAt(list, at)
	if size == 0 {
		return nil, at
	}
	return stringAt(list, at, size-1)
}

func extentAt(list []byte, at int) (key, end []byte, next int) {
	if at < len(list) { // nearly all are of one short key
		if next = at + 1 + int(list[at]); list[at] < 0x80 && next < len(list) && list[next] == 0 {
			return list[at+1 : next : next], nil, next + 1
		}
	}
	key, at = bytesAt(list, at)
	end, at = optionalAt(list, at)
	return key, end, at
}
