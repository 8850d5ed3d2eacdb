package transactions

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// R33: a leader ends the session once a reminder goes unanswered. Nothing else bounds how long a stuck coordinator has its locks.
func TestStuckCoordinatorKeepsNoOverdueLock(t *testing.T) {
	for _, c := range []struct{ leadsHome, overdue, kept bool }{{true, false, true}, {true, true, false}, {false, false, false}, {false, true, false}} {
		home := func(last []byte, _ bool) (uint64, []byte) {
			if c.leadsHome {
				return 1, last
			}
			return 0, nil
		}
		stuck, kept := &Service{cfg: Config{Home: home}, nonces: []uint64{7}}, false // its goroutine never runs
		stuck.remind(&seampb.Reminder{Session: &seampb.Session{Nonce: 7}, Overdue: c.overdue}, func(r *seampb.Response) {
			kept = r.Step.Status != seampb.StepReply_ENDED
		})
		if kept != c.kept {
			t.Errorf("in %+v, kept is %v", c, kept)
		}
	}
}
