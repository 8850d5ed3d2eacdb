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

func (f *scanFences) period() time.Duration {
	wanted := max(commitsPerPeriod*time.Duration(*f.commits), fencesPerPeriod*f.crowd.toSeal)
	return min(max(time.Duration(1)<<bits.Len64(uint64(wanted))/2, shortestPeriod), longestPeriod)
}

// noteFence counts one that comes while another scan's holds, or while the writers rest. So scans that follow each other make no crowd.
func (f *scanFences) noteFence(fix *seampb.Fix) {
	now, period := f.host.Now(), f.period()
	if f.index(fix.Fence) >= 0 || fix.Began == f.crowd.began {
		return
	}
	if f.crowd.began = fix.Began; f.any(now) || f.rest(now) > tolerableWait {
		f.crowd.ends = min(max(f.crowd.ends, now)+period, now+mostExcess*period)
	}
}

// noteSeal times a fence. One that has run out counts as half a period, so periods grow if most do.
func (f *scanFences) noteSeal(fix *seampb.Fix) {
	const smoothing = 8
	took := f.period() / 2
	if fix.Fence == 0 {
		return
	} else if i := f.index(fix.Fence); i >= 0 {
		took = min(f.host.Now()-f.list[i].first, f.period())
	}
	f.crowd.toSeal += (took - f.crowd.toSeal) / smoothing
}

// takesTurns reports whether a step meets a crowd, and is to go by the periods.
func (f *scanFences) takesTurns(c Call) bool {
	read := c.Request.Read
	return read.Fix.TakesTurns && !read.Describe && !f.isStarved(c) && f.slowHold == 0 &&
		f.crowd.ends > f.host.Now()+crowdedExcess*f.period()
}

// untilEighth is how long it is until so many eighths of the present period have passed.
func (f *scanFences) untilEighth(eighths time.Duration) time.Duration {
	period := f.period()
	return period/8*eighths - time.Duration(f.env.Peers.Now())%period
}

// awaitsTurn reports whether a look at a crowded range must wait. Beside an old lock its attempt would fail, after keeping
// the writers of all its ranges waiting. But some lock may always be old until a fence comes, so that wait is bounded.
func (f *scanFences) awaitsTurn(c Call) bool {
	lock := f.machine.Data.Locks.Earliest(extentOf(c.Request.Read))
	waits := f.untilEighth(lookEighths) <= 0 || lock != nil && f.isOld(lock) && f.host.Now() < c.since+parkTimeout/3
	if waits {
		f.clock.WakeIn(f.untilEighth(8))
	}
	return waits
}

// holdInCrowd is the most that a fence gets there.
func (f *scanFences) holdInCrowd(c Call) time.Duration {
	return f.host.Now() - c.since + f.untilEighth(fenceEighths)
}

// isOld reports whether a lock has outlasted a batch. Its coordinator has then died, or waits for something else.
func (f *scanFences) isOld(lock *locks.Record) bool {
	return f.clock.Due(lock.At + f.commits.hold(grace))
}

// locksMaySpoil reports whether a fence is to wait for locks. In a crowd it does not for old ones on other keys, which are unlikely to end just then.
func (f *scanFences) locksMaySpoil(c Call) bool {
	table := f.machine.Data.Locks
	if !f.takesTurns(c) {
		return table.Locked()
	}
	for lock := range table.Each(locks.Held) {
		if !f.isOld(lock) {
			return true
		}
	}
	return table.Earliest(extentOf(c.Request.Read)) != nil
}
