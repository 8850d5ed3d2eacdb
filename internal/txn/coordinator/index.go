package coordinator

import (
	"bytes"
	"hash/maphash"
)

// The seed decides only where a slot lies in an index, which nothing goes through in order.
var seed = maphash.MakeSeed()

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) }

// An index finds the slot of a key. Unlike a map, it leaves the hashing to the callers' goroutines, copies no key, and can be prefetched.
type index struct {
	// places is a power of two long, and at most half full. A slot is in the first that was free, from that of its hash on.
	places []place
	count  int
}

type place struct {
	hash uint32
	slot *slot
}

func newIndex() index { return index{places: make([]place, 16)} }

func (x *index) at(i uint32) *place { return &x.places[i&uint32(len(x.places)-1)] }

func (x *index) find(hash uint32, key []byte) *slot {
	for i := hash; ; i++ {
		if p := x.at(i); p.slot == nil || p.hash == hash && bytes.Equal(p.slot.Key, key) {
			return p.slot
		}
	}
}

func (x *index) add(l *slot) {
	if x.count++; 2*x.count > len(x.places) {
		old := x.places
		x.places = make([]place, 2*len(old))
		for _, p := range old {
			if p.slot != nil {
				x.put(p)
			}
		}
	}
	x.put(place{l.hash, l})
}

func (x *index) put(p place) {
	i := p.hash
	for x.at(i).slot != nil {
		i++
	}
	*x.at(i) = p
}

// remove moves later slots back, so that none has a free place between itself and that of its hash.
func (x *index) remove(l *slot) {
	free, mask := l.hash, uint32(len(x.places)-1)
	for x.at(free).slot != l {
		free++
	}
	for i := free + 1; x.at(i).slot != nil; i++ {
		if p := x.at(i); (i-p.hash)&mask >= i-free {
			*x.at(free), free = *p, i
		}
	}
	*x.at(free), x.count = place{}, x.count-1
}
