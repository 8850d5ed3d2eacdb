package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// timePerWrite is a little more than the least that a write adds to its range's time.
	timePerWrite = time.Second / seampb.MostCommitsPerSecond
	// burstAllowed is how far the writes may get ahead of that rate before the next must wait.
	burstAllowed = 100 * time.Millisecond
	// rationedWait is the longest that a write waits for a ration, so that no caller starves.
	rationedWait = 3 * time.Second
)

// writeRate keeps a range from using up timestamps faster than time passes, which would drag the cluster's clock ahead.
// It counts writes, and not the range's lead, or a reader of the future could hold them all back.
type writeRate struct {
	paidAt time.Duration
	// rationPaidAt is when the bytes so far will have been within the Raft group's ration.
	rationPaidAt time.Duration
}

func (r *writeRate) note(now time.Duration, writes int) {
	r.paidAt = max(r.paidAt, now) + time.Duration(writes)*timePerWrite
}

// next is when more writes may be proposed.
func (r *writeRate) next() time.Duration { return r.paidAt - burstAllowed }

// nextRation is the same for the ration.
func (r *writeRate) nextRation() time.Duration { return r.rationPaidAt - burstAllowed }

// AtItsRate reports whether a write would have to wait for that.
func (q *Queue) AtItsRate() bool { return q.host.Now() < q.rate.next() }

// proposeRationed proposes the oldest writes, at so many bytes a second, and leaves the rest waiting. A session's step counts
// against the ration but never waits, since its locks would be overdue: its transactions' answers wait instead (StepReply.Pause).
// Nor does a write that has waited for locks, which must go with the step that frees them.
func (q *Queue) proposeRationed(ration int64) {
	var passing []Call
	now, paidAt := q.host.Now(), &q.rate.rationPaidAt
	waiting := slices.DeleteFunc(q.writes, func(c Call) bool {
		w := c.Request.Write
		if w.Step == nil && c.waiting == nil && !q.clock.Due(min(q.rate.nextRation(), c.since+rationedWait)) {
			return false
		}
		cost := time.Duration(int64(w.SizeVT()) * int64(time.Second) / ration)
		passing, *paidAt = append(passing, c), min(max(*paidAt, now)+cost, now+rationedWait)
		return true
	})
	q.writes = passing
	q.proposeWaitingWrites(false)
	q.writes = append(waiting, q.writes...)
}
