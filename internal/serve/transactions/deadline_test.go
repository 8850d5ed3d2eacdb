package transactions

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestOnlyADeadlineBetweenTwoClocksIsInDoubt(t *testing.T) {
	const second = int64(time.Second)
	for _, c := range []struct {
		latest, deadline int64
		want             bool
	}{{120, 110, true}, {120, 90, false}, {120, 130, false}, {100, 110, false}, {120, 0, false}} {
		s := &Service{cfg: Config{TimeBounds: func() (int64, int64) { return 100 * second, c.latest * second }}}
		check := &seampb.Check{Condition: &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_LESS, Number: c.deadline * second}}
		if s.deadlineInDoubt(&seampb.Txn{Checks: []*seampb.Check{check}}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
