package steps

import (
	"encoding/binary"
	"iter"
)

// A Part is all that a batch does under one lock. A Commit carries it to the home, and an Unlock to its range, where
// it applies only if the session still has the lock by that grant. A bare part has no Through, and only gives the lock up.
type Part struct {
	// Extent is the lock's, as it was granted.
	Extent
	Grant int64
	// Through is the timestamp of the last transaction that used the lock, even if that only read.
	Through int64
	// Changes is a list, in the order of their timestamps. Those are after Grant, and no later than Through.
	Changes []byte
}

// AppendPart adds one to a list.
func AppendPart(list []byte, p Part) []byte {
	list = appendTime(appendExtent(list, p.Extent), p.Grant)
	return appendBytes(binary.AppendUvarint(list, uint64(max(p.Through-p.Grant, 0))), p.Changes)
}

func (r *reader) part(p *Part) {
	list, at := r.list, r.at
	p.Key, p.End, at = extentAt(list, at)
	p.Grant, at = timeAt(list, at)
	later, at := numberAt(list, at)
	if p.Through = 0; later != 0 {
		p.Through = p.Grant + int64(later)
	}
	size, at := numberAt(list, at)
	p.Changes, r.at = stringAt(list, at, size)
}

// FirstPart returns the part that begins a list which is not empty, and the rest.
func FirstPart(list []byte) (p Part, rest []byte) {
	r := reader{list: list}
	r.part(&p)
	return p, r.rest()
}

// Parts yields those in a list.
func Parts(list []byte) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		var p Part
		for r := (&reader{list: list}); r.more(); {
			if r.part(&p); r.failed() || !yield(p) {
				return
			}
		}
	}
}

// Latest returns the latest timestamp or date that some parts bring to a range, or 0.
func Latest(parts []byte) (latest int64) {
	for p := range Parts(parts) {
		latest = max(latest, p.Through)
		for c := range p.Each() {
			latest = max(latest, c.Date)
		}
	}
	return latest
}

// Kind is that of a change.
type Kind uint8

const (
	// Put makes a version.
	Put Kind = iota
	// Delete deletes whichever keys of its extent have values.
	Delete
	// Record stores the record of the request ID that is spelled like the key, and Generated that of a generated one.
	Record
	Generated
	// Add adds to a counter. It is the only change under an add lock, and is under no other.
	Add
)

// placed is added to the kind of a change whose Place follows.
const placed = 0x40

// A Change is one thing that a part does. A span's are all deletes, and a key gets one version at a timestamp.
type Change struct {
	Kind Kind
	// Timestamp is that of its transaction. It must be one that seampb.CommitFrom allows.
	Timestamp int64
	// Extent lies within its part's. In the part of one key it is left empty when it is appended.
	Extent
	// Value is a Put's value, or a record's data. The Delete of a key that its transaction
	// has put has the seampb.Changes that leave no version. That needs version.Strict.
	Value []byte
	// Writes is by how many a Put or an Add raises the key's Version. Adds that share a timestamp make one change.
	Writes int64
	// Delta is that of an Add.
	Delta int64
	// Date is that of a record's request ID, or 0.
	Date int64
	// Place is that of its step in an ordered transaction, or 0. It needs version.Strict.
	// A Put whose place is of seampb.JoinPlaces begins its key's versions anew.
	Place uint32
}

// AppendChange adds one to a list.
func AppendChange(list []byte, c Change) []byte {
	if c.Place == 0 {
		list = append(list, byte(c.Kind))
	} else {
		list = binary.AppendUvarint(append(list, byte(c.Kind|placed)), uint64(c.Place))
	}
	list = appendBytes(appendExtent(appendTime(list, c.Timestamp), c.Extent), c.Value)
	switch c.Kind {
	case Put:
		return binary.AppendUvarint(list, uint64(c.Writes))
	case Add:
		return binary.AppendVarint(binary.AppendUvarint(list, uint64(c.Writes)), c.Delta)
	}
	return binary.AppendUvarint(list, uint64(c.Date))
}

func (r *reader) change(c *Change, of *Extent) {
	list := r.list
	kind, at := numberAt(list, r.at)
	var place uint64
	if c.Kind = Kind(kind); c.Kind&placed != 0 {
		c.Kind &^= placed
		place, at = numberAt(list, at)
	}
	c.Place, c.Writes, c.Delta, c.Date = uint32(place), 0, 0, 0
	c.Timestamp, at = timeAt(list, at)
	if c.Key, c.End, at = extentAt(list, at); !of.IsSpan() {
		c.Key, c.End = of.Key, nil
	}
	size, at := numberAt(list, at)
	c.Value, at = stringAt(list, at, size)
	n, at := numberAt(list, at)
	switch c.Kind {
	case Put:
		c.Writes = int64(n)
	case Add:
		c.Writes = int64(n)
		n, at = numberAt(list, at)
		c.Delta = signed(n)
	default:
		c.Date = int64(n)
	}
	r.at = at
}

// Each yields the part's changes.
func (p *Part) Each() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		var c Change
		for r := (&reader{list: p.Changes}); r.more(); {
			if r.change(&c, &p.Extent); r.failed() || !yield(c) {
				return
			}
		}
	}
}
