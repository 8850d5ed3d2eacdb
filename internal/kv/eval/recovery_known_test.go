//go:build knownbugs

package eval

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Its record may have been lost, while its other legs remain in ranges that live.
func TestRebuiltRangeTakesNoDatedIDFromBeforeTheRecovery(t *testing.T) {
	if knownbug.Shows(t, "dated-after-recovery") {
		return
	}
	r, id := newReplica(t), named("id")
	r.Lost, id.Name.Date = Gaps{{After: 2, Until: 9}}, 3
	if reply := (steps{r, 1}).send(seampb.TxnCommand_PREPARE, nil, id); reply.Status != seampb.TxnReply_FORGOTTEN {
		t.Errorf("it is answered %v", reply)
	}
}

// The survivor had the hold and later entries, but not the Resolve. The home has closed its decision, so the hold is dropped.
func TestTransactionWhoseHoldARebuiltRangeDroppedIsNotConfirmed(t *testing.T) {
	if knownbug.Shows(t, "repeat-at-the-gap") {
		return
	}
	r, leg := newReplica(t), writing("a", seampb.Step_PUT)
	first, repeat := steps{r, 1}, steps{r, 2}
	vote := first.prepare(leg)
	r.Lost, r.Closed = Gaps{{After: vote + 10, Until: vote + 100}}, vote+100
	first.send(seampb.TxnCommand_RESOLVE, nil)
	if reply := repeat.send(seampb.TxnCommand_AWAIT, &seampb.Outcome{Timestamp: vote + 1}, &seampb.Leg{Key: leg.Key}); reply.Status != seampb.TxnReply_LOST {
		t.Errorf("the repeat is answered {%v}", reply)
	}
}

// Two homes may choose one timestamp, and two adds may hold one key together. The survivor had only the first's hold.
func TestProofOfOneAddConfirmsNoOtherOfItsTimestamp(t *testing.T) {
	if knownbug.Shows(t, "proof-is-shared") {
		return
	}
	r := newReplica(t)
	kept, repeatOfLost := steps{r, 1}, steps{r, 2}
	vote := kept.prepare(writing("a", seampb.Step_ADD))
	r.Lost, r.Closed = Gaps{{After: vote, Until: vote + 100}}, vote+100
	kept.resolve(vote + 2)
	if reply := repeatOfLost.send(seampb.TxnCommand_AWAIT, &seampb.Outcome{Timestamp: vote + 2}, &seampb.Leg{Key: []byte("a")}); reply.Status != seampb.TxnReply_LOST {
		t.Errorf("the repeat is answered {%v}", reply)
	}
}

// The proof is under the span's first key, which the right half does not have.
func TestSpanThatOutlastedARecoveryIsConfirmedAfterASplit(t *testing.T) {
	if knownbug.Shows(t, "proof-is-split-off") {
		return
	}
	r := newReplica(t)
	first := steps{r, 1}
	vote := first.prepare(spanning(writing("0", seampb.Step_DELETE)))
	r.Lost, r.Closed = Gaps{{After: vote, Until: vote + 100}}, vote+100
	first.resolve(vote + 2)
	r.bounds.Start = []byte("a")
	if reply := (steps{r, 2}).send(seampb.TxnCommand_AWAIT, &seampb.Outcome{Timestamp: vote + 2}, spanning(&seampb.Leg{Key: []byte("a")})); reply.Status != seampb.TxnReply_DONE {
		t.Errorf("the repeat is answered {%v}", reply)
	}
}
