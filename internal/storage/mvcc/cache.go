package mvcc

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// A shard is large enough for some seconds of the hottest key's history.
	shardBytes = 8 << 20
	maxShards  = 64
	// maxVoided is how many voided spans are told apart. Whatever has not been
	// used since the older half of them is then void as a whole.
	maxVoided = 512
	// absent is the timestamp of a key that is known to have had no version.
	absent = -1
)

// cache holds the newest version of the keys in use, and the versions that it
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
// Tombstones are applied to what it returns, as to what Pebble does.
type cache struct {
	seed    maphash.Seed
	shards  []shard
	buckets []bucket // of all the shards

	voidMu sync.Mutex
	voided atomic.Pointer[voided]
}

// voided lists the spans that were cleared or installed, since a hash table
// cannot find their keys. Each starts a new epoch, which serves as its timestamp.
type voided struct {
	spans         Tombstones
	oldest, epoch int64 // the epochs that can be valid
}

func (v *voided) covers(key []byte, epoch int64) bool {
	return epoch < v.oldest || v.spans.firstAfter(key, epoch) != never
}

// ticket is the right to fill a key after a miss.
type ticket struct {
	missed bool
	stamp  uint64
	epoch  int64
}

func newCache(size int64) *cache {
	shards := 1 << (bits.Len64(uint64(min(max(size/shardBytes, 1), maxShards))) - 1)
	c := &cache{seed: maphash.MakeSeed()}
	c.shards, c.buckets = makeShards(shards, size)
	c.voided.Store(new(voided))
	return c
}

func (c *cache) hash(key []byte) uint64 { return maphash.Bytes(c.seed, key) }

// lock returns the key's shard, locked, and its place in it.
func (c *cache) lock(hash uint64, key []byte) (*shard, place) {
	s := &c.shards[hash&uint64(len(c.shards)-1)]
	s.mu.Lock()
	return s, s.find(hash, key, c.voided.Load())
}

// get appends to buf the newest version at a timestamp, and returns its
// timestamp. If that is 0, it does not know; if it is absent, there was none.
func (c *cache) get(hash uint64, key []byte, at int64, buf []byte) (int64, []byte, ticket) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	if p.newest == nil {
		return 0, buf, ticket{missed: true, stamp: p.bucket.stamp, epoch: p.epoch}
	}
	var ts int64
	switch n := s.search(p.newest, at); {
	case n == nil:
	case n.timestamp() > at:
		ts = absent
	default:
		ts, buf = n.timestamp(), append(buf, n.version()...)
	}
	s.renew(p)
	return ts, buf, ticket{}
}

// fill offers the newest version that Pebble had after a miss.
func (c *cache) fill(hash uint64, key []byte, t ticket, ts int64, version []byte) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	if p.newest == nil && p.bucket.stamp == t.stamp {
		p.epoch = t.epoch
		s.push(p, key, ts, version, false)
	}
}

// committed tells of a new version, which a fill may have brought already. It is
// first if nothing older is stored.
func (c *cache) committed(hash uint64, key []byte, ts int64, version []byte, first bool) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	p.bucket.stamp++
	if p.newest == nil || p.newest.timestamp() < ts {
		s.push(p, key, ts, version, first)
	}
}

// forget tells of any other change to a key.
func (c *cache) forget(hash uint64, key []byte) {
	s, p := c.lock(hash, key)
	defer s.mu.Unlock()
	p.bucket.stamp++
	if p.newest != nil {
		*p.slot = 0
	}
}

// void tells of a change to a whole span.
func (c *cache) void(span keys.Span) {
	c.voidMu.Lock()
	defer c.voidMu.Unlock()
	v := *c.voided.Load()
	v.epoch++
	if v.spans = v.spans.Add(span, v.epoch); v.spans.Len() > maxVoided {
		v.oldest = v.epoch - maxVoided/2
		v.spans = v.spans.DropThrough(v.oldest)
	}
	c.voided.Store(&v)
}
