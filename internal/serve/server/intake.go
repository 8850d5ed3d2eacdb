package server

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
)

const (
	// A group is submitted once it has groupParts requests and questions, or groupBytes of them as they came.
	groupParts, groupBytes = 256, 32 << 10
	// readGroup is a few hundred microseconds of work, enough to be worth another core.
	readGroup = 64
)

// intake is a stream's reader. It takes the batches in order, and submits their parts in groups.
//
// A client sends a batch whenever it has anything, so they are small however far behind the node is. Taken one by one
// they would cost the most just then, and none would be large enough to share with another core. So those that are waiting are joined.
//
// A group may be many times the size that it came in, and is not charged. So the reader never waits with one in hand.
type intake struct {
	st       *stream
	sequence uint64
	// framed is set if the reader may send responses itself.
	framed bool

	requests  []arena.Request
	questions []question
	bytes     int
	// pinged is set by an empty batch, which asks for a sign of life.
	pinged bool
	// split is set once a group has been submitted, until the next are gathered.
	split bool
	pace  pace

	// The rest is only memory to use again.
	reads, writes []arena.Request
	asked         seampb.Question
	words         []seampb.Word
}

// run returns why the stream takes no more requests.
func (in *intake) run(conn batches) error {
	st := in.st
	for {
		if err := st.awaitRoom(); err != nil {
			return err
		}
		in.split = false
		err := conn.next(in)
		for err == nil && conn.waiting() {
			err = conn.next(in)
		}
		err = cmp.Or(err, in.submit(true))
		conn.release()
		if st.turn.End(); err == nil {
			err = st.answer(conn)
		}
		if err != nil {
			return err
		}
		in.rest()
	}
}

// begin comes before the parts of a batch.
func (in *intake) begin(sequence uint64, parts int) error {
	// A first attempt that came twice would apply twice (R3).
	if in.sequence++; sequence != in.sequence && sequence != 0 {
		return status.Errorf(codes.Unavailable, "batch %d came in the place of batch %d", sequence, in.sequence)
	}
	in.pinged = in.pinged || parts == 0
	return nil
}

func (in *intake) addRequest(req arena.Request, bytes int) {
	in.requests, in.bytes = append(in.requests, req), in.bytes+bytes
}

func (in *intake) addQuestion(q *seampb.Question) {
	in.questions = append(in.questions, question{q.GetTag(), q.GetRange()})
}

func (in *intake) full() bool {
	return len(in.requests)+len(in.questions) >= groupParts || in.bytes >= groupBytes
}

// submit empties the group. last is set if the reader will next see to the responses.
func (in *intake) submit(last bool) error {
	st, err := in.st, in.st.ctx.Err()
	if err == nil {
		st.mu.Lock()
		st.holding, st.pinged = in.framed && last && !in.split && len(in.requests) <= readGroup, st.pinged || in.pinged
		st.mu.Unlock()
		in.pace.requests += len(in.requests)
		in.pace.urgent = in.pace.urgent || !last || in.bytes >= groupBytes/2
		in.witness()
		in.sort()
		st.submit(in.writes, true)
		st.submit(in.reads, false)
	}
	clear(in.requests)
	clear(in.reads)
	clear(in.writes)
	in.requests, in.reads, in.writes, in.questions = in.requests[:0], in.reads[:0], in.writes[:0], in.questions[:0]
	in.bytes, in.pinged, in.split = 0, false, true
	return err
}

// sort divides requests into writes and the rest. It deals itself with those that
// are forbidden, or to be coordinated or relayed.
func (in *intake) sort() {
	st := in.st
	for i, req := range in.requests {
		err := st.permit(req.Request)
		if about := req.Write.GetSubject().GetKey(); len(about) > 0 && !req.Mixed() && req.Write.Kind() == seampb.QuestionWrite {
			err = st.grant.MayLock(keys.Only(about)) // it learns nothing of a transaction that leaves that key out
		}
		if (req.Write.GetStep() != nil || req.AboutSession() || req.Write.AsksAboutEffect()) && !st.mayBeNode() {
			if err == nil { // or it has been noted
				st.grant.Refused("write", errStep)
			}
			err = errStep
		}
		if req.Write.GetStep() != nil || req.Read.GetFix() != nil {
			in.pace.urgent = true
		}
		doubted := st.grant.InDoubt() && needsJudgment(req.Request)
		if isAction(req.Request) && (err != nil || !doubted) {
			st.s.logAction(st.ctx, "RangeOp", req.RangeOp, err)
		}
		switch {
		case err != nil:
			st.s.refuse(in.requests[i:i+1], &outlet{st: st}, seampb.Error_REFUSED, err.Error())
		case len(req.Write.GetRequestId()) > 0 && req.Write.Born == 0 && req.Write.Kind() == seampb.MutationWrite:
			// Nothing would show that it was on its way while its ID's record expired.
			st.s.refuse(in.requests[i:i+1], &outlet{st: st}, seampb.Error_INVALID_ARGUMENT, "a write with a request ID needs the time of its birth")
		case req.Txn != nil, req.AboutSession():
			st.coordinate(req.Request)
		case doubted: // its client asks again, or elsewhere
			st.s.refuse(in.requests[i:i+1], &outlet{st: st}, seampb.Error_UNAVAILABLE, certs.ErrInDoubt.Error())
		case req.Write != nil:
			in.writes = append(in.writes, req)
		case isAction(req.Request):
			if t := st.admit(in.requests[i:i+1], false); t != nil {
				go t.submitAction(req)
			}
		case req.Read.GetRelay() && st.s.cfg.Relay != nil:
			if t := st.admit(in.requests[i:i+1], false); t != nil {
				t.submitRelayed(req.Request)
			}
		default:
			in.reads = append(in.reads, req)
		}
	}
}
