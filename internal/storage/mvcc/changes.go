package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// changes is a list of changes to stored keys, oldest first, with an index by
// hash. It only grows, so a copy of its list and bytes stays good until a reset.
type changes struct {
	list         []change
	keys, values []byte
	// The index: chains of positions in list, newest first, counted from 1.
	heads, next []int32
	// fleeting is the part of size that SetMeta and DeleteMeta have spent on fleeting keys.
	fleeting int
}

type change struct {
	// hash is the same for all stored keys that differ only in their timestamps.
	hash               uint64
	key, value         int
	keySize, valueSize uint32
	op                 op
	first              bool // a version with none before it
	superseded         bool // by a later one in the packs
}

type op uint8

const (
	opSet op = iota
	opDelete
	opDeleteRange // the value is the end
)

func (cs *changes) key(c *change) []byte   { return cs.keys[c.key:][:c.keySize] }
func (cs *changes) value(c *change) []byte { return cs.values[c.value:][:c.valueSize] }

func (cs *changes) size() int { return len(cs.keys) + len(cs.values) }

func (cs *changes) add(op op, hash uint64, key, value []byte) {
	cs.list = append(cs.list, change{hash, len(cs.keys), len(cs.values), uint32(len(key)), uint32(len(value)), op, false, false})
	cs.keys, cs.values = append(cs.keys, key...), append(cs.values, value...)
	cs.index()
}

func (cs *changes) addAll(more *changes) {
	for _, c := range more.list {
		c.key, c.value = c.key+len(cs.keys), c.value+len(cs.values)
		cs.list = append(cs.list, c)
	}
	cs.keys, cs.values, cs.fleeting = append(cs.keys, more.keys...), append(cs.values, more.values...), cs.fleeting+more.fleeting
	cs.index()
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
	for i := range cs.list {
		*cs.head(cs.list[i].hash) = 0
	}
	cs.list, cs.keys, cs.values, cs.next, cs.fleeting = cs.list[:0], cs.keys[:0], cs.values[:0], cs.next[:0], 0
}

// write adds one change to a batch. Pebble's batches in memory cannot fail.
func (cs *changes) write(to *pebble.Batch, c *change) {
	switch c.op {
	case opSet:
		_ = to.Set(cs.key(c), cs.value(c), nil)
	case opDelete:
		_ = to.Delete(cs.key(c), nil)
	case opDeleteRange:
		_ = to.DeleteRange(cs.key(c), cs.value(c), nil)
	}
}

// writeSorted adds the changes to a batch in the order of their keys, so that each
// insert into the memtable can begin where the last ended. Of the changes to one
// key of the metadata it adds only the last, unless told to skip it. The list must be free of clearings.
func (cs *changes) writeSorted(to *pebble.Batch, scratch []int32, skip func(meta *change) bool) []int32 {
	order := scratch[:0]
	for i := range cs.list {
		if c := &cs.list[i]; cs.keys[c.key] != metaPrefix || !skip(c) && cs.find(c.hash, cs.key(c)) == c {
			order = append(order, int32(i))
		}
	}
	slices.SortFunc(order, func(a, b int32) int {
		if order := bytes.Compare(cs.key(&cs.list[a]), cs.key(&cs.list[b])); order != 0 {
			return order
		}
		return cmp.Compare(a, b)
	})
	for _, i := range order {
		cs.write(to, &cs.list[i])
	}
	return order
}
