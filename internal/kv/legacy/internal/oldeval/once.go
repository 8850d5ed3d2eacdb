package oldeval

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A write applies once, however often it arrives (R3), yet the common write
// leaves no record and looks for none:
//
//   - A first attempt only marks its version with its nonce. If it changed
//     nothing, it may as well not have happened.
//   - A replay looks for that mark. The version is later than the write's birth,
//     which is not before the GC threshold, so no collection has touched it or what it
//     replaced.
//   - A replay that finds nothing is evaluated. Its first attempt may still be on
//     the way, so it leaves a record even if it changed nothing, and raises
//     RecordsUntil, which tells the first attempt to look.
//
// Span deletes, which have no one version, and writes with a request ID, which
// outlast the history, always leave a record. Either way, a write that was born
// before the oldest records that are left is refused: it may have applied already. So is one
// whose request ID may have been forgotten while it was on its way.

// A record is its format, a fingerprint of the write, and the response.
const (
	recordFormat     = 1
	recordHeaderSize = 1 + 8
)

// newRecord returns a record's header, and room for the rest.
func newRecord(fingerprint uint64, size int) []byte {
	record := make([]byte, recordHeaderSize+size)
	record[0] = recordFormat
	binary.LittleEndian.PutUint64(record[1:], fingerprint)
	return record
}

func attemptRecord(born int64, nonce uint64) (id mvcc.RecordID) {
	binary.BigEndian.PutUint64(id.ID[:], uint64(born))
	binary.BigEndian.PutUint64(id.ID[8:], nonce)
	return id
}

func (a *attempt) byNonce(out *oldpb.Response) error {
	w, s := a.w, a.s
	if w.Born < s.GCThreshold {
		return a.refuseAsTooOld(out)
	}
	leavesRecord := w.Replay || a.deletesSpan()
	if !leavesRecord && w.Born > s.RecordsUntil {
		return a.evaluate(out)
	}

	id := attemptRecord(w.Born, w.Nonce)
	if found, err := a.answerFromRecord(id, s.GCThreshold, 0, out); found || err != nil {
		return err
	}
	if !leavesRecord {
		return a.evaluate(out)
	}
	if !a.deletesSpan() {
		if found, err := a.answerFromVersion(out); found || err != nil {
			return err
		}
		s.RecordsUntil = max(s.RecordsUntil, w.Born)
	}
	return a.evaluateAndRecord(id, s.Closed, 0, out)
}

func (a *attempt) byRequestID(proposed Proposal, out *oldpb.Response) error {
	w, s := a.w, a.s
	// A merge takes the later threshold, so even a slow clock must not make a record look old.
	id, threshold, stamp := requestRecordID(w), s.recordThreshold(w.Dated), max(s.Closed, proposed.Latest)
	if w.Dated {
		stamp = s.Closed
	}
	fingerprint := fingerprintOf(w)
	switch found, err := a.answerFromRecord(id, threshold, fingerprint, out); {
	case err != nil:
		return err
	case w.Dated && a.deletesSpan() && s.Lost.doubtPiece(w, found, out.GetTimestamp()):
		return refuse(out, &oldpb.Error{Code: oldpb.Error_BAD_BIRTH, Message: "the span delete is older than a recovery of its keys", GoodBirth: s.Closed})
	case found:
		return nil
	case w.Born < s.earliestCall(w.Dated) && (w.Born != 0 || w.Replay):
		return a.refuseAsTooOld(out)
	case a.sweeps() && a.pieceMayRepeat():
		return refuse(out, &oldpb.Error{Code: oldpb.Error_BAD_BIRTH, Message: "the span delete may be older than a recovery of its keys", GoodBirth: s.Closed})
	case proposed.NamesFull && !w.Dated && !a.continuesSweep():
		return refuse(out, &oldpb.Error{Code: oldpb.Error_REFUSED, Message: "the key has request.max-bytes of request IDs; give new ones a date"})
	}
	return a.evaluateAndRecord(id, stamp, fingerprint, out)
}

// NamesPiece reports whether a write is a span delete with a request ID. Each repeat of the whole
// sends every piece again, one after another, so one that has a record must not wait for holds.
func NamesPiece(w *oldpb.Write) bool {
	return len(w.RequestId) > 0 && w.Txn == nil && w.Mutation.GetKind() == oldpb.Mutation_DELETE_SPAN
}

// repeatsPiece reports whether the write is such a piece, and byRequestID will answer it from a record.
func (a *attempt) repeatsPiece() (bool, error) {
	if !NamesPiece(a.w) {
		return false, nil
	}
	_, found, err := a.b.Record(a.w.Key, requestRecordID(a.w), a.s.recordThreshold(a.w.Dated))
	return found && err == nil, err
}

// recordThreshold returns the time before which the records of request IDs count as gone.
func (s *State) recordThreshold(dated bool) int64 {
	if dated {
		return s.DatedThreshold
	}
	return s.RequestThreshold
}

// earliestCall returns the time from which a call that finds no record of its request ID is no repeat
// that was made in time. That is the ID's date if it has one, and otherwise when the call was made.
func (s *State) earliestCall(dated bool) int64 {
	if dated {
		return s.DatedThreshold
	}
	return max(s.RequestThreshold, s.CallThreshold)
}

