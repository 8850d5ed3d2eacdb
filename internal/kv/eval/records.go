package eval

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// openRecord decodes the answer in a record.
func openRecord(record []byte, answer interface{ UnmarshalVT([]byte) error }) error {
	if _, encoded, ok := steps.OpenRecord(record); !ok || answer.UnmarshalVT(encoded) != nil {
		return fmt.Errorf("%w: a request's record", mvcc.ErrCorrupt)
	}
	return nil
}

// requestRecordID returns the ID of the record that a write's request ID has, under the write's key.
func requestRecordID(requestID []byte) mvcc.RecordID {
	hash := sha256.Sum256(requestID)
	return mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte(hash[:16])}
}

// TransactionRecordID is the ID of a transaction's record, under the key that is spelled like
// its request ID. It is that of the one request ID that no write can have.
var TransactionRecordID = requestRecordID(nil)

// isRare reports whether a record is of a kind that most ranges need not look for. See State.RareUntil.
func isRare(id mvcc.RecordID) bool { return binary.BigEndian.Uint64(id.ID[:]) == 0 }

// UnknownRecord returns a record that answers every transaction of a request ID with "outcome unknown".
func UnknownRecord(requestID []byte, ts int64) mvcc.Record {
	return mvcc.Record{Key: requestID, ID: TransactionRecordID, Timestamp: ts, Data: steps.UnknownRecord()}
}

// RequestRecords calls fn, in the order of their keys, for the records of request IDs that are later than
// a range's RequestThreshold. Their bytes are valid only during the call.
func RequestRecords(v *mvcc.View, threshold int64, fn func(mvcc.Record) error) error {
	return v.Records(func(r mvcc.Record) error {
		if r.ID.Kind != mvcc.NamedRecord || r.Timestamp <= threshold {
			return nil
		}
		return fn(r)
	})
}

// PutRequestRecord stores the record of a request ID, with the timestamp that it has.
func (s *State) PutRequestRecord(b *mvcc.Batch, r mvcc.Record) { s.grow(s.putRecord(b, r)) }

// NoteRequestRecord must be given each record that is stored in any other way. It counts no sizes.
func (s *State) NoteRequestRecord(r mvcc.Record) {
	if s.RequestsSince = mvcc.Earliest(s.RequestsSince, r.Timestamp); isRare(r.ID) {
		s.RareUntil = max(s.RareUntil, r.Timestamp)
	}
}

// putRecord leaves it to its caller to count the size as stored.
func (s *State) putRecord(b *mvcc.Batch, r mvcc.Record) (size int64) {
	before := b.Grown()
	b.PutRecord(r.Key, r.ID, r.Timestamp, r.Data)
	if size = b.Grown() - before; r.ID.Kind == mvcc.AttemptRecord {
		s.addGarbage(mvcc.GarbageSize(r.Key, r.Data), r.Timestamp)
	} else {
		s.NoteRequestRecord(r)
		s.NamedBytes += size
	}
	return size
}
