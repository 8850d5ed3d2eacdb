// Package oracle judges the answers that a simulated cluster gave.
//
// Every answer carries a timestamp, so there is one order to try: a key's writes
// are replayed by timestamp on a model, and every answer must match the model at
// its own. Only the writes that nobody got an answer to need a search.
package oracle

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// History is what was asked and answered about a fixed set of keys. Values are
// decimal numbers, and conditions on timestamps test only for equality.
type History struct {
	keys   []string
	points [][]point // for each key
	writes [][]*Write
	// floors holds, for each key, the newest change that a caller has been shown.
	floors []int64
	// stored is floors without the changes that only a transaction's home has vouched for.
	stored []int64
	// txns have committed, and transacts is set once any has begun.
	txns      []*Txn
	transacts bool
	counts    []count
	// now counts calls and answers, and so puts them in the order of real time.
	now       int64
	sightings []sighting
}

// A point is what one answer says about one key.
type point struct {
	at    int64
	item  *seampb.Item // what the key held; before the write, if there is one
	bare  bool         // the item's value was not asked for
	write *Write
	reply *seampb.Response
	from  string
}

type count struct {
	first, limit int
	at           int64
	total        uint64
	from         string
}

// New returns an empty history of the given keys, which are sorted.
func New(keys []string) *History {
	n := len(keys)
	return &History{keys: keys, points: make([][]point, n), writes: make([][]*Write, n), floors: make([]int64, n), stored: make([]int64, n)}
}

// Fork returns a copy that can take more reads. Until it has been checked, the
// original must take nothing.
func (h *History) Fork() *History {
	f := &History{keys: h.keys, transacts: h.transacts, now: h.now}
	f.floors, f.stored = slices.Clone(h.floors), slices.Clone(h.stored)
	for k, p := range h.points {
		f.points, f.writes = append(f.points, slices.Clip(p)), append(f.writes, slices.Clip(h.writes[k]))
	}
	return f
}

// within returns the positions of the keys in a span.
func (h *History) within(span keys.Span) (first, limit int) {
	first, _ = slices.BinarySearch(h.keys, string(span.Start))
	limit = len(h.keys)
	if len(span.End) > 0 {
		limit, _ = slices.BinarySearch(h.keys, string(span.End))
	}
	return first, max(first, limit)
}

func single(key []byte) keys.Span { return keys.Span{Start: key, End: keys.Next(key)} }

// reached cuts a span short where its answer said to resume.
func reached(span keys.Span, reply *seampb.Response) (keys.Span, error) {
	if len(reply.Resume) == 0 {
		return span, nil
	}
	if string(reply.Resume) <= string(span.Start) || !span.Contains(reply.Resume) {
		return span, fmt.Errorf("told to resume %v at %q", span, reply.Resume)
	}
	return keys.Span{Start: span.Start, End: reply.Resume}, nil
}

// A call is the part of an operation that real time constrains.
type call struct {
	h      *History
	span   keys.Span
	first  int
	floors []int64 // of its keys, when it began
	began  int64
}

func (h *History) begin(span keys.Span) call {
	first, limit := h.within(span)
	return call{h, span, first, slices.Clone(h.floors[first:limit]), h.tick()}
}

func (h *History) tick() int64 {
	h.now++
	return h.now
}

// from leaves out the call's keys before one.
func (c call) from(first int) call {
	c.first, c.floors = first, c.floors[first-c.first:]
	return c
}

// follows checks that an answer at a timestamp reflects every change to its keys
// that was known before the call began.
func (c call) follows(at int64, limit int) error {
	for i, floor := range c.floors[:limit-c.first] {
		if at < floor {
			return fmt.Errorf("stale: answered as of %d, but a change to %q at %d was known before it was asked",
				at, c.h.keys[c.first+i], floor)
		}
	}
	return nil
}

// Read is a read that has been sent.
type Read struct {
	call
	read *seampb.Read
	// Snapshot marks a current scan that is not promised to be linearizable.
	Snapshot bool
}

// BeginRead is called before a read's first attempt.
func (h *History) BeginRead(read *seampb.Read) *Read {
	if read.Shape == seampb.Read_GET {
		return &Read{call: h.begin(single(read.Key)), read: read}
	}
	r := &Read{call: h.begin(keys.Span{Start: read.Key, End: read.End}), read: read}
	if read.Describe && h.transacts { // it does not wait for holds
		copy(r.floors, h.stored[r.first:])
	}
	return r
}

