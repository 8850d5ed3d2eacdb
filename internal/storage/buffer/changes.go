package buffer

import (
	"bytes"
	"slices"
)

// Changes is a list of changes to stored keys, oldest first, with an index by
// hash.
type Changes struct {
	List         []Change
	keys, values []byte
	// The index: chains of positions in List, newest first, counted from 1.
	heads, next []int32
}

// A Change is one of Changes.
type Change struct {
	// Hash is the same for all stored keys that differ only in their timestamps.
	Hash               uint64
	keyAt, valueAt     int
	keySize, valueSize uint32
	Op                 Op
	First              bool // a version with none before it
}

// An Op is the kind of a change.
type Op uint8

const (
	Set         Op = iota
	Delete         // the value is empty, or has the size of the one that goes
	DeleteRange    // the value is the end
	// Cleared is DeleteRange for a span whose entries are then all discarded.
	Cleared
	// Discard is Delete for an entry that no lookup would return, so lookups are not told.
	Discard
	// Link is a note of the owner's, which readers pass over. Packs store the others by these numbers.
	Link
)

// Clears reports whether the change is to a span, whose end is its value.
func (o Op) Clears() bool { return o == DeleteRange || o == Cleared }

// Key and Value return the parts of a change of the list.
func (cs *Changes) Key(c *Change) []byte   { return cs.keys[c.keyAt:][:c.keySize] }
func (cs *Changes) Value(c *Change) []byte { return cs.values[c.valueAt:][:c.valueSize] }

// Size is the bytes of the keys and the values.
func (cs *Changes) Size() int { return len(cs.keys) + len(cs.values) }

// Add copies a change to the end of the list.
func (cs *Changes) Add(op Op, hash uint64, key, value []byte) {
	cs.List = append(cs.List, Change{hash, len(cs.keys), len(cs.values), uint32(len(key)), uint32(len(value)), op, false})
	cs.keys, cs.values = append(cs.keys, key...), append(cs.values, value...)
}

// The index begins small after each Reset, so that a short list does not wait for memory.
const fewHeads = 64

// index catches up with the list.
func (cs *Changes) index() {
	if len(cs.List) > len(cs.heads) {
		n := max(len(cs.heads), fewHeads)
		for n < len(cs.List) {
			n *= 4
		}
		clear(cs.heads)
		cs.heads, cs.next = slices.Grow(cs.heads[:0], n)[:n], cs.next[:0]
	}
	for i := len(cs.next); i < len(cs.List); i++ {
		head := cs.head(cs.List[i].Hash)
		cs.next, *head = append(cs.next, *head), int32(i+1)
	}
}

func (cs *Changes) head(hash uint64) *int32 { return &cs.heads[hash&uint64(len(cs.heads)-1)] }

// Find returns the newest change to a stored key, or to one that differs from it
// only in having an earlier timestamp. The list must be free of clearings.
func (cs *Changes) Find(hash uint64, target []byte, prefixLen int) *Change {
	if len(cs.List) == 0 {
		return nil
	}
	cs.index()
	for i := *cs.head(hash); i != 0; i = cs.next[i-1] {
		c := &cs.List[i-1]
		if c.Hash != hash || int(c.keySize) != len(target) {
			continue
		}
		if key := cs.Key(c); bytes.HasPrefix(key, target[:prefixLen]) && bytes.Compare(key, target) >= 0 {
			return c
		}
	}
	return nil
}

// Reset empties the list, and keeps its memory unless that is more than keep bytes.
func (cs *Changes) Reset(keep int) {
	if cap(cs.keys)+cap(cs.values) > keep {
		*cs = Changes{}
		return
	}
	for i := range cs.next {
		*cs.head(cs.List[i].Hash) = 0
	}
	cs.heads = cs.heads[:min(len(cs.heads), fewHeads)]
	cs.List, cs.keys, cs.values, cs.next = cs.List[:0], cs.keys[:0], cs.values[:0], cs.next[:0]
}
