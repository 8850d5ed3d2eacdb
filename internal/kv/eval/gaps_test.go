package eval

import (
	"bytes"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const rebuiltGeneration = 1 << 32

// rebuild does what a recovery does to a survivor that had every write up to a time.
func (r *replica) rebuild(complete int64) {
	r.Closed += 100
	r.Lost = r.Lost.Join(Gap{Span: r.bounds, Generation: rebuiltGeneration, After: complete, Until: r.Closed})
}

// decision is the attempt's, if it began before the recovery.
func (s steps) decision(ts int64) *seampb.Outcome {
	return &seampb.Outcome{Timestamp: ts, Nonce: s.nonce}
}

func (s steps) command(c *seampb.TxnCommand, replay bool) *seampb.Response {
	return s.apply(&seampb.Write{Key: []byte("a"), Nonce: s.nonce, Born: 1, Replay: replay, Mutation: new(seampb.Mutation), Txn: c})
}

// confirms asks as a repeat does.
func (r *replica) confirms(l *seampb.Leg, decided *seampb.Outcome) bool {
	r.t.Helper()
	reply := steps{r, 99}.send(seampb.TxnCommand_AWAIT, decided, &seampb.Leg{Key: l.Key, End: l.End})
	if reply == nil {
		r.t.Fatal("the repeat waits")
	}
	return reply.Status == seampb.TxnReply_DONE
}

func at(key string) *seampb.Leg { return &seampb.Leg{Key: []byte(key)} }

// longKey is so long that there is no room for more than maxGaps of their gaps.
func longKey(i int64) []byte { return bytes.Repeat([]byte{byte(1 + i)}, roomForGaps/maxGaps) }

func TestMergedRangeLacksWhatAnyOfItsPartsLost(t *testing.T) {
	r := newReplica(t)
	for i := range int64(3 * maxGaps) {
		r.Join(&State{Lost: Gaps{{Span: keys.Only(longKey(i)), Generation: uint64(100 - i), After: 10 * i, Until: 10*i + 5}}})
	}
	for i := range int64(3 * maxGaps) {
		if r.confirms(at(string(longKey(i))), &seampb.Outcome{Timestamp: 10*i + 5, Generation: uint64(99 - i)}) {
			t.Errorf("gap %d is forgotten", i)
		}
	}
	if len(r.Lost) > maxGaps || !r.confirms(at("z"), &seampb.Outcome{Timestamp: 5}) {
		t.Errorf("the gaps are %v", r.Lost)
	}
}

// Each recovery rebuilds ranges that then merge. A transaction that came between two of them was touched by neither.
func TestTransactionBetweenRecoveriesIsConfirmedAfterMerges(t *testing.T) {
	for name, c := range map[string]struct {
		key               func(int64) []byte
		spans, firstExact int64
	}{
		"the gaps fit":             {func(i int64) []byte { return []byte{byte(1 + i)} }, 20, 1},
		"the oldest must give way": {longKey, maxGaps / 4, 4},
	} {
		const recoveries = 6
		r := newReplica(t)
		for i := range c.spans {
			var part Gaps
			for n := int64(1); n <= recoveries; n++ {
				part = part.Join(Gap{Span: keys.Only(c.key(i)), Generation: uint64(n), After: 100 * n, Until: 100*n + 10})
			}
			r.Join(&State{Lost: part})
		}
		for n := c.firstExact; n <= recoveries; n++ {
			for i := range c.spans {
				l, before := at(string(c.key(i))), uint64(n-1)
				if !r.confirms(l, &seampb.Outcome{Timestamp: 100 * n, Generation: before}) || r.confirms(l, &seampb.Outcome{Timestamp: 100*n + 1, Generation: before}) {
					t.Errorf("%s: span %d must confirm up to the time that recovery %d showed, and no further", name, i, n)
				}
			}
		}
	}
}

// Its home committed it while the range had no majority, or afterwards. Nothing of it is lost, so its caller must learn that.
func TestTransactionWhoseHoldOutlastedARecoveryIsConfirmed(t *testing.T) {
	for _, delay := range []int64{2, 1000} {
		r := newReplica(t)
		first := steps{r, 1}
		vote := first.prepare(writing("a", seampb.Step_PUT))
		r.rebuild(vote)
		ts := vote + delay
		first.send(seampb.TxnCommand_RESOLVE, first.decision(ts))
		if !r.confirms(at("a"), first.decision(ts)) || r.confirms(at("a"), first.decision(ts-1)) || r.confirms(at("a"), first.decision(ts+1)) || r.confirms(at("b"), first.decision(ts)) {
			t.Errorf("the commit %d after the vote must be confirmed, and nothing else", delay)
		}
	}
}

// The survivor had the hold and later entries, but not the Resolve. The home has closed its decision, so the hold is dropped.
func TestTransactionWhoseHoldARebuiltRangeDroppedIsNotConfirmed(t *testing.T) {
	r := newReplica(t)
	first := steps{r, 1}
	vote := first.prepare(writing("a", seampb.Step_PUT))
	r.Closed += 10
	r.rebuild(r.Holds.Holds().Unstored())
	if first.send(seampb.TxnCommand_RESOLVE, nil); r.confirms(at("a"), first.decision(vote+1)) {
		t.Error("it is confirmed")
	}
}

// Two homes may choose one timestamp, and two adds may hold one key together. The survivor had only the first's hold.
func TestProofOfOneAddConfirmsNoOtherOfItsTimestamp(t *testing.T) {
	r := newReplica(t)
	kept, lost := steps{r, 1}, steps{r, 2}
	vote := kept.prepare(writing("a", seampb.Step_ADD))
	r.rebuild(vote)
	kept.send(seampb.TxnCommand_RESOLVE, kept.decision(vote+2))
	if !r.confirms(at("a"), kept.decision(vote+2)) || r.confirms(at("a"), lost.decision(vote+2)) {
		t.Error("only the first must be confirmed")
	}
}

func TestSpanThatOutlastedARecoveryIsConfirmedAfterASplit(t *testing.T) {
	r := newReplica(t)
	first := steps{r, 1}
	vote := first.prepare(spanning(writing("0", seampb.Step_DELETE)))
	r.rebuild(vote)
	first.send(seampb.TxnCommand_RESOLVE, first.decision(vote+2))
	r.bounds.Start = []byte("a")
	r.State = r.Divide(keys.Span{End: r.bounds.Start}, r.bounds, 0)
	if !r.confirms(spanning(at("a")), first.decision(vote+2)) {
		t.Error("the right half does not confirm it")
	}
	if r.confirms(&seampb.Leg{Key: []byte("a"), End: []byte("zz")}, first.decision(vote+2)) {
		t.Error("more is confirmed than was held")
	}
}

// The home is the span's first key, so its range may have the hold and lack the decision.
func TestSpanIsNoProofOfItsOwnDecision(t *testing.T) {
	r, span := newReplica(t), spanning(writing("a", seampb.Step_DELETE))
	first := steps{r, 1}
	vote := first.command(&seampb.TxnCommand{Legs: []*seampb.Leg{span}, Home: span.Key}, false).Txn.Outcome.Timestamp
	r.rebuild(vote)
	if first.send(seampb.TxnCommand_RESOLVE, first.decision(vote+2)); r.confirms(span, first.decision(vote+2)) {
		t.Error("it is confirmed")
	}
}

// The attempt may have had another hold here, which the survivor lacks.
func TestResolveInARebuiltRangeIsNoConfirmation(t *testing.T) {
	r := newReplica(t)
	first := steps{r, 1}
	vote := first.prepare(writing("a", seampb.Step_PUT))
	r.rebuild(vote)
	if reply := first.send(seampb.TxnCommand_RESOLVE, first.decision(vote+2)); reply.Status != seampb.TxnReply_UNSURE {
		t.Errorf("it is answered {%v}", reply)
	}
}

func TestRebuiltRangeVotesOnlyForAttemptsThatKnowOfIt(t *testing.T) {
	r, legs := newReplica(t), []*seampb.Leg{writing("a", seampb.Step_PUT)}
	r.rebuild(0)
	for i, kind := range []seampb.TxnCommand_Kind{seampb.TxnCommand_PREPARE, seampb.TxnCommand_COMMIT} {
		if reply := (steps{r, uint64(1 + i)}).send(kind, nil, legs...); reply.Status != seampb.TxnReply_REBUILT || reply.Generation != rebuiltGeneration {
			t.Errorf("a %v is answered {%v}", kind, reply)
		}
	}
	commit := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: legs}
	if response := (steps{r, 3}).command(commit, true); response.Error == nil {
		t.Errorf("the copy of a Commit that the lost stores may have applied is answered {%v}", response)
	}
	commit.Generation = rebuiltGeneration
	if reply := (steps{r, 4}).command(commit, true).Txn; reply.Status != seampb.TxnReply_DONE || !r.confirms(legs[0], reply.Outcome) {
		t.Errorf("one that knows is answered {%v}, and must be confirmed", reply)
	}
}

