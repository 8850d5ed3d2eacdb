package raftlog

import (
	"encoding/binary"
)

// A record is a kind and then unsigned varints. All but the last three begin with a
// range's ID.
const (
	// kindState has the index and term before the first entry, and the Meta.
	// Every range has one in the part of the stream that is kept.
	kindState = iota + 1
	// kindReset is a kindState that also discards all entries.
	kindReset
	// kindCommit has a new Meta.Commit.
	kindCommit
	// kindAppend has an index, a term, a count and that many entries, which
	// replace all entries from that index on.
	kindAppend
	// kindMove is like kindAppend, but is a copy of entries that the range
	// already has, and leaves later ones alone.
	kindMove
	// kindDrop forgets the range.
	kindDrop
	// kindStart has the position before which nothing is needed any more.
	kindStart
	// kindStamp has a Stamp, and follows all of a frame's other records but a filler.
	kindStamp
	// kindFiller takes up the rest of a frame.
	kindFiller
)

func appendUvarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// state is the content of a kindState or kindReset record.
type state struct {
	// base is the entry before the first.
	base entryID
	meta Meta
}

type entryID struct{ index, term uint64 }

func appendState(b []byte, kind, id uint64, s state) []byte {
	m := &s.meta
	b = appendUvarints(b, kind, id, s.base.index, s.base.term, m.Replica, m.Term, m.Vote, m.Commit,
		m.Generation, uint64(len(m.Start)))
	return append(b, m.Start...)
}

func appendEntry(b, entry []byte) []byte {
	return append(appendUvarints(b, uint64(len(entry))), entry...)
}

// decoder reads records. After it runs out of sound input it yields zeros.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// bytes returns a part of the input, or nil for an empty one.
func (d *decoder) bytes() []byte {
	n := d.uvarint()
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
	}
	if n == 0 || d.bad {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) state() state {
	return state{
		base: entryID{index: d.uvarint(), term: d.uvarint()},
		meta: Meta{
			Replica: d.uvarint(), Term: d.uvarint(), Vote: d.uvarint(), Commit: d.uvarint(),
			Generation: d.uvarint(), Start: append([]byte(nil), d.bytes()...),
		},
	}
}
