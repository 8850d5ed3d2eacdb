package eval

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func tracing(l *seampb.Leg, name uint64) *seampb.Leg {
	l.Trace = name
	return l
}

// commitBeside commits a leg of a transaction, whose other ranges have voted. Unless lostFrom is 0, the latest recovery may have lost their writes from then on.
func (r *replica) commitBeside(lostFrom int64, l *seampb.Leg) seampb.TxnReply_Status {
	r.nonces++
	c := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{l}, Generation: r.proposal.Era, Outcome: new(seampb.Outcome)}
	if lostFrom != 0 { // an earlier recovery lost everything, which says nothing of what came after it
		c.Outcome.Losses = []*seampb.Moment{{Era: r.proposal.Era - seampb.Era(1)}, {Era: r.proposal.Era, Timestamp: lostFrom - 1}}
	}
	return r.apply(&seampb.Write{Key: l.Key, Nonce: r.nonces, Born: 1, Mutation: new(seampb.Mutation), Txn: c}).Txn.Status
}

func (r *replica) expectCommit(want seampb.TxnReply_Status, lostFrom int64, l *seampb.Leg) {
	r.t.Helper()
	if got := r.commitBeside(lostFrom, l); got != want {
		r.t.Errorf("{%v}, beside a loss from %d, is answered %v and not %v", l, lostFrom, got, want)
	}
}

const (
	applies = seampb.TxnReply_DONE
	unknown = seampb.TxnReply_FORGOTTEN
)

func TestWriteThatOutlivedItsRequestIDIsNotMadeAgain(t *testing.T) {
	for _, l := range []*seampb.Leg{writing("a", seampb.Step_ADD), spanning(writing("a", seampb.Step_DELETE))} {
		r := newReplica(t)
		r.expectCommit(applies, 0, tracing(l, 7))
		r.proposal.Era = seampb.Era(1)
		r.expectCommit(unknown, 1, l)
		r.expectCommit(applies, 1, tracing(l, 8))
		r.expectCommit(applies, 1, l) // no recovery has come since, so its ID has expired
		r.proposal.Era = seampb.Era(2)
		r.expectCommit(unknown, 1, l)
	}
}

// The range goes on taking transactions. Only those that touch a rebuilt span can be repeats, and only until the IDs expire.
func TestKeyWithNoRoomForTracesDoubtsEveryUndatedID(t *testing.T) {
	r := newReplica(t)
	r.proposal.TracesFull, r.proposal.Era = true, seampb.Era(1)
	for name := range uint64(3 * maxTraces) {
		r.expectCommit(applies, 0, tracing(writing("house", seampb.Step_ADD), 1+name))
	}
	if r.NamedBytes+r.TraceBytes != 0 || len(r.Traces) != 1 {
		t.Fatalf("it keeps %d bytes, and %v", r.NamedBytes+r.TraceBytes, r.Traces)
	}
	last, house := r.Closed, tracing(writing("house", seampb.Step_ADD), 99)
	r.proposal.Era = seampb.Era(2)
	r.expectCommit(unknown, last, house)
	r.expectCommit(applies, 0, house)
	r.expectCommit(applies, last+1, house)
	r.expectCommit(applies, last, tracing(writing("other", seampb.Step_ADD), 99))
	r.Traces = r.Traces.After(last)
	r.expectCommit(applies, last, house)
}

func TestWritesAndCollectionsCountTracesAlike(t *testing.T) {
	r := newReplica(t)
	r.expectCommit(applies, 0, tracing(writing("a", seampb.Step_ADD), 7))
	if tally, _ := r.collect(1, 0); r.TraceBytes == 0 || tally.TraceBytes != r.TraceBytes || tally.NamedBytes+r.NamedBytes != 0 || tally.RequestsSince == 0 {
		t.Errorf("a collection counted %+v, and the writes %+v", tally, r.State)
	}
}

func TestTransactionThatMayHaveOutlastedItsTraceIsRefused(t *testing.T) {
	r := newReplica(t)
	r.proposal.Era, r.CallThreshold, r.Closed = seampb.Era(1), 5, 5
	r.expectCommit(unknown, 1, tracing(writing("a", seampb.Step_ADD), 7))
}

