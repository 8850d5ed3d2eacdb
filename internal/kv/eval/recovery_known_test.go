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
