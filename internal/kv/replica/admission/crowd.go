package admission

import (
	"math/bits"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/locks"
)

// A scan needs all its ranges fenced at once, and a transaction needs all of its own unfenced. If each crowded range took turns by
// itself, neither would often have all that it needs. So such ranges go by the cluster's clock: scans begin together at the start of
// a period, and the rest of it is the writers'. Periods are powers of two, so a longer one starts with every shorter one.
// No answer depends on it. journal/decisions/crowded-ranges.md has the gain and the cost.
const (
	// A period is the longer of these, rounded down. A fence usually lasts for about four commits.
	commitsPerPeriod, fencesPerPeriod = 16, 5
	shortestPeriod, longestPeriod     = time.Duration(1 << 25), time.Duration(1 << 29)
	// A range is crowded once it has had so many more fences than periods. It remembers no more than mostExcess of them.
	crowdedExcess, mostExcess = 3, 12
	// Looks are answered in the first eighth of a period, and fences last through the fifth.
	lookEighths, fenceEighths = 1, 5
)

// crowd is what a leader has lately seen of scans.
type crowd struct {
	// ends is when those that got in each other's way would all have had a turn, at one in each period.
	ends time.Duration
	// began tells the last scan from the next.
	began int64
	// toSeal is about how long their fences last.
	toSeal time.Duration
}

func (q *Queue) period() time.Duration {
	wanted := max(commitsPerPeriod*time.Duration(q.commits), fencesPerPeriod*q.leading.fences.crowd.toSeal)
	return min(max(time.Duration(1)<<bits.Len64(uint64(wanted))/2, shortestPeriod), longestPeriod)
}

// noteFence counts one that comes while another scan's holds, or while the writers rest. So scans that follow each other make no crowd.
func (q *Queue) noteFence(fix *seampb.Fix) {
	f, now, period := &q.leading.fences, q.host.Now(), q.period()
	if f.index(fix.Fence) >= 0 || fix.Began == f.crowd.began {
		return
	}
	if f.crowd.began = fix.Began; f.any(now) || f.rest(now) > tolerableWait {
		f.crowd.ends = min(max(f.crowd.ends, now)+period, now+mostExcess*period)
	}
}

// noteSeal times a fence. One that has run out counts as half a period, so periods grow if most do.
func (q *Queue) noteSeal(fix *seampb.Fix) {
	const smoothing = 8
	f, took := &q.leading.fences, q.period()/2
	if fix.Fence == 0 {
		return
	} else if i := f.index(fix.Fence); i >= 0 {
		took = min(q.host.Now()-f.list[i].first, q.period())
	}
	f.crowd.toSeal += (took - f.crowd.toSeal) / smoothing
}

// takesTurns reports whether a step meets a crowd, and is to go by the periods.
func (q *Queue) takesTurns(c Call) bool {
	read := c.Request.Read
	return read.Fix.TakesTurns && !read.Describe && !q.isStarved(c) && q.leading.fences.slowHold == 0 &&
		q.leading.fences.crowd.ends > q.host.Now()+crowdedExcess*q.period()
}

// untilEighth is how long it is until so many eighths of the present period have passed.
func (q *Queue) untilEighth(eighths time.Duration) time.Duration {
	period := q.period()
	return period/8*eighths - time.Duration(q.env.Peers.Now())%period
}

// awaitsTurn reports whether a look at a crowded range must wait. Beside an old lock its attempt would fail, after keeping
// the writers of all its ranges waiting. But some lock may always be old until a fence comes, so that wait is bounded.
func (q *Queue) awaitsTurn(c Call) bool {
	lock := q.machine.Data.Locks.Earliest(extentOf(c.Request.Read))
	waits := q.untilEighth(lookEighths) <= 0 || lock != nil && q.isOld(lock) && q.host.Now() < c.since+parkTimeout/3
	if waits {
		q.clock.WakeIn(q.untilEighth(8))
	}
	return waits
}

// holdInCrowd is the most that a fence gets there.
func (q *Queue) holdInCrowd(c Call) time.Duration {
	return q.host.Now() - c.since + q.untilEighth(fenceEighths)
}

// isOld reports whether a lock has outlasted a batch. Its coordinator has then died, or waits for something else.
func (q *Queue) isOld(lock *locks.Record) bool { return q.clock.Due(lock.At + q.commits.hold(grace)) }

// locksMaySpoil reports whether a fence is to wait for locks. In a crowd it does not for old ones on other keys, which are unlikely to end just then.
func (q *Queue) locksMaySpoil(c Call) bool {
	table := q.machine.Data.Locks
	if !q.takesTurns(c) {
		return table.Locked()
	}
	for lock := range table.Each(locks.Held) {
		if !q.isOld(lock) {
			return true
		}
	}
	return table.Earliest(extentOf(c.Request.Read)) != nil
}
