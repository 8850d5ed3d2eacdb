package steps

import (
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// The record of a request ID begins with its format.
const (
	// answerFormat is followed by a fingerprint of the request, and its answer.
	answerFormat = 1
	headerSize   = 1 + 8
	// unknownFormat has no answer. Nobody can tell whether the request has applied.
	unknownFormat = 2
)

// UnknownRecord returns the record of a request whose outcome is unknown.
func UnknownRecord() []byte { return []byte{unknownFormat} }

// IsUnknown reports whether a record is that, or a mark that begins like it.
func IsUnknown(record []byte) bool { return len(record) > 0 && record[0] == unknownFormat }

// AppendRecord appends the record of an answer. A transaction's is a seampb.Outcome, and a write's a seampb.Response.
func AppendRecord(b []byte, fingerprint uint64, answer interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}) []byte {
	size := answer.SizeVT()
	b = binary.LittleEndian.AppendUint64(append(slices.Grow(b, headerSize+size), answerFormat), fingerprint)
	_, _ = answer.MarshalToSizedBufferVT(b[len(b):][:size]) // generated code has no way to fail
	return b[:len(b)+size]
}

// OpenRecord returns the fingerprint and the encoded answer in a record, if it has them.
func OpenRecord(record []byte) (fingerprint uint64, answer []byte, ok bool) {
	if len(record) < headerSize || record[0] != answerFormat {
		return 0, nil, false
	}
	return binary.LittleEndian.Uint64(record[1:]), record[headerSize:], true
}

// A Request is a request ID as one call gives it.
type Request struct {
	Generated bool
	// Date is from before the ID's first use, or 0. Asked is when this call was made.
	Date, Asked int64
}

// A Finding is what a range knows of a request (R32).
type Finding uint8

const (
	// Unseen means that it has not applied.
	Unseen Finding = iota
	// Recorded means that its record has the answer.
	Recorded
	// Forgotten means that it may have applied, and that no call will learn more.
	Forgotten
	// Late means that records have expired since this call was made. A slow clock may explain that.
	Late
)

// Find judges a request by its record, which is nil if it has none. A date can refuse it, and can show nothing else.
func (r Request) Find(record []byte, m *seampb.RequestMemory) Finding {
	switch {
	case IsUnknown(record):
		return Forgotten
	case record != nil:
		return Recorded
	case r.Generated && r.Date < m.Generated: // no earlier cluster can have seen it, so it is never in doubt
		return Forgotten
	case r.Generated:
		return Unseen
	case m.Doubt != 0, r.Date != 0 && r.Date < m.Dated:
		return Forgotten
	case r.Asked < m.Called:
		return Late
	}
	return Unseen
}

// MayHaveLost reports whether the lock's keys may lack what a transaction wrote at a timestamp. A repeat
// of one that wrote to them must then be told that its outcome is unknown, whatever its record says.
func (g *Grant) MayHaveLost(ts int64, m *seampb.RequestMemory) bool {
	return g.Modified != ts && (Doubts(m, ts) || g.Dropped.has(ts))
}

// Doubts reports whether a salvage could not vouch for a range's writes at a timestamp.
func Doubts(m *seampb.RequestMemory, ts int64) bool { return m.Intact < ts && ts <= m.Doubt }

// Periods are those in which a key may lack writes, because a salvage has dropped its lock (R37). Each begins at that
// lock's grant. That of an add lock is empty, since others went on adding beside it.
type Periods []byte

// With adds one.
func (p Periods) With(after, until int64) Periods { return appendTime(appendTime(p, after), until) }

func (p Periods) each(yield func(after, until int64) bool) {
	for next := 0; next < len(p); {
		after, at := timeAt(p, next)
		until, at := timeAt(p, at)
		if next = at; !yield(after, until) {
			return
		}
	}
}

// Name reports whether the lock with a grant was dropped.
func (p Periods) Name(grant int64) bool {
	for after := range p.each {
		if after == grant {
			return true
		}
	}
	return false
}

func (p Periods) has(ts int64) bool {
	for after, until := range p.each {
		if after < ts && ts <= until {
			return true
		}
	}
	return false
}
