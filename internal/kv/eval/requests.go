package eval

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A request ID has one record, which is found by the ID alone and is kept for request.keep (R32). A request
// that finds none is new, unless its record may be gone. Its date can show that, and can show nothing else.
//
// A write's record is under its key, and no split can part those. So a key that has too many spills: it sends
// new IDs away, to be made as transactions, whose records have a key each. It keeps a mark of that
// for as long as it would have kept their records, so that it sends their repeats the same way.

// spillMark is the record of a key that has sent request IDs away, up to its timestamp.
var spillMark = mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{15: 1}}

// spillLead is how far ahead a mark is stamped, so that a busy key needs few.
const spillLead = int64(time.Minute)

// A request is a request ID as one call gives it.
type request struct {
	key []byte
	id  mvcc.RecordID
	// date is from before the ID's first use, or 0. asked is when this call was made.
	date, asked int64
}

// A finding is what a range knows of a request.
type finding int

const (
	// unseen means that it has not applied.
	unseen finding = iota
	recorded
	// forgotten means that it may have applied, and that no call will learn more.
	forgotten
	// late means that records have expired since this call was made.
	late
	// spilled means that its record, if it has one, is a transaction's.
	spilled
)

// find returns the record too, if there is one. That is valid until the next read.
func (a *attempt) find(r request) (_ finding, record []byte, err error) {
	s := a.s
	has := func(id mvcc.RecordID, after int64) (found bool) {
		if err == nil {
			record, found, err = a.b.Record(r.key, id, after)
		}
		return found && err == nil
	}
	hasRare := func(id mvcc.RecordID) bool {
		return s.RareUntil > s.RequestThreshold && r.id != TransactionRecordID && has(id, s.RequestThreshold)
	}
	f := unseen
	switch {
	case r.id == generatedRecordID: // which no earlier cluster can have seen, so it is never in doubt
		if has(r.id, s.GCThreshold) {
			f = recorded
		} else if r.date < s.GCThreshold {
			f = forgotten
		}
	case has(r.id, s.RequestThreshold), hasRare(secondHalf(r.id)):
		if f = recorded; len(record) == 1 && record[0] == unknownFormat {
			f = forgotten
		}
	case s.InDoubt(), r.date != 0 && r.date < max(s.RequestThreshold, s.DatedThreshold), r.date == 0 && hasRare(droppedMark):
		f = forgotten
	case r.asked < s.earliestCall():
		f = late
	case hasRare(spillMark):
		f = spilled
	}
	return f, record, err
}

// earliestCall returns the time from which a call that finds no record is no repeat that was made in time.
func (s *State) earliestCall() int64 { return max(s.RequestThreshold, s.CallThreshold) }

// request returns that of a write which is no step of a transaction.
func (a *attempt) request() request {
	r := request{a.w.Key, requestRecordID(a.w.RequestId), a.w.Date, a.w.Born}
	if r.asked == 0 && !a.w.Replay { // it says nothing of its age
		r.asked = a.s.Closed
	}
	return r
}

// stamp returns the time from which a new record ages. A merge takes the later
// threshold, so even a slow clock must not make a record look old.
func (a *attempt) stamp() int64 { return max(a.s.Closed, a.proposed.Latest, a.w.Date+1) }

func (a *attempt) byRequestID(out *seampb.Response) error {
	r := a.request()
	switch f, record, err := a.find(r); {
	case err != nil:
		return err
	case f == recorded:
		return a.answerWith(record, fingerprintOf(a.w), out)
	case f == forgotten:
		return refuse(out, &seampb.Error{Code: seampb.Error_FORGOTTEN, Message: seampb.WhyForgotten})
	case f == late:
		return a.refuseAsTooOld(out)
	case !a.deletesSpan() && (f == spilled || a.proposed.Spills):
		return a.spill(out)
	case a.proposed.NamesFull:
		return refuse(out, &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.WhyNamesFull})
	}
	return a.evaluateAndRecord(r.id, a.stamp(), fingerprintOf(a.w), out)
}

