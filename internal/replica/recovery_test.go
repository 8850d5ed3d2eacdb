package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/wire"
)

// A replica that is not running keeps a few messages for later. Once it has told a
// store's new boot how far it has got, it must not go further on the old boot's word (R19).
func TestAnswerEndsWhatTheAskerSentBefore(t *testing.T) {
	r, _ := liveReplica(t)
	r.stopRaft()
	r.Step(2, &wire.Message{Type: uint32(raftpb.MsgVote), From: 2, To: 1, Term: 9, Index: 5, LogTerm: 5})
	r.Step(2, &wire.Message{Kind: wire.Message_CONTROL, Control: &wire.Control{Origin: 2, RecoveryQuestion: &wire.RecoveryQuestion{}}})
	r.startRaft(time.Hour)
	if r.Advance(); !r.Vouches(8) {
		t.Error("it stepped the vote request")
	}
}

func TestAllTheStoresAnswerBeforeTheNextSurvey(t *testing.T) {
	rec := newRecovery()
	for store := range uint64(1000) {
		rec.missing = append(rec.missing, store)
	}
	for _, store := range rec.missing {
		rec.answers[store] = &wire.RecoveryAnswer{}
		if last := store == 999; rec.canWait(false) == last || !rec.canWait(true) {
			t.Fatalf("answer %d does not lead to a survey if and only if it is the last new one", store)
		}
	}
}
