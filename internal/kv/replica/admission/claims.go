package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// grace is how long a scan waits before it claims its keys. Most locks are gone by then.
	grace     = 10 * time.Millisecond
	maxClaims = 32
	// maxKeyClaims is the same for keys that have add locks.
	maxKeyClaims = 64
	// A lock's life counts up to longestLife, and is forgotten in lifeFade times as long.
	longestLife, lifeFade = 2 * time.Second, 4
)

// lockWaits decides for a leader which keys the calls that wait for locks have claimed, and which locks are overdue. lockwait.go has the waiting.
type lockWaits struct {
	surroundings
	sweeper *sweeper
	life    lockLife
}

// claimedSpans returns the spans that parked calls have claimed. Behind a lock that is
// overdue a call may wait for as long as a home is away, so it then leaves its keys to those that can get through.
func (w *lockWaits) claimedSpans(parked []Call) (list []byte) {
	claims, waited := 0, w.host.Now()-w.commits.hold(grace)
	for _, c := range parked {
		var e steps.Extent
		switch read := c.Request.Read; {
		case c.waiting == nil || claims == maxClaims:
			continue
		case read == nil:
			e = eval.ExtentOf(c.Request.Write)
		case read.Mode == seampb.Read_CURRENT && !read.Snapshot && c.since <= waited:
			e = extentOf(read)
		}
		if !e.IsSpan() {
			continue
		}
		if lock := w.machine.Data.Locks.Earliest(e); lock == nil || !w.isOverdue(lock) {
			list, claims = steps.AppendLock(list, steps.Lock{Extent: e}), claims+1
		}
	}
	return list
}

// claimedKeys appends the keys with add locks that parked gets and writes wait for, unless one of those is overdue.
func (w *lockWaits) claimedKeys(parked []Call, list []byte) []byte {
	var claims []steps.Lock
	for _, c := range parked {
		e, keepsOut := steps.Extent{}, steps.Joined
		switch read := c.Request.Read; {
		case c.waiting == nil || len(claims) == maxKeyClaims:
			continue
		case read == nil && !c.Request.Write.AsksAboutEffect(): // any session might take the gap before it
			e, keepsOut = eval.ExtentOf(c.Request.Write), steps.Rival
		case read != nil && read.Mode == seampb.Read_CURRENT && !read.Snapshot:
			e = extentOf(read)
		}
		if e.Key == nil || e.IsSpan() || slices.ContainsFunc(claims, func(l steps.Lock) bool { return l.Flags == keepsOut && l.Meets(e) }) {
			continue
		}
		if lock := w.machine.Data.Locks.Earliest(e); lock != nil && lock.FlagsOf(e.Key)&steps.Adds != 0 && !w.isOverdue(lock) {
			claims = append(claims, steps.Lock{Extent: e, Flags: keepsOut})
			list = steps.AppendLock(list, claims[len(claims)-1])
		}
	}
	return list
}

// isOverdue reports whether a lock's home may be away. Between regions, or under overload, every lock outlasts the
// sweeper's patience. If that were enough, each claim would lapse before the locks that it waits for had gone.
func (w *lockWaits) isOverdue(lock *locks.Record) bool {
	now := w.host.Now()
	return now >= lock.At+max(w.sweeper.patience(), 2*w.life.at(now))
}

// turnTakes is how long a call may have to wait for the locks that it finds, and for those that are taken before it claims its keys.
func (w *lockWaits) turnTakes() time.Duration {
	return w.commits.hold(grace) + 2*w.life.at(w.host.Now())
}

func (w *lockWaits) isOverdueLock(r *locks.Record) bool {
	return r.Kind() == locks.Held && w.isOverdue(r)
}

// lockLife is about how long the slower of a range's locks have lately been held.
type lockLife struct{ longest, notedAt time.Duration }

func (l lockLife) at(now time.Duration) time.Duration { return l.longest - (now-l.notedAt)/lifeFade }

// noteUnlock goes by the first of a step's parts.
func (w *lockWaits) noteUnlock(parts []byte) {
	for p := range steps.Parts(parts) {
		now, held := w.host.Now(), min(time.Duration(w.env.Peers.Now()-p.Grant), longestLife)
		w.life = lockLife{max(held, w.life.at(now)), now}
		return
	}
}
