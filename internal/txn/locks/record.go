package locks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Session is the encoding of one. Two are the same session if their bytes are equal.
type Session []byte

const sessionHeader = 3*8 + 1

// AppendSession encodes one.
func AppendSession(b []byte, s *seampb.Session) Session {
	for _, n := range [...]uint64{s.Nonce, uint64(s.Opened), s.Coordinator} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return append(append(b, byte(protowire.EncodeBool(s.Legacy))), s.Home...)
}

// Home returns the key whose range keeps the session.
func (s Session) Home() []byte { return s[sessionHeader:] }

// Legacy reports whether it stands for an attempt in store format 13.
func (s Session) Legacy() bool { return s[sessionHeader-1] != 0 }

// Message reverses AppendSession, and shares its memory.
func (s Session) Message() *seampb.Session {
	number := func(i int) uint64 { return binary.LittleEndian.Uint64(s[8*i:]) }
	return &seampb.Session{Nonce: number(0), Opened: int64(number(1)), Coordinator: number(2), Legacy: s.Legacy(), Home: s.Home()}
}

// Kind is the first byte of a record.
type Kind byte

const (
	// Held records have the locks that one step was granted, as far as they are left. The number is their grant.
	Held Kind = 'L'
	// Open records say that a session is, and lie at its home. One that has ended has none.
	Open Kind = 'O'
	// Batch records have the parts of a batch that has committed, and lie at the home too.
	Batch Kind = 'B'
	// Deferred records have adds that have applied and are no versions yet. The number counts them.
	Deferred Kind = 'D'
	// Store format 13 had these two kinds, which only package legacy can read.
	oldHold, oldDecision Kind = 'h', 'd'
)

// A Record is the unit in which a table changes and is saved. It is immutable, and is its own encoding.
type Record struct {
	Session Session
	Number  int64
	// List has locks, which are in order and do not overlap, or else parts or deferred adds.
	List []byte
	// Legacy is the hold or the decision of a legacy session.
	Legacy []byte
	// At is when it came to this replica, on the store's monotonic clock.
	At time.Duration

	encoded []byte
	// starts has four bytes for each lock: its place in List.
	starts []byte
	// since is as Table.Since, when the record was made.
	since int64
	// filter is nil if it has the lock of a span.
	filter      filter
	smallFilter [2]uint64
	adds        []steps.DeferredAdd
}

// New returns a record that has its own copy of all that it is given.
func New(kind Kind, s Session, number int64, list, legacy []byte, at time.Duration) *Record {
	size, index := 1+8+2*binary.MaxVarintLen32+len(s)+len(legacy)+len(list), 0
	if kind == Held {
		for range steps.Locks(list) {
			index += 4
		}
	}
	b := protowire.AppendFixed64(append(make([]byte, 0, size+index), byte(kind)), uint64(number))
	r := &Record{At: at}
	r.take(append(protowire.AppendBytes(protowire.AppendBytes(b, s), legacy), list...))
	return r
}

// ErrMalformed refuses what is not the encoding of a record.
var ErrMalformed = errors.New("a malformed record of a session")

// DecodeRecord reverses Encoded, and does not keep data.
func DecodeRecord(data []byte, at time.Duration) (*Record, error) {
	r := &Record{At: at, encoded: bytes.Clone(data)}
	switch {
	case len(data) > 0 && r.Opaque():
	case !r.take(r.encoded), r.Kind() == Held && (len(r.List) == 0 || r.Number <= 0 || steps.CheckLocks(r.List) != nil),
		r.Kind() != Held && r.Kind() != Open && r.Kind() != Batch && r.Kind() != Deferred:
		return nil, ErrMalformed
	}
	return r, nil
}