func (a *attempt) spill(out *seampb.Response) error {
	_, marked, err := a.b.Record(a.w.Key, spillMark, a.stamp())
	if err != nil {
		return err
	}
	if !marked {
		a.s.putRecord(a.b, mvcc.Record{Key: a.w.Key, ID: spillMark, Timestamp: a.stamp() + spillLead, Data: []byte{unknownFormat}})
	}
	return refuse(out, &seampb.Error{Code: seampb.Error_SPILL, Message: "the key has had request.max-bytes of request IDs, and takes new ones only in transactions"})
}

// NamesPiece reports whether a write is a span delete with a request ID. Each repeat of the whole
// sends every piece again, one after another, so one that has a record must not wait for holds.
func NamesPiece(w *seampb.Write) bool {
	return len(w.RequestId) > 0 && w.Txn == nil && w.Mutation.GetKind() == seampb.Mutation_DELETE_SPAN
}

// repeatsPiece reports whether the write is such a piece, and byRequestID will answer it from a record.
func (a *attempt) repeatsPiece() (bool, error) {
	if !NamesPiece(a.w) {
		return false, nil
	}
	f, _, err := a.find(a.request())
	return f == recorded, err
}

// generatedRecordID is TransactionRecordID for an ID that a client has made up. It expires with the history.
var generatedRecordID = mvcc.RecordID{Kind: mvcc.AttemptRecord, ID: TransactionRecordID.ID}

func nameRecordID(name *seampb.Name) mvcc.RecordID {
	if name.Generated {
		return generatedRecordID
	}
	return TransactionRecordID
}

// lookUpName says in reply why a transaction's request ID cannot be used, if it cannot.
func (a *attempt) lookUpName(l *seampb.Leg, reply *seampb.TxnReply) error {
	f, record, err := a.find(request{l.Key, nameRecordID(l.Name), l.Name.Date, cmp.Or(a.w.Txn.Asked, a.w.Born)})
	switch {
	case err != nil:
	case f == recorded:
		a.s.Handled += int64(len(record))
		var fingerprint uint64
		reply.Status = seampb.TxnReply_REPLAY
		if reply.Outcome, fingerprint, err = decodeOutcome(record); fingerprint != l.Name.Fingerprint {
			reply.Status, reply.Outcome = seampb.TxnReply_REUSED, nil
		}
	case f == forgotten:
		reply.Status = seampb.TxnReply_FORGOTTEN
	case f == late:
		reply.Status = seampb.TxnReply_LATE
	case a.proposed.NamesFull && !l.Name.Generated:
		reply.Status = seampb.TxnReply_NAMES_FULL
	}
	return err
}

func (a *attempt) recordName(l *seampb.Leg, decided *seampb.Outcome) {
	a.s.putRecord(a.b, OutcomeRecord(l, decided, a.stamp()))
}

// tell answers a write that only asks what became of a request ID.
func (a *attempt) tell(out *seampb.Response) error {
	if out == nil {
		return nil
	}
	switch f, record, err := a.find(a.request()); {
	case err != nil:
		return err
	case f == recorded:
		out.Request, err = statusIn(record, len(a.w.RequestId) == 0)
		return err
	case f == spilled:
		return refuse(out, &seampb.Error{Code: seampb.Error_SPILL, Message: "the key has had its request IDs kept by transactions"})
	case f == unseen:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_ABSENT}
	default:
		out.Request = &seampb.RequestStatus{State: seampb.RequestStatus_UNKNOWN}
	}
	return nil
}

func statusIn(record []byte, ofTransaction bool) (*seampb.RequestStatus, error) {
	status := func(declined bool, ts int64) *seampb.RequestStatus {
		if declined {
			return &seampb.RequestStatus{State: seampb.RequestStatus_DECLINED, Timestamp: ts}
		}
		return &seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Timestamp: ts}
	}
	if ofTransaction {
		decided, _, err := decodeOutcome(record)
		if err != nil {
			return nil, err
		}
		return status(decided.Declined() != nil || decided.FirstFailed(1) != nil, decided.Timestamp), nil
	}
	var answer seampb.Response
	_, err := openRecord(record, &answer)
	return status(answer.Error != nil || answer.BelowFloor || answer.Skipped > 0, answer.Timestamp), err
}
