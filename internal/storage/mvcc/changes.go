package mvcc

import "bytes"

// changes is a list of changes to stored keys, oldest first, with an index by
// hash.
type changes struct {
	list         []change
	keys, values []byte
	// The index: chains of positions in list, newest first, counted from 1.
	heads, next []int32
}

type change struct {
	// hash is the same for all stored keys that differ only in their timestamps.
	hash               uint64
	key, value         int
	keySize, valueSize uint32
	op                 op
	first              bool // a version with none before it
}

type op uint8

const (
	opSet         op = iota
	opDelete         // the value is empty, or has the size of the one that goes
	opDeleteRange    // the value is the end
	// opCleared is opDeleteRange for a span whose entries are then all discarded.
	opCleared
	// opDiscard is opDelete for an entry that no lookup would return, so lookups are not told.
	opDiscard
	// opLink is only in buffers (track.go). Packs store the others by these numbers.
	opLink
)

func (o op) clears() bool { return o == opDeleteRange || o == opCleared }

func (cs *changes) key(c *change) []byte   { return cs.keys[c.key:][:c.keySize] }
func (cs *changes) value(c *change) []byte { return cs.values[c.value:][:c.valueSize] }

func (cs *changes) size() int { return len(cs.keys) + len(cs.values) }

func (cs *changes) add(op op, hash uint64, key, value []byte) {
	cs.list = append(cs.list, change{hash, len(cs.keys), len(cs.values), uint32(len(key)), uint32(len(value)), op, false})
	cs.keys, cs.values = append(cs.keys, key...), append(cs.values, value...)
}

// index catches up with the list.
func (cs *changes) index() {
	if len(cs.list) > len(cs.heads) {
		n := max(len(cs.heads), 64)
		for n < len(cs.list) {
			n *= 4
		}
		cs.heads, cs.next = make([]int32, n), cs.next[:0]
	}
	for i := len(cs.next); i < len(cs.list); i++ {
		head := cs.head(cs.list[i].hash)
		cs.next, *head = append(cs.next, *head), int32(i+1)
	}
}

func (cs *changes) head(hash uint64) *int32 { return &cs.heads[hash&uint64(len(cs.heads)-1)] }

// find returns the newest change to a stored key, or to one that differs from it
// only in having an earlier timestamp. The list must be free of clearings.
func (cs *changes) find(hash uint64, target []byte) *change {
	if len(cs.list) == 0 {
		return nil
	}
	cs.index()
	for i := *cs.head(hash); i != 0; i = cs.next[i-1] {
		c := &cs.list[i-1]
		if c.hash != hash || int(c.keySize) != len(target) {
			continue
		}
		if key := cs.key(c); bytes.HasPrefix(key, target[:prefixLen(target)]) && bytes.Compare(key, target) >= 0 {
			return c
		}
	}
	return nil
}

// reset empties the list, and keeps its memory unless that is more than keep bytes.
func (cs *changes) reset(keep int) {
	if cap(cs.keys)+cap(cs.values) > keep {
		*cs = changes{}
		return
	}
	for i := range cs.next {
		*cs.head(cs.list[i].hash) = 0
	}
	cs.list, cs.keys, cs.values, cs.next = cs.list[:0], cs.keys[:0], cs.values[:0], cs.next[:0]
}
