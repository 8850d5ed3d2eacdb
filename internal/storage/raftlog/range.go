package raftlog

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// Meta is what a replica keeps beside its entries. The log does not interpret it.
type Meta struct {
	Replica, Term, Vote, Commit, Generation uint64
	Start                                   []byte
}

// slot locates an encoded entry. The checksum guards reads made long after the
// frame's own was verified.
type slot struct {
	position       uint64
	size, checksum uint32
}

// What a range and an entry cost beyond their variable parts, generously.
const (
	rangeOverhead = 96
	entryOverhead = 16
)

func (s slot) cost() int64 { return int64(s.size) + entryOverhead }

type phase uint8

const (
	fresh phase = iota // no Batch has changed it
	stored
	dropped
)

// Range is one Raft log. One goroutine at a time, its owner, may use it and
// the Batch that holds its changes.
type Range struct {
	log *Log
	id  uint64

	// mu is shared with Maintain, which changes only the positions in slots and
	// the floors. The owner reads everything else without it.
	mu    sync.Mutex
	phase phase
	state
	slots deque[slot]
	// terms has the first entry of each run of one term, starting with the run
	// that holds the base.
	terms []entryID

	// cache is the last entries, until they are released.
	cache    deque[[]byte]
	released uint64

	// batch holds changes that are not yet queued, and will land at or after
	// batchFloor. The last unplaced slots have positions within it.
	batch      *Batch
	batchFloor uint64
	unplaced   int

	// floor is a position from which the queued stream is enough to recover
	// this range. It may rise to nextFloor once a new state record is queued.
	floor, nextFloor uint64

	// terms and cache lie here for as long as they are short, which spares a cache miss for each.
	termsRoom [2]entryID
	cacheRoom [2][]byte
}

func newRange(l *Log, id uint64) *Range {
	r := &Range{log: l, id: id}
	r.terms = r.termsRoom[:1]
	return r
}

// ID returns the range's ID.
func (r *Range) ID() uint64 { return r.id }

// Meta returns what was last set. The caller must not change its Start.
func (r *Range) Meta() Meta { return r.meta }

// FirstIndex is the first entry's index, or LastIndex+1 if there is none.
func (r *Range) FirstIndex() uint64 { return r.base.index + 1 }

// LastIndex is the last entry's index.
func (r *Range) LastIndex() uint64 { return r.base.index + uint64(r.slots.len()) }

// Term returns the term of an entry from FirstIndex-1 to LastIndex, and false for any other.
func (r *Range) Term(index uint64) (term uint64, ok bool) {
	if index < r.base.index || index > r.LastIndex() {
		return 0, false
	}
	return r.term(index), true
}

// TermEnd returns the index after the last entry that has the same term as the given one.
func (r *Range) TermEnd(index uint64) uint64 {
	if next := r.run(index) + 1; next < len(r.terms) {
		return r.terms[next].index
	}
	return r.LastIndex() + 1
}

func (r *Range) term(index uint64) uint64 { return r.terms[r.run(index)].term }

// run returns the place in terms of the run that holds index.
func (r *Range) run(index uint64) int {
	last := len(r.terms) - 1
	if r.terms[last].index <= index {
		return last
	}
	return sort.Search(last, func(i int) bool { return r.terms[i+1].index > index })
}

// Entries appends to dst the entries in [lo, hi), which the log must hold: at least one, and
// no more than fit in about maxSize bytes. The caller must not change their bytes.
func (r *Range) Entries(dst [][]byte, lo, hi, maxSize uint64) ([][]byte, error) {
	return r.entries(dst, lo, hi, maxSize, true)
}

func (r *Range) entries(dst [][]byte, lo, hi, maxSize uint64, wait bool) ([][]byte, error) {
	if cached := r.firstCached(); lo >= cached {
		return append(dst, limit(r.cache.all()[lo-cached:hi-cached], maxSize, func(e []byte) int { return len(e) })...), nil
	}
	// Holding the lock keeps Maintain from freeing a segment under the read.
	r.mu.Lock()
	defer r.mu.Unlock()
	slots := limit(r.slots.all()[lo-r.FirstIndex():hi-r.FirstIndex()], maxSize, func(s slot) int { return int(s.size) })
	stored := min(len(slots), int(r.firstCached()-lo))
	encoded, err := r.log.readSlots(nil, slots[:stored], wait)
	if errors.Is(err, errWouldWait) && len(encoded) > 0 {
		slots = slots[:stored] // the ones in memory would not follow on
	} else if err != nil {
		return nil, err
	}
	for d := (decoder{rest: encoded}); len(d.rest) > 0; {
		dst = append(dst, d.bytes())
	}
	return append(dst, r.cache.all()[:len(slots)-stored]...), nil
}

