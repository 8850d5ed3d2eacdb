package store

import (
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/replica"
)

const (
	// A follower puts off applying for lateBy, if its worker has had busyFrom turns of followers in so long.
	lateBy   = 100 * time.Millisecond
	busyFrom = 200
	// Those that are due wait up to lateSlack for a whole group, and a round takes maxLate at most.
	lateSlack = 5 * time.Millisecond
	maxLate   = 4 * prefetch.Group
)

// lateLine has the followers that have put off applying (journal/decisions/late-apply.md).
//
// Nobody waits for a follower to apply plain writes. So on a busy worker it does so late: several
// entries in one turn, and in a group with others whose memory is fetched together. It applies
// at once whatever a read, a change of the range, or an election is waiting for.
type lateLine struct {
	// late is in the order of the times, and moves through lateRoom.
	late, lateRoom []lateReplica
	// turns counts those of followers since windowAt, and wasBusy is about the window before.
	turns    int
	windowAt time.Duration
	wasBusy  bool
	// always is Config.AlwaysLate.
	always bool
}

type lateReplica struct {
	*replica.Replica
	at time.Duration
}

// endWindow begins another if that is due.
func (a *lateLine) endWindow(now time.Duration) {
	if now >= a.windowAt+lateBy {
		a.wasBusy, a.turns, a.windowAt = a.turns >= busyFrom && now < a.windowAt+2*lateBy || a.always, 0, now
	}
}

func (a *lateLine) putOff(r *replica.Replica, now time.Duration) bool {
	if !r.Raft().MayApplyLate() {
		return false
	}
	if a.turns++; a.wasBusy && !r.Late {
		if len(a.late) == cap(a.late) {
			a.moveLateToFront()
		}
		a.late, r.Late = append(a.late, lateReplica{r, now + lateBy}), true
	}
	return r.Late
}

func (a *lateLine) moveLateToFront() {
	n := len(a.late)
	if 2*n >= len(a.lateRoom) {
		a.lateRoom = make([]lateReplica, 3*n+maxLate)
	}
	copy(a.lateRoom, a.late)
	clear(a.late)
	a.late = a.lateRoom[:n]
}

func (a *lateLine) takeDue(to []*replica.Replica, now time.Duration) []*replica.Replica {
	n := 0
	for n < min(len(a.late), maxLate) && a.late[n].at <= now {
		n++
	}
	if n == 0 || n < prefetch.Group && now < a.late[0].at+lateSlack {
		return to
	}
	for _, r := range a.late[:n] {
		to = append(to, r.Replica)
	}
	eachPrefetched(a.late[:n], func(r lateReplica) *replica.Replica { return r.Replica }, func(r lateReplica) { r.Late = false })
	clear(a.late[:n])
	a.late = a.late[n:]
	return to
}

// nextDue returns when a round is next needed, unless that is after a time.
func (a *lateLine) nextDue(next time.Duration) time.Duration {
	if len(a.late) > 0 {
		return min(next, a.late[0].at+lateSlack)
	}
	return next
}
