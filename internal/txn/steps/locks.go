package steps

import (
	"encoding/binary"
	"iter"
)

// A Lock asks for an extent. No two locks overlap, not even one session's, except different sessions' add locks.
type Lock struct {
	Extent
	Flags Flags
	// Escrow is that of an add lock.
	Escrow
}

// Flags say what a lock is for. A span's grant has no data: its keys are read at the grant's timestamp.
type Flags uint16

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
	// Adds asks for an add lock on a key. It may get an exclusive one.
	Adds
	// Joined is set by the range, on an add lock that it grants beside another. A fence that has it keeps out only those.
	Joined
	// Queues keeps its turn from the first refusal, since add locks leave no gaps. Yields never has a turn.
	// With both it soon gives up, so its turn is kept only while it asks.
	Queues
	Yields
	allFlags = 1<<iota - 1
	// Rival marks a fence that keeps another session's turn. It makes a Lock Busy, even one that insists.
	Rival = Insists
)

// AppendLock adds one to a list.
func AppendLock(list []byte, l Lock) []byte {
	if list = binary.AppendUvarint(appendExtent(list, l.Extent), uint64(l.Flags)); l.Flags&Adds != 0 {
		return appendEscrow(list, l.Escrow)
	}
	return list
}

func (r *reader) lock(l *Lock) {
	list, at := r.list, r.at
	l.Key, l.End, at = extentAt(list, at)
	flags, at := numberAt(list, at)
	if l.Flags, l.Escrow = Flags(flags), (Escrow{}); l.Flags&Adds != 0 {
		at = l.Escrow.readAt(list, at)
	}
	r.at = at
}

// FirstExtent returns that of the lock or the part which begins a list.
func FirstExtent(list []byte) (e Extent) {
	e.Key, e.End, _ = extentAt(list, 0)
	return e
}

// FirstLock returns the lock that begins a list which is not empty, and the rest.
func FirstLock(list []byte) (l Lock, rest []byte) {
	r := reader{list: list}
	r.lock(&l)
	return l, r.rest()
}

// Locks yields those in a list.
func Locks(list []byte) iter.Seq[Lock] {
	return func(yield func(Lock) bool) {
		var l Lock
		for r := (&reader{list: list}); r.more(); {
			if r.lock(&l); r.failed() || !yield(l) {
				return
			}
		}
	}
}

// Status is what became of a Lock.
type Status uint8

const (
	// Granted locks are the session's.
	Granted Status = iota
	// Unread ones are too, but the reply had no room for what they wanted. Ask again, or give them up.
	// So is an add lock that the session had already, which can only be given up.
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

	// Adds is set for an add lock, which has its Escrow and none of the key's data.
	Adds bool
	Escrow
}

// These say which of a grant's fields follow.
const (
	hasItem = 1 << iota
	hasRest
	statusShift = iota
	hasEscrow   = 1 << 6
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
	if g.Adds {
		header |= hasEscrow
	}
	if list = append(list, header); g.Status <= Unread {
		list = appendTime(list, g.Timestamp)
	}
	if g.Adds {
		list = appendEscrow(list, g.Escrow)
	}
	if header&hasItem != 0 {
		list = appendBytes(binary.AppendUvarint(appendTime(appendTime(list, g.Modified), g.Created), uint64(g.Version)), g.Value)
	}
	if header&hasRest != 0 {
		list = appendOptional(appendOptional(appendOptional(appendOptional(list, g.End), g.Record), g.Generated), g.Dropped)
	}
	return list
}

func (r *reader) grant(g *Grant) {
	list := r.list
	header, at := numberAt(list, r.at)
	if *g = (Grant{Status: Status(header &^ hasEscrow >> statusShift), Adds: header&hasEscrow != 0}); g.Status <= Unread {
		g.Timestamp, at = timeAt(list, at)
	}
	if g.Adds {
		at = g.Escrow.readAt(list, at)
	}
	if header&hasItem != 0 {
		var version uint64
		g.Modified, at = timeAt(list, at)
		g.Created, at = timeAt(list, at)
		version, at = numberAt(list, at)
		g.Value, at = bytesAt(list, at)
		g.Version = int64(version)
	}
	if header&hasRest != 0 {
		g.End, at = optionalAt(list, at)
		g.Record, at = optionalAt(list, at)
		g.Generated, at = optionalAt(list, at)
		g.Dropped, at = optionalAt(list, at)
	}
	r.at = at
}

// Grants yields those in a list.
func Grants(list []byte) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		var g Grant
		for r := (&reader{list: list}); r.more(); {
			if r.grant(&g); r.failed() || !yield(g) {
				return
			}
		}
	}
}
