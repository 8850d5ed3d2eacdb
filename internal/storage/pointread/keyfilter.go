package pointread

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A filter is rebuilt at this many keys for each word, where 4% of its answers are wrong.
const crowdedKeysPerWord = 8

// KeyFilter is a Bloom filter of every key and record in the engine. It spares an
// insert from searching each memtable and level for a key that is in none.
//
// It is not stored. It is built after a start, and again when deleted keys have
// crowded it; until it is first built, any key may exist. As with the cache,
// whoever commits tells it afterwards, before returning: so a key is either
// seen by the rebuilding or added to the new filter by the writer.
type KeyFilter struct {
	words   int
	filters atomic.Pointer[filters]
	count   atomic.Int64 // about how many keys are in the filter

	mu      sync.Mutex // held by a step of a rebuilding
	from    []byte     // where it goes on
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

// NewKeyFilter returns a filter of size bytes, which takes as many again while it is rebuilt.
func NewKeyFilter(size int64) *KeyFilter {
	c := &KeyFilter{words: int(max(size/8, 1))}
	c.filters.Store(new(filters))
	return c
}

// MayHave reports false only for a key that does not exist.
func (c *KeyFilter) MayHave(hash uint64) bool {
	f := c.filters.Load().current
	return f == nil || f.has(hash)
}

// Add tells of a key that was written.
func (c *KeyFilter) Add(hash uint64) {
	f := c.filters.Load()
	f.current.add(hash)
	f.next.add(hash)
}

// Grew tells how many of the keys that were added are new.
func (c *KeyFilter) Grew(keys int64) { c.count.Add(keys) }

// Rebuild takes one step of a rebuilding, if one is due or under way. The step adds some
// of the keys, and returns where to go on from, or nil at the end. The first is given nil.
// All that was committed before the first began must be added by one of them.
func (c *KeyFilter) Rebuild(step func(from []byte, add func(hash uint64)) (next []byte, err error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.filters.Load()
	if f.next == nil {
		if f.current != nil && c.count.Load() < max(crowdedKeysPerWord*int64(c.words), 2*c.counted) {
			return nil
		}
		f = &filters{current: f.current, next: newFilter(c.words)}
		c.filters.Store(f)
		c.counted = 0
	}
	next, err := step(c.from, func(hash uint64) {
		f.next.add(hash)
		c.counted++
	})
	if err != nil {
		return err
	}
	if c.from = next; next == nil {
		c.filters.Store(&filters{current: f.next})
		c.count.Store(c.counted)
	}
	return nil
}
