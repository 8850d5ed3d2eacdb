package recovery

import (
	"fmt"
	"math/bits"
)

const (
	maxNodes = 5
	// maxLog leaves room for the entries that the check of liveness adds.
	maxLog     = 28
	searchable = 12
)

// set is a set of stores, or of nodes.
type set uint8

func only(i uint8) set         { return 1 << i }
func (s set) has(i uint8) bool { return s&only(i) != 0 }
func (s set) size() int        { return bits.OnesCount8(uint8(s)) }

func (s set) all(yield func(uint8) bool) {
	for ; s != 0 && yield(uint8(bits.TrailingZeros8(uint8(s)))); s &= s - 1 {
	}
}

func (s set) String() (names string) {
	for i := range s.all {
		names += letter(i)
	}
	return names
}

func letter(store uint8) string { return string(rune('A' + store)) }

func stores(names string) (s set) {
	for _, c := range names {
		s |= only(uint8(c - 'A'))
	}
	return s
}

type kind uint8

const (
	write  kind = iota // also a leader's first entry
	record             // of a member's incarnation

	addLearner
	dropLearner
	enterJoint // names the incoming voters
	leaveJoint

	split
	settleSplit
	closeSplit

	// These name an attempt to merge, by the generation that it expects of R.
	beginMerge
	commitMerge
	abortMerge
	closeMerge
	freeze
	thaw
)

// entry packs a term, a kind and an argument: a set of voters, a generation, or a
// store and one of its incarnations.
type entry uint16

func newEntry(k kind, arg uint8) entry        { return entry(k)<<7 | entry(arg) }
func recordOf(store, incarnation uint8) entry { return newEntry(record, store<<4|incarnation) }
func add(store rune) entry                    { return newEntry(addLearner, uint8(store-'A')<<4) }
func drop(store rune) entry                   { return newEntry(dropLearner, uint8(store-'A')<<4) }
func joint(voters string) entry               { return newEntry(enterJoint, uint8(stores(voters))) }

const leave = entry(leaveJoint) << 7

func (e entry) inTerm(term uint8) entry { return e | entry(term)<<11 }
func (e entry) term() uint8             { return uint8(e >> 11) }
func (e entry) kind() kind              { return kind(e >> 7 & 15) }
func (e entry) arg() uint8              { return uint8(e & 127) }
func (e entry) store() uint8            { return e.arg() >> 4 }
func (e entry) incarnation() uint8      { return e.arg() & 15 }
func (e entry) changesMembers() bool    { return addLearner <= e.kind() && e.kind() <= leaveJoint }

func (e entry) String() string {
	switch e.kind() {
	case record:
		return fmt.Sprintf("record(%s%d)", letter(e.store()), e.incarnation())
	case addLearner:
		return "add(" + letter(e.store()) + ")"
	case dropLearner:
		return "drop(" + letter(e.store()) + ")"
	case enterJoint:
		return "joint(" + set(e.arg()).String() + ")"
	}
	return [...]string{
		write: "a write", leaveJoint: "leave", split: "Split", settleSplit: "Settle", closeSplit: "Close",
		beginMerge: "Begin", commitMerge: "Commit", abortMerge: "Abort", closeMerge: "Close", freeze: "Freeze", thaw: "Thaw",
	}[e.kind()]
}

type position struct{ term, index uint8 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// log counts from 1. Index 0 is the range's first state, which is committed in term 1.
type log struct {
	entries [maxLog]entry
	last    uint8
	_       uint8
}

func (l *log) at(i uint8) entry          { return l.entries[i-1] }
func (l *log) add(e entry)               { l.entries[l.last] = e; l.last++ }
func (l *log) cut(last uint8)            { clear(l.entries[last:]); l.last = last }
func (l *log) position(i uint8) position { return position{l.termAt(i), i} }
func (l *log) end() position             { return l.position(l.last) }

func (l *log) termAt(i uint8) uint8 {
	if i == 0 {
		return 1
	}
	return l.at(i).term()
}

// find returns the first index above from that has such an entry, in any term, or 0.
func (l *log) find(e entry, from uint8) uint8 {
	for i := from + 1; i <= l.last; i++ {
		if l.at(i).kind() == e.kind() && l.at(i).arg() == e.arg() {
			return i
		}
	}
	return 0
}
