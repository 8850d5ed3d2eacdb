package coordinator

import (
	"math"

	"github.com/seamkv/seam/api/seampb"
)

// A transaction's timestamp follows its grants, and so the cluster's time, which is only a lower bound on the true one.
// A condition on it is judged only if the true time would give the same answer.

var errTimeInDoubt = &seampb.Error{Message: "the node cannot tell whether the transaction's deadline has passed, since clocks disagree or too few machines are heard"}

// deadlineInDoubt reports whether a condition names a time that the transaction's timestamp has not passed, and the true time may have.
// It is asked as the transaction runs, since that may be long after it came.
func (c *Coordinator) deadlineInDoubt(t *Transaction, timestamp int64) bool {
	if c.LatestTime == nil {
		return false
	}
	latest, sure := c.LatestTime()
	if !sure {
		latest = math.MaxInt64
	}
	return t.plan.TestsTimeIn(timestamp, latest-seampb.ClockMargin)
}
