package pointread

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/seamkv/seam/internal/storage/offheap"
)

// shard is a ring of bytes, in which new versions overwrite the oldest, and a
// hash table that points at each key's newest. Neither holds a Go pointer, so the
// garbage collector has nothing to scan, and nothing is ever evicted explicitly:
// a position counts all the bytes ever written, and tells whether it is still good.
type shard struct {
	mu   sync.Mutex
	ring []byte
	end  uint64 // the position after the last node
	// lap is how much of the ring is used. Positions skip the rest, which takes no memory
	// from released on.
	lap, released uint64
	shortened     uint64 // the number of the lap in which that length was set
	prepared      uint64 // how much of the ring has been faulted in
	usedBefore    uint64 // how much had been used when that was last looked at
	buckets       []bucket
	_             [cacheLine]byte // keeps the next shard's lock off this cache line
}

// bucket fills one cache line. A slot is a position over a tag of the key's hash.
type bucket struct {
	stamp uint64 // counts changes to the keys that hash here
	slots [7]uint64
}

const (
	cacheLine = 64
	tagBits   = 12
	tagMask   = 1<<tagBits - 1
	// bytesPerBucket leaves half of the slots free when keys have a node of 256 bytes each.
	bytesPerBucket = 1024
)

// node is one version in the ring, and whatever follows it. A key's nodes form a
// skew-binary list (Myers, 1983): beside the link to the version before, each has
// one that jumps back 2^level - 1 versions, so a search takes logarithmic time.
type node []byte

const (
	nodeTimestamp     = 0
	nodePrevious      = 8
	nodeJump          = 16
	nodeJumpTimestamp = 24
	nodeEpoch         = 32 // the last in which it was known to be good
	nodeSizes         = 40 // the level (8 bits), and the sizes of the key (24) and the version (32)
	nodeKey           = 48

	// firstLevel is level 0, for a version that is known to be its key's first.
	firstLevel = 0x80
)

func (n node) get(field int) uint64    { return binary.LittleEndian.Uint64(n[field:]) }
func (n node) set(field int, v uint64) { binary.LittleEndian.PutUint64(n[field:], v) }

func (n node) timestamp() int64 { return int64(n.get(nodeTimestamp)) }
func (n node) level() uint64    { return n.get(nodeSizes) >> 56 &^ firstLevel }
func (n node) first() bool      { return n.get(nodeSizes)>>56 == firstLevel }
func (n node) key() []byte      { return n[nodeKey:][:n.get(nodeSizes)>>32&0xffffff] }
func (n node) version() []byte  { return n[nodeKey+len(n.key()):][:uint32(n.get(nodeSizes))] }

// makeShards divides about size bytes among n shards.
func makeShards(n int, size int64) (shards []shard, buckets []bucket) {
	each := max(int(size)/n/(bytesPerBucket+cacheLine), 1)
	// The shards are reachable while any is locked, since it must be unlocked.
	shards = make([]shard, n)
	buckets, rings := offheap.Make[bucket](&shards[0], n*each), offheap.Make[byte](&shards[0], n*each*bytesPerBucket)
	for i := range shards {
		s := &shards[i]
		s.buckets, s.ring = buckets[i*each:][:each], rings[i*each*bytesPerBucket:][:each*bytesPerBucket]
		s.end = uint64(len(s.ring)) + 1 // so position 0 is never good
		s.lap, s.released = uint64(len(s.ring)), uint64(len(s.ring))
	}
	return shards, buckets
}

// node returns nil if the position has been overwritten.
func (s *shard) node(position uint64) node {
	if position+uint64(len(s.ring)) < s.end {
		return nil
	}
	return s.ring[position%uint64(len(s.ring)):]
}

// place is where a key is in a shard, or where it would go.
type place struct {
	bucket *bucket
	slot   *uint64
	tag    uint64
	newest node // nil if the key is not there
	epoch  int64
}

func (s *shard) bucketOf(hash uint64) *bucket {
	return &s.buckets[(hash>>32)*uint64(len(s.buckets))>>32]
}

func tagOf(hash uint64) uint64 { return hash >> 16 & tagMask }

