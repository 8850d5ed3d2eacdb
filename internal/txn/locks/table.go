// Package locks is what one range remembers of the sessions that are under way: the locks on its
// keys, and for those whose home it has, whether they are open and which batches they have committed.
//
// It is replicated state, kept in memory. A coordinator's step costs one record, however many keys it locks. Package
// eval says what each step does to it.
package locks

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Table is a range's records. It is immutable, so any goroutine may keep one. The empty table is nil.
// No replicated result may depend on the order of its records.
type Table struct {
	records []*Record
	few     [3]*Record
}

// NewTable returns one that has some records.
func NewTable(records ...*Record) *Table { return (*Table)(nil).With(records...) }

// Records must not be changed.
func (t *Table) Records() []*Record {
	if t == nil {
		return nil
	}
	return t.records
}

// Each yields the records of a kind.
func (t *Table) Each(kind Kind) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, r := range t.Records() {
			if r.Kind() == kind && !yield(r) {
				return
			}
		}
	}
}

// With returns the table with more records.
func (t *Table) With(more ...*Record) *Table {
	if len(more) == 0 {
		return t
	}
	next := new(Table)
	next.records = append(append(slices.Grow(next.few[:0], len(t.Records())+len(more)), t.Records()...), more...)
	return next
}

// Without returns the table less the records that match.
func (t *Table) Without(match func(*Record) bool) *Table {
	var few [8]*Record
	kept := few[:0]
	for _, r := range t.Records() {
		if !match(r) {
			kept = append(kept, r)
		}
	}
	if len(kept) == len(t.Records()) {
		return t
	}
	return NewTable(kept...)
}

// recordBytes is the size at which a record takes no more locks. It is saved whole
// each time that it loses some, and is recovered in one piece.
const recordBytes = 256 << 10

// Grant returns the table with a list of locks, which must meet none that it has, unless both are add locks.
func (t *Table) Grant(s Session, grant int64, list []byte, at time.Duration) *Table {
	since := grant
	if t.Locked() {
		since = t.Since()
	}
	for len(list) > 0 {
		var rest []byte
		if len(list) > recordBytes {
			for rest = list; len(list)-len(rest) < recordBytes; {
				_, rest = steps.FirstLock(rest)
			}
		}
		r := New(Held, s, grant, list[:len(list)-len(rest)], nil, at)
		r.since = since
		t, list = t.With(r), rest
	}
	return t
}

// Near returns a table that has all the locks which a list's may meet, less the records that lie to one side. The list must be in order.
func (t *Table) Near(list []byte) *Table {
	const worthSifting, longList = 8, 4 << 10
	if len(t.Records()) < worthSifting || len(list) < longList { // the filters are quicker
		return t
	}
	first, _ := steps.FirstLock(list)
	last := first
	for last = range steps.Locks(list) {
	}
	return t.Without(func(r *Record) bool {
		return r.Len() == 0 || last.Before(r.extent(0).Key) || r.extent(r.Len()-1).Before(first.Key)
	})
}

// Locked reports whether the table may have any lock.
func (t *Table) Locked() bool {
	return slices.ContainsFunc(t.Records(), func(r *Record) bool { return r.Kind() == Held || r.Kind() == oldHold })
}

// Since returns the grant before which the range last had no lock, or 0 if this replica does not know. It is not replicated.
func (t *Table) Since() int64 {
	for r := range t.Each(Held) {
		return r.since
	}
	return 0
}

// Earliest returns the record that has the earliest of the locks on an extent, or nil. Its Number is the time up to
// which the extent's history is complete (R28). An opaque record counts as a lock on every key since before all time.
func (t *Table) Earliest(e steps.Extent) (earliest *Record) {
	if t == nil {
		return nil
	}
	hash := Hash(e.Key)
	for _, r := range t.records {
		if r.Kind() == oldHold {
			return r
		}
		if r.Kind() == Held && (earliest == nil || r.Number < earliest.Number) && (e.IsSpan() || r.MayHave(hash)) {
			if _, meets := r.First(e); meets {
				earliest = r
			}
		}
	}
	return earliest
}

// Resolved returns a range's resolved timestamp, given its closed one. Nothing more is written at or below it.
func (t *Table) Resolved(closed int64) int64 {
	if r := t.Earliest(steps.Everything); r != nil {
		return min(closed, r.Number)
	}
	return closed
}

