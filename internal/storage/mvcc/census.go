package mvcc

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A recount is due at this many keys for each word, where 4% of answers are wrong.
	crowdedKeysPerWord = 8
	// How many keys and records a recount reads in Open, and in each later step.
	recountAtOpen = 1 << 14
	recountStep   = 1 << 19
)

// census is a Bloom filter of every key and record in the engine. It spares an
// insert from searching each memtable and level for a key that is in none.
//
// It is not stored. A recount builds it after Open, and again when deleted keys
// have crowded it; until the first is over, any key may exist. As with the
// cache, whoever commits tells it afterwards, before returning: so a
// key is either seen by the recount or added to its filter by the writer.
type census struct {
	words   int
	filters atomic.Pointer[filters]
	count   atomic.Int64 // about how many keys are in the filter

	mu      sync.Mutex // held by a step of a recount
	from    []byte     // the stored key at which it goes on
	counted int64      // the keys that it, or the last one, has found
}

// filters are the one in use and the one being built. Either may be nil.
type filters struct{ current, next *filter }

// filter keeps all of a key's bits in one word, so a query is one cache miss.
type filter struct {
	words      []atomic.Uint64
	prefaulted sync.Once
}

func newFilter(words int) *filter {
	f := new(filter)
	f.words = makeTable[atomic.Uint64](f, words)
	return f
}

func (f *filter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], mask
}

func (f *filter) has(hash uint64) bool {
	defer runtime.KeepAlive(f)
	word, mask := f.locate(hash)
	return word.Load()&mask == mask
}

func (f *filter) add(hash uint64) {
	if f != nil && !f.has(hash) {
		word, mask := f.locate(hash)
		word.Or(mask)
		runtime.KeepAlive(f)
	}
}

func newCensus(size int64) *census {
	c := &census{words: int(max(size/8, 1))}
	c.filters.Store(new(filters))
	return c
}

func (c *census) mayHave(hash uint64) bool {
	f := c.filters.Load().current
	return f == nil || f.has(hash)
}

func (c *census) add(hash uint64) {
	f := c.filters.Load()
	f.current.add(hash)
	f.next.add(hash)
}

// censusHash returns the hash by which the census knows a stored entry.
func (e *Engine) censusHash(stored []byte) uint64 {
	at := kindOffset(stored)
	if stored[at] != kindVersion {
		return e.cache.hash(stored[:len(stored)-timestampSize])
	}
	var key [128]byte
	return e.cache.hash(appendUserKey(key[:0], stored[:at]))
}

// recount takes one step of a recount, if one is due or under way.
func (e *Engine) recount(entries int) error {
	c := e.census
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.filters.Load()
	if f.next == nil {
		if f.current != nil && c.count.Load() < max(crowdedKeysPerWord*int64(c.words), 2*c.counted) {
			return nil
		}
		f = &filters{current: f.current, next: newFilter(c.words)}
		c.filters.Store(f)
		c.from, c.counted = []byte{dataPrefix}, 0
		if err := e.drain(); err != nil {
			return err
		}
	}

	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: c.from, UpperBound: []byte{dataPrefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && entries > 0; it.NextPrefix() {
		if _, err := parseEntry(it.Key()); err != nil {
			return errors.Join(err, it.Close())
		}
		f.next.add(e.censusHash(it.Key()))
		c.counted++
		entries--
	}
	if it.Valid() {
		c.from = bytes.Clone(it.Key())
	} else if it.Error() == nil {
		c.filters.Store(&filters{current: f.next})
		c.count.Store(c.counted)
	}
	return it.Close()
}