// take points the record's fields into an encoding. It uses that one's spare room.
func (r *Record) take(encoded []byte) bool {
	if len(encoded) < 1+8 {
		return false
	}
	session, n := protowire.ConsumeBytes(encoded[1+8:])
	if len(session) < sessionHeader {
		return false
	}
	legacy, m := protowire.ConsumeBytes(encoded[1+8+n:])
	if m < 0 {
		return false
	}
	r.encoded, r.starts = encoded[:len(encoded):len(encoded)], encoded[len(encoded):]
	r.Number, r.Session, r.Legacy, r.List = int64(binary.LittleEndian.Uint64(encoded[1:])), session, legacy, r.encoded[1+8+n+m:]
	switch r.Kind() {
	case Held:
		r.indexLocks()
	case Deferred:
		return r.readAdds()
	}
	return true
}

func (r *Record) indexLocks() {
	r.filter = newFilter(r.smallFilter[:], cap(r.starts)/4) // New has left room for them. A record that was decoded soon goes.
	for rest := r.List; len(rest) > 0; {
		r.starts = binary.LittleEndian.AppendUint32(r.starts, uint32(len(r.List)-len(rest)))
		var l steps.Lock
		if l, rest = steps.FirstLock(rest); l.IsSpan() {
			r.filter = nil
		} else if r.filter != nil {
			r.filter.add(l.Key)
		}
	}
}

// Encoded must not be changed.
func (r *Record) Encoded() []byte { return r.encoded }

// Kind says what the record is.
func (r *Record) Kind() Kind { return Kind(r.encoded[0]) }

// Opaque reports whether the record is of store format 13. It then has only its encoding.
func (r *Record) Opaque() bool { return r.Kind() == oldHold || r.Kind() == oldDecision }

// Of reports whether the record is a session's.
func (r *Record) Of(s Session) bool { return bytes.Equal(r.Session, s) }

// Len returns how many locks it has.
func (r *Record) Len() int { return len(r.starts) / 4 }

func (r *Record) lock(i int) steps.Lock {
	l, _ := steps.FirstLock(r.List[r.start(i):])
	return l
}

func (r *Record) extent(i int) steps.Extent { return steps.FirstExtent(r.List[r.start(i):]) }

func (r *Record) start(i int) int {
	if i == r.Len() {
		return len(r.List)
	}
	return int(binary.LittleEndian.Uint32(r.starts[4*i:]))
}

// from returns the place of the first lock that does not lie before a key.
func (r *Record) from(key []byte) int {
	return sort.Search(r.Len(), func(i int) bool { return !r.extent(i).Before(key) })
}

// On yields the record's locks that meet an extent, in order.
func (r *Record) On(e steps.Extent) iter.Seq[steps.Lock] {
	return func(yield func(steps.Lock) bool) {
		for i := r.from(e.Key); i < r.Len(); i++ {
			if l := r.lock(i); e.Before(l.Key) || !yield(l) {
				return
			}
		}
	}
}

// First returns the first lock that On would yield.
func (r *Record) First(e steps.Extent) (l steps.Lock, ok bool) {
	if i := r.from(e.Key); i < r.Len() {
		l = r.lock(i)
		return l, !e.Before(l.Key)
	}
	return l, false
}

// FlagsOf returns those of the record's lock on a key, if it has one.
func (r *Record) FlagsOf(key []byte) steps.Flags {
	if l, ok := r.First(steps.Extent{Key: key}); ok {
		return l.Flags
	}
	return 0
}

// Bare returns a bare part for each of the record's locks.
func (r *Record) Bare() (parts []byte) {
	const added = 12 // the most by which a bare part is longer than its lock
	parts = slices.Grow(parts, len(r.List)+added*r.Len())
	for l := range steps.Locks(r.List) {
		parts = steps.AppendPart(parts, steps.Part{Extent: l.Extent, Grant: r.Number})
	}
	return parts
}

// with returns the record with other locks, or nil if there are none.
func (r *Record) with(list []byte) *Record {
	if len(list) == 0 {
		return nil
	}
	next := New(Held, r.Session, r.Number, list, r.Legacy, r.At)
	next.since = r.since
	return next
}
