package pointread

import (
	"runtime"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// A Sought is a version that is about to be asked of the cache.
type Sought struct {
	Hash uint64
	At   int64
	// Replaced is set if the key will then get a new version.
	Replaced bool
	// position is of the node that was last prefetched for it, or 0 once there is no other.
	position uint64
}

// prefetchHops is how far back a key's history is followed. A read that is seconds old takes a dozen hops or more among the thousand hottest keys.
const prefetchHops = 24

// Prefetch has the processor load what Get will look at. A lookup waits for memory several times in a row,
// and here the waits of a whole group overlap.
//
// It takes no lock, so what it reads may be torn or overwritten. That only ever chooses another place in the ring to prefetch.
//
//go:norace
func (c *Cache) Prefetch(group []Sought) {
	for _, x := range group {
		s := c.shardOf(x.Hash)
		prefetch.Value(&s.mu)
		prefetch.Value(s.bucketOf(x.Hash))
	}
	for i := range group {
		x, s := &group[i], c.shardOf(group[i].Hash)
		x.position = 0
		for _, slot := range &s.bucketOf(x.Hash).slots {
			if slot&tagMask == tagOf(x.Hash) {
				x.position = max(x.position, slot>>tagBits)
			}
		}
		prefetch.Slice(s.peek(x.position))
	}
	for hop, more := 0, true; more && hop < prefetchHops; hop++ {
		more = false
		for i := range group {
			x, s := &group[i], c.shardOf(group[i].Hash)
			n := s.peek(x.position)
			if x.position = 0; n == nil || int64(n.unlocked(nodeTimestamp)) <= x.At {
				if n != nil && x.Replaced {
					prefetch.Value(s.peekFields(n.unlocked(nodeJump)))
				}
				continue
			} else if int64(n.unlocked(nodeJumpTimestamp)) > x.At {
				x.position = n.unlocked(nodeJump)
				prefetch.Value(s.peekFields(x.position))
			} else {
				x.position = n.unlocked(nodePrevious)
				prefetch.Slice(s.peek(x.position))
			}
			more = true
		}
	}
	runtime.KeepAlive(c)
}

// PrefetchRoom has the processor load where Committed will put a version. Like Prefetch, it takes no lock.
//
//go:norace
func (c *Cache) PrefetchRoom(hash uint64) {
	s := c.shardOf(hash)
	prefetch.Slice(s.peek(s.end))
	runtime.KeepAlive(c)
}

// peek returns the ring from a position on, or nil if no node's fields can be there.
func (s *shard) peek(position uint64) node {
	if n := s.ring[position%uint64(len(s.ring)):]; position != 0 && len(n) >= nodeKey {
		return n
	}
	return nil
}

func (s *shard) peekFields(position uint64) *[nodeKey]byte {
	if n := s.peek(position); n != nil {
		return (*[nodeKey]byte)(n)
	}
	return nil
}

// unlocked is get, hidden from the race detector.
//
//go:norace
func (n node) unlocked(field int) uint64 {
	b := (*[8]byte)(n[field:])
	return uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24 | uint64(b[4])<<32 | uint64(b[5])<<40 | uint64(b[6])<<48 | uint64(b[7])<<56
}