// Answered records a successful answer, and checks what can be checked at once.
func (r *Read) Answered(reply *seampb.Response, from string) error {
	h, at := r.h, reply.Timestamp
	span, err := reached(r.span, reply)
	if err != nil {
		return err
	}
	items := reply.Items
	if r.read.Reverse {
		if items = slices.Clone(items); !reply.Whole {
			span = keys.Span{Start: span.End, End: span.End} // it speaks for no key
		} else if len(reply.Resume) > 0 {
			span = keys.Span{Start: reply.Resume, End: r.span.End}
		}
		slices.Reverse(items)
	}
	first, limit := h.within(span)
	switch {
	case (r.read.Mode == seampb.Read_AT || r.read.IfUnchanged) && at != r.read.Timestamp:
		return fmt.Errorf("asked for timestamp %d, and answered at %d", r.read.Timestamp, at)
	case r.read.Mode == seampb.Read_CURRENT && r.read.Fix == nil && !r.read.IfUnchanged: // what that says is judged with its scan
		if err := r.from(first).follows(at, limit); err != nil {
			return err
		}
		if passesHolds := r.read.Shape == seampb.Read_BOUNDS && (r.read.Snapshot || r.read.Describe); !r.Snapshot && !(passesHolds && h.transacts) {
			h.sightings = append(h.sightings, sighting{first, limit, at, r.began, h.tick(), from})
		}
	}
	switch r.read.Shape {
	case seampb.Read_GET:
		h.saw(first, point{at: at, item: reply.Item, from: from})
	case seampb.Read_COUNT, seampb.Read_DIGEST:
		h.counts = append(h.counts, count{first, limit, at, reply.Count, from})
	case seampb.Read_SCAN, seampb.Read_KEYS:
		for k := first; k < limit; k++ {
			p := point{at: at, bare: r.read.Shape == seampb.Read_KEYS, from: from}
			if len(items) > 0 && string(items[0].Key) == h.keys[k] {
				p.item, items = items[0], items[1:]
			}
			h.saw(k, p)
		}
		if len(items) > 0 {
			return fmt.Errorf("a scan of %v returned %q, which is out of place", span, items[0].Key)
		}
	}
	return nil
}

func (h *History) saw(key int, p point) {
	h.points[key] = append(h.points[key], p)
	h.floors[key], h.stored[key] = max(h.floors[key], p.item.GetModified()), max(h.stored[key], p.item.GetModified())
}

// Write is a write that has been sent, with all its attempts. It is in doubt,
// and so may have applied at any time, until it is settled.
type Write struct {
	call
	write   *seampb.Write
	replies []*seampb.Response // one for each timestamp
	// settled is set once no attempt but the one at outcome, if any, may apply.
	settled bool
	outcome int64
	// answered is when a store first said that it had changed something.
	answered int64
	// txn is set if it is a transaction's. Its answer then says nothing of what the key held.
	txn *Txn
	// addsAt is the timestamp of a transaction's add, which other such adds may share.
	addsAt int64
}

// BeginWrite is called before a write's first attempt.
func (h *History) BeginWrite(write *seampb.Write) *Write {
	w := &Write{call: h.begin(single(write.Key)), write: write}
	if w.deletesSpan() {
		w.call = h.begin(keys.Span{Start: write.Key, End: write.Mutation.End})
	}
	for i := range w.floors {
		h.writes[w.first+i] = append(h.writes[w.first+i], w)
	}
	return w
}

func (w *Write) deletesSpan() bool { return w.write.Mutation.Kind == seampb.Mutation_DELETE_SPAN }

// Doubts returns how many of a key's writes are in doubt.
func (h *History) Doubts(key []byte) int {
	if k, _ := h.within(single(key)); k < len(h.keys) {
		return len(h.doubts(k))
	}
	return 0
}

func (h *History) doubts(key int) (doubts []*Write) {
	for _, w := range h.writes[key] {
		if !w.settled {
			doubts = append(doubts, w)
		}
	}
	return doubts
}

// Refused settles a write all of whose attempts were said to have changed nothing.
func (w *Write) Refused() { w.settled = true }

// Accepted settles a write with the answer that its caller took, which Answered
// has seen.
func (w *Write) Accepted(reply *seampb.Response) error { return w.settle(reply.Timestamp) }

func (w *Write) settle(at int64) error {
	if w.settled && w.outcome != at {
		return fmt.Errorf("a write has two outcomes: at %d (0 is refused) and at %d", w.outcome, at)
	}
	w.settled, w.outcome = true, at
	return nil
}

// Answered records a successful answer to any attempt, even an abandoned one.
func (w *Write) Answered(reply *seampb.Response, from string) error {
	h, at := w.h, reply.Timestamp
	reply = reply.CloneVT()
	reply.Tag = 0
	for _, earlier := range w.replies {
		if earlier.Timestamp == at {
			if !earlier.EqualVT(reply) {
				return fmt.Errorf("one outcome was reported as {%v} and as {%v}", earlier, reply)
			}
			return nil
		}
	}
	w.replies = append(w.replies, reply)
	span, err := reached(w.span, reply)
	if err != nil {
		return err
	}
	first, limit := h.within(span)
	if err := w.follows(at-1, limit); err != nil {
		return err
	}
	changed := changes(w.write.Mutation, reply)
	for k := first; k < limit; k++ {
		h.saw(k, point{at: at, item: reply.Item, bare: !w.write.WantPrevious, write: w, reply: reply, from: from})
		if changed {
			h.floors[k], h.stored[k] = max(h.floors[k], at), max(h.stored[k], at)
		}
	}
	if changed {
		w.answered = h.tick()
		return w.settle(at)
	}
	return nil
}