// A rebuilt home bars whatever it does not know, so its bar does not show that the first copy changed nothing.
func TestBarOfARebuiltHomeLeavesACopyOfTheCommitInDoubt(t *testing.T) {
	r := newReplica(t)
	r.rebuild(0)
	first := steps{r, 1}
	first.command(&seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}, false)
	commit := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{writing("a", seampb.Step_PUT)}}
	if response := first.command(commit, true); response.Error == nil {
		t.Errorf("it is answered {%v}", response)
	}
}

func TestInquireInPlaceOfAReplayIsInDoubtAtARebuiltHome(t *testing.T) {
	r := newReplica(t)
	r.rebuild(0)
	if response := (steps{r, 1}).command(&seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}, true); response.Error == nil {
		t.Errorf("it is answered {%v}", response)
	}
}

// Its record may have been lost, while its other legs remain in ranges that live. The record's own
// range may be one of those, if it dropped the hold on the word of a rebuilt home.
func TestRebuiltRangeTakesNoDatedIDFromBeforeTheRecovery(t *testing.T) {
	for _, late := range []int64{0, 1} {
		rebuilt, living := newReplica(t), newReplica(t)
		rebuilt.rebuild(2)
		id, leg := named("id"), writing("b", seampb.Step_PUT)
		id.Name.Date = rebuilt.Closed + late
		commit := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{id}, Date: id.Name.Date, Generation: rebuiltGeneration}
		want := []seampb.TxnReply_Status{seampb.TxnReply_FORGOTTEN, seampb.TxnReply_DONE}[late]
		if reply := (steps{rebuilt, 1}).command(commit, false).Txn; reply.Status != want {
			t.Errorf("%d after the recovery, the rebuilt range answers {%v}", late, reply)
		}
		commit.Outcome = steps{rebuilt, 2}.command(&seampb.TxnCommand{Legs: []*seampb.Leg{leg}, Generation: rebuiltGeneration}, false).Txn.Outcome
		if reply := (steps{living, 2}).command(commit, false).Txn; reply.Status != want {
			t.Errorf("%d after the recovery, the living range answers {%v}", late, reply)
		}
	}
}