func limit[T any](entries []T, maxSize uint64, size func(T) int) []T {
	var total uint64
	for i, e := range entries {
		if total += uint64(size(e)) + entryOverhead; total > maxSize && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// PrefetchEnds fetches into the processor's cache the memory that appending and applying use.
func (r *Range) PrefetchEnds() {
	if prefetch.Next(r.slots.buf); r.cache.len() > 0 {
		prefetch.Slice(r.cache.all()[0])
	}
}

// InMemory returns the entries in [lo, hi), which the log must hold, or none if some are released. The slice lasts until the log next changes.
func (r *Range) InMemory(lo, hi uint64) [][]byte {
	if first := r.firstCached(); lo >= first {
		return r.cache.all()[lo-first : hi-first]
	}
	return nil
}

// Cached reports whether the entries from index on are in memory.
func (r *Range) Cached(index uint64) bool { return index >= r.firstCached() }

func (r *Range) firstCached() uint64 { return r.LastIndex() + 1 - uint64(r.cache.len()) }

// Release lets go of the entries up to index in memory. Later reads of them
// go to the files.
func (r *Range) Release(index uint64) {
	r.released = min(max(r.released, index), r.LastIndex())
	r.evict(min(r.released, r.LastIndex()-uint64(r.unplaced)))
}

func (r *Range) evict(through uint64) {
	if first := r.firstCached(); through >= first {
		n := int(through - first + 1)
		r.uncache(r.cache.all()[:n])
		r.cache.dropFront(n)
	}
}

// Truncate drops the entries up to index, or all if there are fewer. It writes
// nothing, so some of them may be back after a restart.
func (r *Range) Truncate(index uint64) {
	index = min(index, r.LastIndex())
	if index <= r.base.index {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.evict(index)
	n := int(index - r.base.index)
	r.discount(r.slots.all()[:n])
	r.slots.dropFront(n)
	r.unplaced = min(r.unplaced, r.slots.len())
	r.terms = slices.Delete(r.terms, 0, r.run(index))
	r.base = entryID{index: index, term: r.terms[0].term}
}

// cutAfter drops the entries after index, which is at least the base's.
func (r *Range) cutAfter(index uint64) {
	n := int(r.LastIndex() - index)
	if n == 0 {
		return
	}
	r.discount(r.slots.all()[r.slots.len()-n:])
	r.slots.dropBack(n)
	cached := min(n, r.cache.len())
	r.uncache(r.cache.all()[r.cache.len()-cached:])
	r.cache.dropBack(cached)
	r.unplaced = max(0, r.unplaced-n)
	r.released = min(r.released, index)
	r.terms = r.terms[:r.run(index)+1]
}

// restart empties the log, so that it continues after base.
func (r *Range) restart(base entryID) {
	r.discount(r.slots.all())
	r.uncache(r.cache.all())
	clear(r.cacheRoom[:])
	r.slots, r.cache = deque[slot]{}, deque[[]byte]{}
	r.unplaced, r.released = 0, 0
	r.base = base
	r.terms = append(r.terms[:0], base)
}

// push adds the next entry to the index.
func (r *Range) push(term uint64, s slot) {
	r.slots.push(s)
	if r.terms[len(r.terms)-1].term != term {
		r.terms = append(r.terms, entryID{index: r.LastIndex(), term: term})
	}
}

func (r *Range) discount(slots []slot) {
	var cost int64
	for _, s := range slots {
		cost += s.cost()
	}
	r.log.live.Add(-cost)
}

// keep adds the last entry to the cache.
func (r *Range) keep(entry []byte) {
	if r.cache.len() == 0 {
		r.cache = deque[[]byte]{buf: r.cacheRoom[:0]}
	}
	if r.cache.push(entry); len(r.cache.buf) == len(r.cacheRoom)+1 { // it has moved out
		clear(r.cacheRoom[:])
	}
}

func (r *Range) uncache(entries [][]byte) {
	var size int
	for _, e := range entries {
		size += len(e)
	}
	r.log.unreleased.Add(-int64(size))
}

// stateCost is what the range costs without its entries.
func (r *Range) stateCost() int64 { return rangeOverhead + int64(len(r.meta.Start)) }
