package eval

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A request ID has one record, which is found by the ID alone and is kept for request.keep (R32). A request
// that finds none is new, unless its record may be gone. Its date can show that, and can show nothing else.
//
// A write's record is under its key, and no split can part those. So a key that has too many spills: it sends
// new IDs away, to be made as transactions, whose records have a key each. It keeps a mark of that
// for as long as it would have kept their records, so that it sends their repeats the same way.

// spillMark is the record of a key that has sent request IDs away, up to its timestamp.
var spillMark = mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{15: 1}}

// markLead is how far ahead a mark is stamped, so that a busy key needs few.
const markLead = int64(time.Minute)

// record returns a key's record, or nil if it has none that counts. It is valid until the next read.
func (a *attempt) record(key []byte, id mvcc.RecordID) ([]byte, error) {
	after := a.s.RequestThreshold
	if id.Kind == mvcc.AttemptRecord {
		after = a.s.GCThreshold
	} else if isRare(id) && a.s.RareUntil <= after {
		return nil, nil
	}
	record, found, err := a.b.Record(key, id, after)
	if !found {
		return nil, err
	}
	return record, err
}

// memory says in m how far the range's records can be relied on.
func (a *attempt) memory(m *seampb.RequestMemory) *seampb.RequestMemory {
	s := a.s
	m.Generated, m.Dated, m.Called, m.Full = s.GCThreshold, max(s.RequestThreshold, s.DatedThreshold), max(s.RequestThreshold, s.CallThreshold), a.proposed.NamesFull
	if s.InDoubt() {
		m.Doubt, m.Intact = s.Doubt, s.Intact
	}
	return m
}

// find says what the range knows of a write's request ID, and gives its record until the next read.
// If spilled is set, the ID has no record here, but may have one as a transaction's.
func (a *attempt) find(id mvcc.RecordID) (f steps.Finding, record []byte, spilled bool, err error) {
	w := a.w
	look := func(id mvcc.RecordID) (record []byte) {
		if err == nil {
			record, err = a.record(w.Key, id)
		}
		return record
	}
	ofWrite := id != TransactionRecordID
	if record = look(id); record == nil && ofWrite {
		record = look(secondHalf(id))
	}
	if w.Subject != nil && leavesOut(record, w.Subject.Key) { // nothing in the answer may show that it is there
		record = nil
	}
	r := steps.Request{Date: w.Date, Asked: w.Born}
	if r.Asked == 0 && !w.Replay { // it says nothing of its age
		r.Asked = a.s.Closed
	}
	if f = r.Find(record, a.memory(new(seampb.RequestMemory))); record == nil && ofWrite && w.Date == 0 && look(droppedMark) != nil {
		f = steps.Forgotten
	}
	if f == steps.Recorded && a.deletesSpan() && a.doubtsPiece(record) {
		f = steps.Forgotten
	}
	spilled = f == steps.Unseen && ofWrite && look(spillMark) != nil
	return f, record, spilled, err
}

// stamp returns the time from which a new record ages. A merge takes the later
// threshold, so even a slow clock must not make a record look old.
func (a *attempt) stamp(date int64) int64 { return max(a.s.Closed, a.proposed.Latest, date+1) }

func (a *attempt) byRequestID(out *seampb.Response) error {
	id := requestRecordID(a.w.RequestId)
	a.b.PrefetchRecord(a.w.Key, id)
	fingerprint := fingerprintOf(a.w) // meanwhile
	switch f, record, spilled, err := a.find(id); {
	case err != nil:
		return err
	case f == steps.Recorded:
		err := a.answerWith(record, fingerprint, out)
		if out != nil && a.deletesSpan() {
			out.Replayed, out.Request = true, a.unprovedPiece(out)
		}
		return err
	case f == steps.Forgotten:
		return refuse(out, &seampb.Error{Code: seampb.Error_FORGOTTEN, Message: seampb.WhyForgotten})
	case f == steps.Late:
		return a.refuseAsTooOld(out)
	case !a.deletesSpan() && (spilled || a.proposed.Spills):
		return a.spill(out)
	case a.proposed.NamesFull:
		return refuse(out, &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.WhyNamesFull})
	}
	return a.evaluateAndRecord(id, a.stamp(a.w.Date), fingerprint, out)
}

func (a *attempt) spill(out *seampb.Response) error {
	_, marked, err := a.b.Record(a.w.Key, spillMark, a.stamp(a.w.Date))
	if err != nil {
		return err
	}
	if !marked {
		a.s.putRecord(a.b, mvcc.Record{Key: a.w.Key, ID: spillMark, Timestamp: a.stamp(a.w.Date) + markLead, Data: steps.UnknownRecord()})
	}
	return refuse(out, &seampb.Error{Code: seampb.Error_SPILL, Message: WhySpilled})
}

// WhySpilled comes with Error_SPILL.
const WhySpilled = "the key has had request.max-bytes of request IDs, and takes new ones only in transactions"

// MaySpill reports whether Spills could be true of a write at a time.
func (s *State) MaySpill(w *seampb.Write, latest int64) bool {
	return s.RareUntil > max(s.Closed, latest) && len(w.RequestId) > 0 && !w.Asks && w.Mutation.GetKind() != seampb.Mutation_DELETE_SPAN
}

