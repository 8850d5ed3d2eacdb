// Package oracle judges a versioned store's answers as they arrive, in bounded
// memory, at the speed of a load generator.
//
// Every answer is a fact about one key: it took this value at this timestamp,
// and still had it at that one. The oracle keeps the facts about each recently
// written key in timestamp order, and an answer is wrong if it contradicts them.
// No search is needed, because the store's timestamps name the order. Once no
// request can refer to a stretch of history, it is audited and forgotten, and a
// key at rest costs four bytes.
//
// Values are numbers, and every key starts at 0. A key is either a register,
// each of whose writes stores a number never used before, or a counter that
// only grows. So a value identifies the version that holds it.
package oracle

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// Families is the number of families of keys.
const Families = 8

// Key names a key by its family and its index there. Indexes should be dense.
type Key uint64

// NewKey returns the key at an index of a family.
func NewKey(family int, index int64) Key { return Key(index*Families + int64(family)) }

// Family returns the key's family.
func (k Key) Family() int { return int(k % Families) }

// Index returns the key's place in its family.
func (k Key) Index() int64 { return int64(k / Families) }

// Seen is a version that the store showed. An absent key is the zero Seen.
type Seen struct {
	Value, Modified int64
}

// Read is a read in flight.
type Read struct {
	Key Key
	// The answer must hold every version up to here.
	asOf  int64
	exact bool
}

// Write is a write in flight. It must end in one call of Applied, Refused,
// Failed or Unknown.
type Write struct {
	Key Key
	// Known is the key's newest known value when the write began.
	Known int64
	// Value is what a put stores, and Delta what an add adds.
	Value, Delta int64
	// Expect is the value that a put requires the key to have, or Anything.
	// The caller may set it before sending the write.
	Expect int64

	history *history // stays the key's until the write ends
	newest  int64    // the newest version's timestamp when the write began
	after   int64    // the latest timestamp that any answer had covered by then
}

// Anything is the Expect of a write with no condition.
const Anything = -1

// Oracle is safe for concurrent use. The errors that its methods return are
// wrong answers.
type Oracle struct {
	now func() time.Duration
	tables
	_       prefetch.Gap
	stripes [stripeCount]stripe
}

// New returns an oracle that reads the time for Settle from now.
func New(now func() time.Duration) *Oracle {
	o := &Oracle{now: now}
	for i := range o.stripes {
		o.stripes[i].tables = &o.tables
	}
	return o
}

func (o *Oracle) lock(k Key) *stripe {
	s := &o.stripes[k.Index()%stripeCount]
	s.mu.Lock()
	return s
}

// Share declares that others add to a counter too, so that it may grow for no
// reason known here.
func (o *Oracle) Share(k Key) {
	s := o.lock(k)
	defer s.mu.Unlock()
	s.activate(k).slack = math.MaxInt64 / 2
}

// Adopt declares the value that a key has long held, before any request about it.
func (o *Oracle) Adopt(k Key, value int64) {
	s := o.lock(k)
	defer s.mu.Unlock()
	if 0 <= value && value < isSlot {
		s.set(k, uint32(value))
	} else {
		s.activate(k).versions[0].value = value
	}
}

// Issued declares that a put has stored a value in a key, which no later one may use again.
func (o *Oracle) Issued(k Key, value int64) {
	s := o.lock(k)
	defer s.mu.Unlock()
	s.issued = max(s.issued, value)
}

// BeginRead must be called before a current read is sent.
func (o *Oracle) BeginRead(k Key) Read {
	s := o.lock(k)
	defer s.mu.Unlock()
	if h, _ := s.find(k); h != nil {
		return Read{Key: k, asOf: h.newest().ts}
	}
	return Read{Key: k}
}

// ReadAt describes a read of the state at a timestamp.
func ReadAt(k Key, ts int64) Read { return Read{Key: k, asOf: ts, exact: true} }

// Saw judges the answer to a read.
func (o *Oracle) Saw(r Read, seen Seen) error {
	if r.exact && seen.Modified > r.asOf {
		return fmt.Errorf("a read at %d saw a version from %d", r.asOf, seen.Modified)
	}
	s := o.lock(r.Key)
	defer s.mu.Unlock()
	h, want := s.find(r.Key)
	if h != nil {
		return h.saw(r, seen, o.now)
	}
	if seen.Value != want {
		return fmt.Errorf("read value %d from %d, but the key has long held %d", seen.Value, seen.Modified, want)
	}
	return nil
}

// BeginPut must be called before a put is sent, and chooses its value.
func (o *Oracle) BeginPut(k Key) Write {
	s := o.lock(k)
	defer s.mu.Unlock()
	s.issued++
	w := s.begin(k)
	w.Value = s.issued
	return w
}

// BeginAdd must be called before an add is sent. The delta must be positive.
func (o *Oracle) BeginAdd(k Key, delta int64) Write {
	s := o.lock(k)
	defer s.mu.Unlock()
	w := s.begin(k)
	w.Delta = delta
	return w
}

func (s *stripe) begin(k Key) Write {
	h := s.activate(k)
	h.open++
	v := h.newest()
	return Write{Key: k, Known: v.value, Expect: Anything, history: h, newest: v.ts, after: v.through}
}

func (w Write) end() *history {
	w.history.open--
	return w.history
}

// Applied judges the acknowledgement of a write. Total is the counter after an
// add; adds that were applied as one all report the total after the last.
func (o *Oracle) Applied(w Write, ts, total int64) error {
	s := o.lock(w.Key)
	defer s.mu.Unlock()
	h := w.end()
	if w.Delta > 0 {
		w.Value = total
	}
	return h.applied(w, ts, o.now)
}

// Refused judges a put whose condition failed on the version seen.
func (o *Oracle) Refused(w Write, seen Seen) error {
	s := o.lock(w.Key)
	defer s.mu.Unlock()
	h := w.end()
	if w.Expect == Anything || seen.Value == w.Expect {
		return errors.New("a write was refused although its condition held")
	}
	return h.saw(Read{asOf: w.newest}, seen, o.now)
}

// Failed notes that a write was not applied, and never will be.
func (o *Oracle) Failed(w Write) {
	s := o.lock(w.Key)
	defer s.mu.Unlock()
	w.end()
}

// Unknown notes that a write may have been applied once, or may yet be.
func (o *Oracle) Unknown(w Write) {
	s := o.lock(w.Key)
	defer s.mu.Unlock()
	h := w.end()
	if w.Delta > 0 {
		h.slack += w.Delta
	} else {
		h.doubts = append(h.doubts, w)
	}
}

// Settle audits and forgets the history that no request can refer to any more,
// and reports what it finds wrong. The caller promises that every request begun
// up to the time ended has ended, and that no read in flight or to come is at a
// timestamp below oldest.
func (o *Oracle) Settle(ended time.Duration, oldest int64, wrong func(Key, error)) {
	for i := range o.stripes {
		s := &o.stripes[i]
		s.mu.Lock()
		for slot, h := range s.active {
			if err := h.settle(ended, oldest); err != nil {
				wrong(h.key, err)
			}
			if h.atRest(ended, oldest) {
				s.retire(slot)
			}
		}
		s.mu.Unlock()
	}
}