func TestBlurredTracesStandForAllThatTheyCover(t *testing.T) {
	r, long := newReplica(t), strings.Repeat("k", maxTraceBound)
	span := func(i int) *seampb.Leg {
		l := tracing(writing(long+numbered(i), seampb.Step_DELETE), uint64(1+i))
		l.End = []byte(long + numbered(i+1))
		return l
	}
	for i := range 3 * maxTraces {
		r.expectCommit(applies, 0, span(i))
	}
	if len(r.Traces) > maxTraces {
		t.Fatalf("it keeps %d traces", len(r.Traces))
	}
	recent := r.Closed - 1
	r.proposal.Era = seampb.Era(1)
	for i := range 3 * maxTraces {
		r.expectCommit(applies, recent, span(500+i)) // which blur none of the earlier era
	}
	for i := range 3 * maxTraces {
		r.expectCommit(unknown, 1, span(i))
	}
}

// A sweeper sends the pieces of one call, as the client does.
type sweeper struct {
	id    string
	sweep *seampb.Sweep
}

// delete sends the piece from a key, and reports whether it is answered.
func (s *sweeper) delete(r *replica, start string) bool {
	response := r.apply(&seampb.Write{Key: []byte(start), Mutation: deleteUpTo("z"), RequestId: []byte(s.id), Born: 1, Sweep: s.sweep})
	if response.Error != nil {
		return false
	}
	name := s.sweep.GetName()
	if name == 0 {
		name = seampb.SweepName([]byte(s.id), []byte(start), []byte("z"))
	}
	s.id, s.sweep = s.id+numbered(int(response.Timestamp)), &seampb.Sweep{Name: name, Era: response.Sweep.GetEra(), Losses: response.Sweep.GetLosses()}
	return true
}

// sweptApart returns a call that has deleted its first piece, the range that is then rebuilt without that, and the next range.
func sweptApart(t *testing.T) (call *sweeper, rebuilt, living *replica) {
	call, lost := &sweeper{id: "archive"}, newReplica(t)
	rebuilt, living = newReplica(t), newReplica(t)
	lost.bounds.End, rebuilt.bounds.End, living.bounds.Start = []byte("m"), []byte("m"), []byte("m")
	call.delete(lost, "a")
	rebuilt.rebuild(0)
	rebuilt.Lost[0].Generation += seampb.Era(1)
	rebuilt.proposal.Era = seampb.Era(1)
	return call, rebuilt, living
}

func TestSpanDeleteWhoseRecordARecoveryLostDeletesNothingAgain(t *testing.T) {
	first, rebuilt, living := sweptApart(t)
	first.delete(living, "m")
	living.do("q", put("written after the delete"))
	living.proposal.Era = seampb.Era(1)
	living.bounds.Start = []byte("p")
	living.State = living.Divide(keys.Span{Start: []byte("m"), End: []byte("p")}, living.bounds, 0)
	for range 2 { // the second time, its first piece has a record
		if repeat := (&sweeper{id: "archive"}); !repeat.delete(rebuilt, "a") || repeat.delete(living, "p") {
			t.Error("the repeat must be refused where the first call has deleted, and only there")
		}
	}
	rebuilt.Join(&living.State)
	rebuilt.bounds.End = nil
	if repeat := (&sweeper{id: "archive"}); !repeat.delete(rebuilt, "a") || repeat.delete(rebuilt, "p") || living.get("q") == nil {
		t.Error("the repeat has deleted again")
	}
	if other := (&sweeper{id: "new"}); !other.delete(rebuilt, "a") {
		t.Error("a new ID is refused")
	}
}

func TestSpanDeleteThatWasPausedThroughARecoveryDeletesNothingAfterItsRepeat(t *testing.T) {
	paused, rebuilt, living := sweptApart(t)
	living.proposal.Era = seampb.Era(1)
	if repeat := (&sweeper{id: "archive"}); !repeat.delete(rebuilt, "a") || !repeat.delete(living, "m") {
		t.Fatal("the repeat is refused, though nothing is left of the first call")
	}
	if living.do("q", put("written after the delete")); paused.delete(living, "m") || living.get("q") == nil {
		t.Error("the first call has deleted again")
	}
}

// A limited caller may give its piece any name and any losses, and could so test guesses at what others' transactions hold.
func TestPieceCannotAskForATransactionsTrace(t *testing.T) {
	r := newReplica(t)
	r.expectCommit(applies, 0, tracing(spanning(writing("a", seampb.Step_DELETE)), 7))
	guess := &sweeper{id: "probe", sweep: &seampb.Sweep{Name: 7, Losses: []*seampb.Moment{{Era: seampb.Era(1)}}}}
	if !guess.delete(r, "b") {
		t.Error("the right guess is refused, and so told from a wrong one")
	}
}