// Release returns the table without the locks that some parts name. It calls apply, unless that is nil, for each of
// those: a part's lock, or a piece that a split has made of it. Only the session's locks of the part's grant count.
func (t *Table) Release(s Session, parts []byte, apply func(steps.Part, steps.Lock) error) (*Table, error) {
	var few [4]release
	var marks [4 * 8]uint64
	own, room := few[:0], marks[:]
	for r := range t.Each(Held) {
		if words := (r.Len() + 63) / 64; r.Of(s) {
			if words > len(room) {
				room = make([]uint64, words)
			}
			own, room = append(own, release{Record: r, gone: room[:words], first: r.lock(0).Key, last: r.lock(r.Len() - 1).Extent}), room[words:]
		}
	}
	for p := range steps.Parts(parts) {
		for i := range own {
			if r := &own[i]; r.Number == p.Grant {
				if err := r.take(p, apply); err != nil {
					return t, err
				}
			}
		}
	}
	for _, r := range own {
		if r.count > 0 {
			t = t.Without(func(o *Record) bool { return o == r.Record })
		}
		if r.count > 0 && r.count < r.Len() {
			t = t.With(r.with(r.rest()))
		}
	}
	return t, nil
}

// A release marks the locks of a record that are gone.
type release struct {
	*Record
	gone  []uint64
	count int
	// next is the lock after the last that was taken. Parts mostly come in order.
	next int
	// first and last spare most parts a search, if their grant has several records.
	first []byte
	last  steps.Extent
}

func (r *release) has(i int) bool { return r.gone[i/64]>>(i%64)&1 == 0 }

func (r *release) take(p steps.Part, apply func(steps.Part, steps.Lock) error) error {
	if r.next < r.Len() && !p.IsSpan() {
		if l := r.lock(r.next); !l.IsSpan() && string(l.Key) == string(p.Key) {
			return r.takeLock(r.next, &p, l, apply)
		}
	}
	if p.Before(r.first) || r.last.Before(p.Key) {
		return nil
	}
	for i := r.from(p.Key); i < r.Len(); i++ {
		if l := r.lock(i); p.Before(l.Key) {
			break
		} else if !p.Covers(l.Extent) {
			continue
		} else if err := r.takeLock(i, &p, l, apply); err != nil {
			return err
		}
	}
	return nil
}

func (r *release) takeLock(i int, p *steps.Part, held steps.Lock, apply func(steps.Part, steps.Lock) error) error {
	if !r.has(i) {
		return nil
	}
	r.gone[i/64] |= 1 << (i % 64)
	if r.count, r.next = r.count+1, i+1; apply == nil {
		return nil
	}
	return apply(*p, held)
}

func (r *release) rest() []byte {
	list := make([]byte, 0, len(r.List)/r.Len()*(r.Len()-r.count+1))
	for i := range r.Len() {
		if r.has(i) {
			list = append(list, r.List[r.start(i):r.start(i+1)]...)
		}
	}
	return list
}

// Clip returns what a span has of the table. A span's lock is cut, and a session goes with its home (R31).
// Opaque records are all kept, for package legacy to divide.
func (t *Table) Clip(span keys.Span) *Table {
	var kept []*Record
	for _, r := range t.Records() {
		if r.Kind() == Held {
			var list []byte
			for l := range r.On(steps.Over(span)) {
				l.Extent, _ = l.Clip(span)
				list = steps.AppendLock(list, l)
			}
			r = r.with(list)
		} else if r.Kind() == Deferred {
			r = r.clipAdds(span)
		} else if !r.Opaque() && !span.Contains(r.Session.Home()) {
			r = nil
		}
		if r != nil {
			kept = append(kept, r)
		}
	}
	return NewTable(kept...)
}

// Join returns what two neighbors have.
func (t *Table) Join(o *Table) *Table { return t.With(o.Records()...) }

// Bytes is about the memory that the table takes, and no less than Encode adds.
func (t *Table) Bytes() (size int64) {
	const each, eachAdd = 256, 56
	for _, r := range t.Records() {
		size += int64(each + len(r.encoded) + len(r.starts) + 8*len(r.filter) + eachAdd*len(r.adds))
	}
	return size
}

// Digest hashes every record, in no order.
func (t *Table) Digest() (sum uint64) {
	for _, r := range t.Records() {
		sum += xxhash.Sum64(r.encoded)
	}
	return sum
}

// Encode appends each record after its length.
func (t *Table) Encode(b []byte) []byte {
	for _, r := range t.Records() {
		b = append(binary.AppendUvarint(b, uint64(len(r.encoded))), r.encoded...)
	}
	return b
}

// Decode reverses Encode, up to a zero byte or the end, and returns the rest. It does not keep data.
func Decode(data []byte, at time.Duration) (t *Table, rest []byte, err error) {
	var records []*Record
	for len(data) > 0 && data[0] != 0 {
		encoded, n := protowire.ConsumeBytes(data)
		r, err := DecodeRecord(encoded, at)
		if err != nil {
			return nil, nil, err
		}
		records, data = append(records, r), data[n:]
	}
	return NewTable(records...), data, nil
}

// Arrived returns the table with another At for all its records.
func (t *Table) Arrived(at time.Duration) *Table {
	var records []*Record
	for _, r := range t.Records() {
		again := *r
		again.At, records = at, append(records, &again)
	}
	return NewTable(records...)
}
