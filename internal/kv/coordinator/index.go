package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/seamkv/seam/internal/base/prefetch"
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

// sortSlots merges the new slots in among the rest.
func (s *session) sortSlots() {
	byKey := func(a, b *slot) int { return bytes.Compare(a.Key, b.Key) }
	old, fresh, merged := s.slots[:s.inOrder], s.slots[s.inOrder:], s.merged[:0]
	if len(fresh) == 0 {
		return
	}
	s.sorter.sort(fresh)
	sparse, ahead := len(fresh)*8 < len(old), fetchAhead(old, (*slot).fetchExtent, (*slot).fetchKey)
	for _, l := range fresh {
		before := 0
		if sparse {
			before, _ = slices.BinarySearchFunc(old, l, byKey)
		}
		for ; before < len(old) && byKey(old[before], l) < 0; before++ {
			ahead()
		}
		merged, old = append(append(merged, old[:before]...), l), old[before:]
	}
	s.slots, s.merged, s.inOrder = append(merged, old...), s.slots, len(s.slots)
}

func (l *slot) fetchExtent() { prefetch.Value(&l.Extent) }
func (l *slot) fetchKey()    { prefetch.Slice(l.Key) }

// A sorter orders slots by eight bytes of their keys at a time, so that comparing two follows no pointer.
type sorter []ranked

type ranked struct {
	word uint64
	slot *slot
}

func (s *sorter) sort(slots []*slot) {
	*s = (*s)[:0]
	for _, l := range slots {
		*s = append(*s, ranked{slot: l})
	}
	s.sortFrom(0)
	for i, r := range *s {
		slots[i] = r.slot
	}
}

// sortFrom takes keys that are alike up to an offset, if they are padded with zeros.
func (s sorter) sortFrom(offset int) {
	const few, longest = 8, 128
	if len(s) <= few || offset >= longest {
		slices.SortFunc(s, func(a, b ranked) int { return bytes.Compare(a.slot.Key, b.slot.Key) })
		return
	}
	for i := range s {
		s[i].word = wordAt(s[i].slot.Key, offset)
	}
	slices.SortFunc(s, func(a, b ranked) int { return cmp.Compare(a.word, b.word) })
	for len(s) > 0 {
		alike := 1
		for alike < len(s) && s[alike].word == s[0].word {
			alike++
		}
		if alike > 1 {
			s[:alike].sortFrom(offset + 8)
		}
		s = s[alike:]
	}
}

func wordAt(key []byte, offset int) uint64 {
	if len(key) >= offset+8 {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var padded [8]byte
	copy(padded[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}