func requestRecordID(w *oldpb.Write) mvcc.RecordID {
	id, name := mvcc.RecordID{Kind: mvcc.NamedRecord}, sha256.Sum256(w.RequestId)
	copy(id.ID[:], name[:])
	if w.Dated {
		id.Kind = mvcc.DatedRecord
		binary.BigEndian.PutUint64(id.ID[:], uint64(w.Born)) // so that a key's records expire in their order
	}
	return id
}

func (a *attempt) refuseAsTooOld(out *oldpb.Response) error {
	return refuse(out, &oldpb.Error{Code: oldpb.Error_BAD_BIRTH, Message: "the write is older than the range's memory of writes", GoodBirth: a.s.Closed})
}

func refuse(out *oldpb.Response, why *oldpb.Error) error {
	if out != nil {
		out.Error = why
	}
	return nil
}

// fingerprintOf hashes what a write asks for. It is stored, so it does not rest
// on a protobuf encoding, which may change.
//
// A span delete's record speaks for other keys than its own. Whoever may write just that one
// could find a write with any hash of the quick kind, so the two kinds differ in their first bit.
func fingerprintOf(w *oldpb.Write) uint64 {
	if w.Mutation.Kind == oldpb.Mutation_DELETE_SPAN {
		sum := sha256.Sum256(w.Mutation.End)
		return binary.BigEndian.Uint64(sum[:]) | 1<<63
	}
	var h hasher
	h.flag(w.WantPrevious)
	for m := w.Mutation; m != nil; m = m.Otherwise {
		h.numbers(int64(m.Kind), m.Delta, m.GetFloor(), int64(len(m.Conditions)))
		h.flag(m.Floor != nil)
		h.bytes(m.Value)
		h.bytes(m.End)
		for _, c := range m.Conditions {
			h.numbers(int64(c.Target), int64(c.Relation), c.Number)
			h.bytes(c.Value)
		}
	}
	return h.sum &^ (1 << 63)
}

func (a *attempt) answerFromRecord(id mvcc.RecordID, threshold int64, fingerprint uint64, out *oldpb.Response) (bool, error) {
	record, found, err := a.b.Record(a.w.Key, id, threshold)
	if !found || err != nil {
		return false, err
	}
	a.s.Handled += int64(len(record) &^ 1023) // rounded, so that an error's wording cannot count
	if out == nil {
		return true, nil
	}
	return true, decodeRecord(record, fingerprint, out)
}

func decodeRecord(record []byte, fingerprint uint64, out *oldpb.Response) error {
	if len(record) < recordHeaderSize || record[0] != recordFormat {
		return fmt.Errorf("%w: the header of a write's record", mvcc.ErrCorrupt)
	}
	if binary.LittleEndian.Uint64(record[1:]) != fingerprint {
		out.Error = invalid("the request ID was already used for a different write to this key")
		return nil
	}
	if err := out.UnmarshalVT(record[recordHeaderSize:]); err != nil {
		return fmt.Errorf("%w: a write's record: %v", mvcc.ErrCorrupt, err)
	}
	return nil
}

// answerFromVersion repeats the answer of a first attempt that changed the key.
func (a *attempt) answerFromVersion(out *oldpb.Response) (bool, error) {
	ts, err := a.b.FindNonce(a.w.Key, a.w.Nonce, a.w.Born)
	if ts == 0 || err != nil {
		return false, err
	}
	previous, err := a.b.Get(a.w.Key, ts-1, a.s.Tombstones)
	if a.s.Handled += int64(len(previous.Value)); err != nil || out == nil {
		return true, err
	}
	o := decide(a.w.Mutation, previous)
	o.report(a.w, previous, ts, out)
	return true, nil
}

func (a *attempt) evaluateAndRecord(id mvcc.RecordID, ts int64, fingerprint uint64, out *oldpb.Response) error {
	var response oldpb.Response // without the tag, which belongs to one attempt
	if err := a.evaluate(&response); err != nil {
		return err
	}
	record := newRecord(fingerprint, response.SizeVT())
	if _, err := response.MarshalToSizedBufferVT(record[recordHeaderSize:]); err != nil {
		return err
	}
	if a.putRecord(a.w.Key, id, ts, record); out == nil {
		return nil
	}
	return decodeRecord(record, fingerprint, out)
}

func (a *attempt) putRecord(key []byte, id mvcc.RecordID, ts int64, record []byte) {
	s, before := a.s, a.b.Grown()
	a.b.PutRecord(key, id, ts, record)
	switch size := a.b.Grown() - before; id.Kind {
	case mvcc.AttemptRecord:
		s.addGarbage(mvcc.GarbageSize(key, record), ts)
	case mvcc.NamedRecord:
		if s.RequestsSince = mvcc.Earliest(s.RequestsSince, ts); isTrace(id) {
			s.TraceBytes += size
		} else {
			s.NamedBytes += size
		}
	case mvcc.DatedRecord:
		s.DatedBytes, s.RequestsSince = s.DatedBytes+size, mvcc.Earliest(s.RequestsSince, ts)
		s.DatedSince = mvcc.Earliest(s.DatedSince, ts)
	}
}
