package transactions

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// R33: a leader ends the session once a reminder goes unanswered. Nothing else bounds how long a stuck coordinator has its locks.
func TestStuckCoordinatorKeepsNoOverdueLock(t *testing.T) {
	stuck := &Service{cfg: Config{Home: func(last []byte, _ bool) (uint64, []byte) { return 1, last }}, nonces: []uint64{7}} // its goroutine never runs
	for _, overdue := range []bool{false, true} {
		kept := false
		stuck.remind(&seampb.Reminder{Session: &seampb.Session{Nonce: 7}, Overdue: overdue}, func(r *seampb.Response) {
			kept = r.Step.Status != seampb.StepReply_ENDED
		})
		if kept == overdue {
			t.Errorf("overdue: %v, and kept: %v", overdue, kept)
		}
	}
}
