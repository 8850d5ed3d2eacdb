package seampb

import (
	"hash/fnv"
	"slices"
)

// UndoPrefix begins the keys of the records that are a SystemUndo.
const UndoPrefix = "audit/undo/"

// UndoOf returns what takes a record from one value back to another.
func UndoOf(key string, before, after []byte, timestamp int64) *SystemUndo {
	head, tail, shorter := 0, 0, min(len(before), len(after))
	for head < shorter && before[head] == after[head] {
		head++
	}
	for head+tail < shorter && before[len(before)-1-tail] == after[len(after)-1-tail] {
		tail++
	}
	return &SystemUndo{Timestamp: timestamp, Key: key, Left: hashOfValue(after), Head: uint32(head), Middle: before[head : len(before)-tail], Tail: uint32(tail)}
}

// Before returns the earlier value, if the change is what left this one.
func (u *SystemUndo) Before(value []byte) (_ []byte, ok bool) {
	if hashOfValue(value) != u.Left || int(u.Head)+int(u.Tail) > len(value) {
		return nil, false
	}
	return slices.Concat(value[:u.Head], u.Middle, value[len(value)-int(u.Tail):]), true
}

func hashOfValue(value []byte) uint64 {
	h := fnv.New64a()
	h.Write(value)
	return h.Sum64()
}