func datedDelete(start, end string, date int64) *seampb.Write {
	return &seampb.Write{Key: []byte(start), Mutation: deleteUpTo(end), RequestId: []byte("archive"), Date: date}
}

// The lost stores deleted up to m, and a range that lives deleted the rest, and has since taken a put.
func TestDatedSpanDeleteWhoseRecordARecoveryLostDeletesNothingAgain(t *testing.T) {
	const date = 1
	r := newReplica(t)
	r.do("n", put("written after the delete"))
	r.bounds.End = []byte("m")
	r.rebuild(0)
	r.bounds.End = nil // the two have merged
	if response := r.apply(datedDelete("a", "z", date)); response.Error.GetCode() != seampb.Error_FORGOTTEN || r.get("n") == nil {
		t.Errorf("the repeat is answered {%v}, and leaves {%v}", response, r.get("n"))
	}
	for _, w := range []*seampb.Write{datedDelete("m", "z", date), datedDelete("a", "z", r.Closed)} {
		if response := r.apply(w); response.Error != nil {
			t.Errorf("{%v} can have lost no record, and is answered {%v}", w, response)
		}
	}
}

// The next piece is named by this one's timestamp, and a deposed leader's log has another than the one that was committed.
func TestDatedSpanDeleteGoesOnOnlyFromAPieceThatTheSurvivorHadCommitted(t *testing.T) {
	r := newReplica(t)
	committed, logged := datedDelete("a", "z", 1), datedDelete("b", "z", 1)
	first := r.apply(committed)
	r.apply(logged)
	r.rebuild(first.Timestamp)
	same(t, r.apply(committed), first)
	if response := r.apply(logged); response.Error.GetCode() != seampb.Error_FORGOTTEN {
		t.Errorf("the piece from the end of the log is answered {%v}", response)
	}
}
