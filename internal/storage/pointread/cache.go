package pointread

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/offheap"
)

const (
	// A shard is large enough for some seconds of the hottest key's history.
	shardBytes = 8 << 20
	maxShards  = 64
	// Absent is the timestamp of a key that is known to have had no version.
	Absent = -1
)

// Cache holds the newest version of the keys in use, and the versions that it
// lately replaced, which follower reads ask for.
//
// If it holds a key, it holds the newest committed version, and any older ones
// without a gap. Three rules keep that true:
//
//   - Whoever commits a change tells the cache afterwards, before returning.
//   - A key enters with a version that was just committed, or by a fill with the
//     newest that a reader found beneath.
//   - A fill has no effect if the cache was told of the key since the miss.
//
// It knows nothing of span deletes, which the caller applies to what it returns.
type Cache struct {
	shards  []shard
	buckets []bucket // of all the shards

	yieldMu sync.Mutex // so that no lap grows over memory that is being given back
	voidMu  sync.Mutex
	voided  atomic.Pointer[voided]
}

// voided lists the spans that were cleared or installed, since a hash table
// cannot find their keys. Each starts a new epoch, with which it is marked. When there
// are too many, whatever has not been used since the older half is void as a whole.
type voided struct {
	spans         Marks
	oldest, epoch int64 // the epochs that can be valid
}

func (v *voided) covers(key []byte, epoch int64) bool {
	return epoch < v.oldest || v.spans.At(key) > epoch
}

// Ticket is the right to fill a key after a miss.
type Ticket struct {
	Missed bool
	stamp  uint64
	epoch  int64
}

// NewCache returns a cache that takes about size bytes.
func NewCache(size int64) *Cache {
	shards := 1 << (bits.Len64(uint64(min(max(size/shardBytes, 1), maxShards))) - 1)
	c := new(Cache)
	c.shards, c.buckets = makeShards(shards, size)
	c.voided.Store(new(voided))
	return c
}

// Yield has the cache do without some of the bytes that it was made with, from now on and
// in place of what it did without so far. It keeps an eighth at least. Call it now and then:
// the memory is given back once it has been written past.
func (c *Cache) Yield(bytes int64) {
	c.yieldMu.Lock()
	defer c.yieldMu.Unlock()
	for i := range c.shards {
		s := &c.shards[i]
		s.limit(uint64(max(int64(len(s.ring))-bytes/int64(len(c.shards)), 0)))
	}
}

// Drop forgets every version, and gives back their memory at once.
func (c *Cache) Drop() {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		s.end += uint64(len(s.ring)) // as if it had all been written over
		offheap.Release(s.ring)
		s.mu.Unlock()
	}
}

func (c *Cache) shardOf(hash uint64) *shard { return &c.shards[hash&uint64(len(c.shards)-1)] }

// lock returns the key's shard, locked, and its place in it.
func (c *Cache) lock(hash uint64, key []byte) (*shard, place) {
	s := c.shardOf(hash)
	s.mu.Lock()
	return s, s.find(hash, key, c.voided.Load())
}

// Get appends to buf the newest version at a timestamp, and returns its
// timestamp. If that is 0, it does not know; if it is Absent, there was none.
func (c *Cache) Get(hash uint64, key []byte, at int64, buf []byte) (int64, []byte, Ticket) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	if p.newest == nil {
		return 0, buf, Ticket{Missed: true, stamp: p.bucket.stamp, epoch: p.epoch}
	}
	var ts int64
	switch n := s.search(p.newest, at); {
	case n == nil:
	case n.timestamp() > at:
		ts = Absent
	default:
		ts, buf = n.timestamp(), append(buf, n.version()...)
	}
	s.renew(p)
	return ts, buf, Ticket{}
}

// Fill offers the newest version that Pebble had after a miss.
func (c *Cache) Fill(hash uint64, key []byte, t Ticket, ts int64, version []byte) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	if p.newest == nil && p.bucket.stamp == t.stamp {
		p.epoch = t.epoch
		s.push(p, key, ts, version, false)
	}
}

// Committed tells of a new version, which a fill may have brought already. It is
// first if nothing older is stored.
func (c *Cache) Committed(hash uint64, key []byte, ts int64, version []byte, first bool) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	p.bucket.stamp++
	if p.newest == nil || p.newest.timestamp() < ts {
		s.push(p, key, ts, version, first)
	}
}

// Forget tells of any other change to a key.
func (c *Cache) Forget(hash uint64, key []byte) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	p.bucket.stamp++
	if p.newest != nil {
		*p.slot = 0
	}
}

// Void tells of a change to a whole span.
func (c *Cache) Void(span keys.Span) {
	c.voidMu.Lock()
	defer c.voidMu.Unlock()
	v := *c.voided.Load()
	v.epoch++
	if v.spans = v.spans.With(span, v.epoch); len(v.spans) > MaxMarks {
		v.oldest = v.epoch - MaxMarks/4
		v.spans = v.spans.above(v.oldest)
	}
	c.voided.Store(&v)
}
