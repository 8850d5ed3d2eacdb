package steps

import (
	"encoding/binary"
	"iter"
)

// A Lock asks for an extent. No two locks overlap, not even one session's.
type Lock struct {
	Extent
	Flags Flags
}

// Flags say what a lock is for. A span's grant has no data: its keys are read at the grant's timestamp.
type Flags uint8

const (
	// WantsItem asks for the key's metadata, and WantsValue for its value as well.
	WantsItem Flags = 1 << iota
	WantsValue
	// WantsRecord asks for the record of the request ID that is spelled like the key, and WantsGenerated for that of a generated one.
	WantsRecord
	WantsGenerated
	// Grows is set if it may be used to store anything but deletes and generated records. A full disk refuses those.
	Grows
	// Clears is set if it may be used to delete a span. A range refuses those while too many await collection.
	Clears
	// Insists passes fences. It is for a transaction that they have kept out for long.
	Insists
	allFlags = 1<<iota - 1
	// Rival marks a fence that keeps another session's turn. It makes a Lock Busy, even one that insists.
	Rival = Insists
)

// AppendLock adds one to a list.
func AppendLock(list []byte, l Lock) []byte {
	return append(appendExtent(list, l.Extent), byte(l.Flags))
}

func (r *reader) lock(l *Lock) {
	r.extent(&l.Extent)
	l.Flags = Flags(r.number())
}

// FirstLock returns the lock that begins a list which is not empty, and the rest.
func FirstLock(list []byte) (l Lock, rest []byte) {
	r := reader{list: list}
	r.lock(&l)
	return l, list[r.at:]
}

// Locks yields those in a list.
func Locks(list []byte) iter.Seq[Lock] {
	return func(yield func(Lock) bool) {
		var l Lock
		for r := (&reader{list: list}); r.more(); {
			if r.lock(&l); r.failed || !yield(l) {
				return
			}
		}
	}
}

// AnyMeets reports whether some lock in a list meets an extent.
func AnyMeets(list []byte, e Extent) bool {
	for l := range Locks(list) {
		if l.Meets(e) {
			return true
		}
	}
	return false
}

// Status is what became of a Lock.
type Status uint8

const (
	// Granted locks are the session's.
	Granted Status = iota
	// Unread ones are too, but the reply had no room for what they wanted. Ask again, or give them up.
	Unread
	// Moved ones do not begin in the range. Ask again elsewhere.
	Moved
	// Busy ones meet another session's lock, or one of this session's that has another extent.
	Busy
	// Fenced ones are kept for a scan or a span delete. That may be waiting for the transaction's other grants,
	// so those must be given up at once.
	Fenced
	// Full ones may store something for which the range has no room now.
	Full
)

// A Grant answers a Lock.
type Grant struct {
	Status Status
	// Timestamp names the lock, if it is Granted or Unread. Its keys have no later version, and its part's must all be later.
	Timestamp int64
	// End is that of a span's lock. If it is short of the one asked for, the rest needs a Lock of its own.
	End []byte

	// These are as in an Item, and 0 if the key has no value, or they were not wanted.
	Modified, Created, Version int64
	Value                      []byte
	// These are nil if there is none, or they were not wanted.
	Record, Generated []byte
	// Dropped is usually nil.
	Dropped Periods
}

// These say which of a grant's fields follow.
const (
	hasItem = 1 << iota
	hasRest
	statusShift = iota
)

// AppendGrant adds one to a list.
func AppendGrant(list []byte, g *Grant) []byte {
	header := byte(g.Status) << statusShift
	if g.Version != 0 {
		header |= hasItem
	}
	if g.End != nil || g.Record != nil || g.Generated != nil || g.Dropped != nil {
		header |= hasRest
	}
	if list = append(list, header); g.Status <= Unread {
		list = appendTime(list, g.Timestamp)
	}
	if header&hasItem != 0 {
		list = appendBytes(binary.AppendUvarint(appendTime(appendTime(list, g.Modified), g.Created), uint64(g.Version)), g.Value)
	}
	if header&hasRest != 0 {
		list = appendOptional(appendOptional(appendOptional(appendOptional(list, g.End), g.Record), g.Generated), g.Dropped)
	}
	return list
}

// Grants yields those in a list.
func Grants(list []byte) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for r := (&reader{list: list}); r.more(); {
			header := r.number()
			g := Grant{Status: Status(header >> statusShift)}
			if g.Status <= Unread {
				g.Timestamp = r.time()
			}
			if header&hasItem != 0 {
				g.Modified, g.Created, g.Version, g.Value = r.time(), r.time(), int64(r.number()), r.bytes()
			}
			if header&hasRest != 0 {
				g.End, g.Record, g.Generated, g.Dropped = r.optional(), r.optional(), r.optional(), r.optional()
			}
			if r.failed || !yield(g) {
				return
			}
		}
	}
}
