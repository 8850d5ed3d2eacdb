package mvcc

import (
	"slices"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// RecordID names one of a key's records. A record is a note that a write was
// applied; it is stored with the key, and so goes wherever the key goes.
type RecordID struct {
	Kind RecordKind
	ID   [recordIDSize]byte
}

// RecordKind says which of garbage collection's thresholds a record expires with.
type RecordKind byte

// The kinds of record.
const (
	AttemptRecord RecordKind = iota // with GCThreshold
	NamedRecord                     // with RequestThreshold
	DatedRecord                     // with DatedThreshold; only store format 13 made them
)

// FleetingRecordID names the record of what a transaction wrote to a key, and then deleted.
var FleetingRecordID = RecordID{AttemptRecord, [recordIDSize]byte([]byte("fleeting changes"))}

// recordKinds has the stored kind of each RecordKind.
var recordKinds = [...]byte{kindAttempt, kindRequest, kindDated}

func appendRecordKey(dst, key []byte, id RecordID, ts int64) []byte {
	return appendTimestamp(append(appendKey(dst, key, recordKinds[id.Kind]), id.ID[:]...), ts)
}

// Record is one that is stored under a key.
type Record struct {
	Key       []byte
	ID        RecordID
	Timestamp int64
	Data      []byte
}

// Records calls fn for every record, expired or not. Their bytes are valid only during the call.
func (v *View) Records(fn func(Record) error) error {
	for ok := v.it.First(); ok; ok = v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return err
		}
		kind := slices.Index(recordKinds[:], e.kind)
		if kind < 0 {
			continue
		}
		r := Record{Key: appendUserKey(nil, e.owner), ID: RecordID{Kind: RecordKind(kind)}, Timestamp: e.timestamp}
		copy(r.ID.ID[:], v.it.Key()[len(e.owner)+1:])
		if r.Data, err = v.it.ValueAndErr(); err != nil {
			return err
		}
		if err := fn(r); err != nil {
			return err
		}
	}
	return v.it.Error()
}

// PutRecord stores a record. It does not overwrite an expired one of the same
// name, which garbage collection may be about to delete.
func (b *Batch) PutRecord(key []byte, id RecordID, ts int64, data []byte) {
	b.stored = appendRecordKey(b.stored[:0], key, id, ts)
	b.changes.Add(buffer.Set, entryHash(b.stored), b.stored, data)
	b.grown += entrySize(len(b.stored), len(data))
}

// Record returns the newest record with an ID, if it is later than after. The
// data is valid until the next read from b.
func (b *Batch) Record(key []byte, id RecordID, after int64) (data []byte, ok bool, err error) {
	b.Target = appendRecordKey(b.Target[:0], key, id, never)
	hash := entryHash(b.Target)
	ts, settled, err := b.seekOwn(hash)
	if !settled {
		ts, err = b.lookUp(b.e, hash)
	}
	if err != nil && b.inHole(key) {
		return nil, false, nil
	}
	return b.Found, ts > max(after, 0), err
}