// Spills reports whether applying a write would only send it away, as it would in every later state until its call is late.
// That needs no entry, since a key takes no new ID while it has a mark.
func Spills(b *mvcc.Batch, s *State, latest int64, w *seampb.Write) (bool, error) {
	a := attempt{b: b, s: s, proposed: Proposal{Latest: max(latest, w.Born)}, w: w}
	_, marked, err := b.Record(w.Key, spillMark, a.stamp(w.Date))
	if !marked || err != nil {
		return false, err
	}
	_, _, spilled, err := a.find(requestRecordID(w.RequestId))
	return spilled && err == nil, err
}

// NamesPiece reports whether a write is a span delete with a request ID. Each repeat of the whole
// sends every piece again, one after another, so one that has a record must not wait for locks.
func NamesPiece(w *seampb.Write) bool {
	return len(w.RequestId) > 0 && w.Mutation.GetKind() == seampb.Mutation_DELETE_SPAN
}

// doubtsPiece reports whether a piece's record may be from a deposed leader's log (R37). The next piece's
// request ID is derived from its timestamp, so a repeat that went by a wrong one would delete the rest again.
// A doubt that has no beginning is an upgrade's, which took nothing from a log's tail.
func (a *attempt) doubtsPiece(record []byte) bool {
	var answer seampb.Response
	err := openRecord(record, &answer)
	return err == nil && a.s.Intact != 0 && steps.Doubts(a.memory(new(seampb.RequestMemory)), answer.Timestamp) // answerWith reports the error
}

// repeatsPiece reports whether the write is such a piece, and byRequestID will answer it from a record.
func (a *attempt) repeatsPiece() (bool, error) {
	if !NamesPiece(a.w) {
		return false, nil
	}
	f, _, _, err := a.find(requestRecordID(a.w.RequestId))
	return f == steps.Recorded, err
}

// generatedRecordID is TransactionRecordID for an ID that a client has made up. It expires with the history.
var generatedRecordID = mvcc.RecordID{Kind: mvcc.AttemptRecord, ID: TransactionRecordID.ID}

func recordIDOf(kind steps.Kind) mvcc.RecordID {
	if kind == steps.Generated {
		return generatedRecordID
	}
	return TransactionRecordID
}

// tell answers a write that only asks what became of a request ID.
func (a *attempt) tell(out *seampb.Response) error {
	if out == nil {
		return nil
	} else if a.w.AsksAboutEffect() {
		return a.tellOfEffect(out)
	}
	switch f, record, spilled, err := a.find(requestRecordID(a.w.RequestId)); {
	case err != nil:
		return err
	case f == steps.Recorded && len(a.w.RequestId) == 0:
		if out.Request, err = statusOfTransaction(record, a.w.Subject); err == nil && out.Request.Effects == nil {
			out.Request.Effects = a.mayHaveChanged(keys.Span{}, out.Request.Timestamp)
		}
		return err
	case f == steps.Recorded:
		if out.Request, err = a.statusOfWrite(record); len(out.Request.GetResume()) > 0 && !a.doubtsPiece(record) {
			out.Resume = out.Request.Resume // a repeat may go on there without sending this piece
		}
		if err == nil && isOfPiece(record) { // a last piece's does not say where it ended
			out.Request.Effects = a.mayHaveChanged(keys.Span{Start: a.w.Key, End: out.Request.Resume}, out.Request.Timestamp)
		}
		return err
	case spilled:
		return refuse(out, &seampb.Error{Code: seampb.Error_SPILL, Message: "the key has had its request IDs kept by transactions"})
	case f == steps.Late: // its node's clock may only be behind
		return a.refuseAsTooOld(out)
	case f == steps.Unseen:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_ABSENT}
	default:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN}
	}
	return nil
}

// statusOfWrite reads the record of a write's request ID.
func (a *attempt) statusOfWrite(record []byte) (*seampb.RequestStatus, error) {
	var answer seampb.Response
	switch err := openRecord(record, &answer); {
	case err != nil:
		return nil, err
	case len(answer.Resume) > 0:
		return &seampb.RequestStatus{State: seampb.RequestStatus_PARTIAL, Timestamp: answer.Timestamp, Resume: answer.Resume}, nil
	case answer.Error != nil, answer.BelowFloor, answer.AboveCeiling:
		return decided(false, answer.Timestamp), nil
	case answer.Skipped == 0, answer.RanOtherwise, answer.Total != 0:
		return decided(true, answer.Timestamp), nil
	}
	// A record from before version.Strict does not say whether a later mutation ran. A version of its time shows that one did.
	left, err := a.b.Get(a.w.Key, answer.Timestamp, a.s.Tombstones)
	return decided(left.Timestamp == answer.Timestamp, answer.Timestamp), err
}

// statusOfTransaction reads a transaction's. That of a write which has spilled nests each mutation in the one before.
func statusOfTransaction(record []byte, subject *seampb.Subject) (*seampb.RequestStatus, error) {
	var o seampb.Outcome
	if err := openRecord(record, &o); err != nil {
		return nil, err
	} else if subject != nil {
		return &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN, NamesKey: o.Effects != nil}, nil
	}
	status := decided(o.Declined() == nil && (o.FirstFailed(1) == nil || o.NestedHeld), o.Timestamp)
	status.Effects = o.Effects
	return status, nil
}

func decided(applied bool, ts int64) *seampb.RequestStatus {
	if applied {
		return &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Timestamp: ts}
	}
	return &seampb.RequestStatus{State: seampb.RequestStatus_DECLINED, Timestamp: ts}
}