func (s *shard) find(hash uint64, key []byte, v *voided) place {
	b := s.bucketOf(hash)
	p := place{bucket: b, slot: &b.slots[0], tag: tagOf(hash), epoch: v.epoch}
	for i, slot := range &b.slots {
		if slot < *p.slot {
			p.slot = &b.slots[i] // the oldest so far
		}
		if slot&tagMask != p.tag {
			continue
		}
		n := s.node(slot >> tagBits)
		if n == nil || !bytes.Equal(n.key(), key) {
			continue
		}
		p.slot = &b.slots[i]
		if epoch := int64(n.get(nodeEpoch)); epoch == v.epoch {
			p.newest = n
		} else if !v.covers(key, epoch) {
			n.set(nodeEpoch, uint64(v.epoch))
			p.newest = n
		}
		break
	}
	return p
}

// search returns the newest of a key's nodes at a timestamp, or nil if it is gone.
// If the key had no version yet, it may return the first.
func (s *shard) search(n node, at int64) node {
	for n != nil && n.timestamp() > at && !n.first() {
		if int64(n.get(nodeJumpTimestamp)) > at {
			n = s.node(n.get(nodeJump))
		} else {
			n = s.node(n.get(nodePrevious))
		}
	}
	return n
}

// push makes a version the key's newest, or drops the key if the version is too
// large to be worth the room.
func (s *shard) push(p place, key []byte, ts int64, version []byte, first bool) {
	size, ring := uint64(nodeKey+len(key)+len(version)), uint64(len(s.ring))
	if size > ring/32 {
		*p.slot = 0
		return
	}
	var previous, jump, jumpTimestamp, level uint64
	if before := p.newest; before != nil {
		previous = *p.slot >> tagBits
		jump, jumpTimestamp, level = previous, before.get(nodeTimestamp), 1
		if far := s.node(before.get(nodeJump)); far != nil && far.level() == before.level() {
			jump, jumpTimestamp, level = far.get(nodeJump), far.get(nodeJumpTimestamp), far.level()+1
		}
	}
	if first && p.newest == nil {
		level = firstLevel
	}
	n := s.allocate(p, size)
	n.set(nodeTimestamp, uint64(ts))
	n.set(nodePrevious, previous)
	n.set(nodeJump, jump)
	n.set(nodeJumpTimestamp, jumpTimestamp)
	n.set(nodeEpoch, uint64(p.epoch))
	n.set(nodeSizes, level<<56|uint64(len(key))<<32|uint64(len(version)))
	copy(n.key(), key)
	copy(n.version(), version)
}

// allocate makes room for a key's newest node.
func (s *shard) allocate(p place, size uint64) node {
	ring := uint64(len(s.ring))
	if at := s.end % ring; at+size > s.lap {
		s.end += ring - at
	}
	*p.slot = s.end<<tagBits | p.tag
	n := s.node(s.end)
	s.end += size
	return n
}

// renew copies a key's newest node if the ring is coming for it, so that a key
// stays for as long as it is read.
func (s *shard) renew(p place) {
	ring := uint64(len(s.ring))
	age := int64(s.end%ring) - int64(*p.slot>>tagBits%ring)
	if age <= 0 { // it is from the lap before
		age += int64(s.lap)
	}
	if age > int64(s.lap/2) || age <= 0 {
		old := p.newest[:nodeKey+len(p.newest.key())+len(p.newest.version())]
		copy(s.allocate(p, uint64(len(old))), old)
	}
}

// limit sets the length of a lap, and gives back the memory beyond it once no node there is good.
func (s *shard) limit(lap uint64) {
	ring := uint64(len(s.ring))
	s.mu.Lock()
	laps := s.end / ring
	if lap = min(max(lap, ring/8), ring); max(lap, s.lap)-min(lap, s.lap) > ring/64 {
		s.lap, s.released, s.shortened = lap, max(s.released, lap), laps
	}
	from, to := s.lap, s.released
	// The lap that was under way may have gone further, and its nodes last through the next.
	due := from < to && laps >= s.shortened+2
	if due {
		s.released = from
	}
	s.mu.Unlock()
	if due {
		offheap.Release(s.ring[from:to])
	}
}
