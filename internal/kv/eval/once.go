package eval

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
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

func attemptRecord(born int64, nonce uint64) (id mvcc.RecordID) {
	binary.BigEndian.PutUint64(id.ID[:], uint64(born))
	binary.BigEndian.PutUint64(id.ID[8:], nonce)
	return id
}

func (a *attempt) byNonce(out *seampb.Response) error {
	w, s := a.w, a.s
	if w.Born < s.GCThreshold {
		return a.refuseAsTooOld(out)
	}
	leavesRecord := w.Replay || a.deletesSpan()
	if !leavesRecord && w.Born > s.RecordsUntil {
		return a.evaluate(out)
	}

	id := attemptRecord(w.Born, w.Nonce)
	if record, found, err := a.b.Record(w.Key, id, s.GCThreshold); err != nil {
		return err
	} else if found {
		return a.answerWith(record, 0, out)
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

func (a *attempt) refuseAsTooOld(out *seampb.Response) error {
	return refuse(out, &seampb.Error{Code: seampb.Error_BAD_BIRTH, Message: "the write is older than the range's memory of writes", GoodBirth: a.s.Closed})
}

func refuse(out *seampb.Response, why *seampb.Error) error {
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
func fingerprintOf(w *seampb.Write) uint64 {
	if w.Mutation.Kind == seampb.Mutation_DELETE_SPAN {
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
		if m.Ceiling != nil { // only then, so that older records still match
			h.numbers(*m.Ceiling)
		}
		for _, c := range m.Conditions {
			h.numbers(int64(c.Target), int64(c.Relation), c.Number)
			h.bytes(c.Value)
		}
	}
	return h.sum &^ (1 << 63)
}

// answerWith repeats the answer in a record.
func (a *attempt) answerWith(record []byte, fingerprint uint64, out *seampb.Response) error {
	a.s.Handled += int64(len(record) &^ 1023) // rounded, so that an error's wording cannot count
	if out == nil {
		return nil
	}
	return decodeRecord(record, fingerprint, out)
}

func decodeRecord(record []byte, fingerprint uint64, out *seampb.Response) error {
	if recorded, _, ok := steps.OpenRecord(record); ok && recorded != fingerprint {
		return refuse(out, &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: "the request ID was already used for a different write to this key", Reused: true})
	}
	return openRecord(record, out)
}

// answerFromVersion repeats the answer of a first attempt that changed the key.
func (a *attempt) answerFromVersion(out *seampb.Response) (bool, error) {
	ts, err := a.b.FindNonce(a.w.Key, a.w.Nonce, a.w.Born)
	if ts == 0 || err != nil {
		return false, err
	}
	previous, err := a.b.Get(a.w.Key, ts-1, a.s.Tombstones)
	if a.s.Handled += int64(len(previous.Value)); err != nil || out == nil {
		return true, err
	}
	o := decide(a.w.Mutation, previous)
	o.report(a, previous, ts, out)
	return true, nil
}

// A draftRecord is the memory in which an answer is made into a record, which the batch copies.
type draftRecord struct {
	response seampb.Response // without the tag, which belongs to one attempt
	item     seampb.Item
	value    [384]byte
	record   [512]byte
}

var draftRecords = sync.Pool{New: func() any { return new(draftRecord) }}

func (a *attempt) evaluateAndRecord(id mvcc.RecordID, ts int64, fingerprint uint64, out *seampb.Response) error {
	draft, item := draftRecords.Get().(*draftRecord), a.proposed.Item
	defer draftRecords.Put(draft)
	draft.response, draft.item, a.proposed.Item = seampb.Response{}, seampb.Item{Value: draft.value[:0]}, &draft.item
	if err := a.evaluate(&draft.response); err != nil {
		return err
	}
	if !a.proposed.Strict {
		omitStrict(&draft.response)
	}
	record := steps.AppendRecord(draft.record[:0], fingerprint, &draft.response)
	if a.s.putRecord(a.b, mvcc.Record{Key: a.w.Key, ID: id, Timestamp: ts, Data: record}); out == nil {
		return nil
	}
	if draft.response.Item != nil && item != nil {
		*item, out.Item = seampb.Item{}, item
	}
	return decodeRecord(record, fingerprint, out)
}

// omitStrict leaves of an answer what a replica from before version.Strict records of it.
func omitStrict(answer *seampb.Response) {
	if answer.RanOtherwise = false; answer.Error != nil {
		answer.Timestamp, answer.Error.Declined = 0, seampb.Decline_UNSPECIFIED
	}
}
