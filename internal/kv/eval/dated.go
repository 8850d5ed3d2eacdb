package eval

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Store format 13 kept a dated request ID apart, with its date in place of the first half of its hash.
// A busy key dropped such records early. What is left of either lasts for request.keep after an upgrade.

// droppedMark is the record of a key that has dropped some, up to its timestamp.
var droppedMark = mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{15: 2}}

// secondHalf returns all that such a record has of a request ID's hash.
func secondHalf(id mvcc.RecordID) mvcc.RecordID {
	clear(id.ID[:8])
	id.Kind = mvcc.NamedRecord
	return id
}

// Undate returns a dated record of format 13 as one that its request ID alone will find.
func Undate(r mvcc.Record) mvcc.Record {
	if r.ID = secondHalf(r.ID); r.ID == secondHalf(TransactionRecordID) {
		r.ID = TransactionRecordID
	}
	return r
}

// EndDated returns the time up to which a range has dropped dated records early, or 0. It did that only while it had one
// key, which is marked. Even once the doubt is cleared, a new ID needs a date there, until those would have expired anyway.
func (s *State) EndDated(b *mvcc.Batch, bounds keys.Span) (dropped int64) {
	if s.DatedThreshold <= s.RequestThreshold {
		return 0
	}
	s.PutRequestRecord(b, mvcc.Record{Key: bounds.Start, ID: droppedMark, Timestamp: s.DatedThreshold, Data: steps.UnknownRecord()})
	return s.DatedThreshold
}
