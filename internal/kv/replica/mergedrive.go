package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// mergeTimeout is when the leader gives up waiting for a majority to freeze.
	mergeTimeout = 2 * time.Second
	// thirdWait is how long a majority waits for a live straggler, which would
	// otherwise risk needing a snapshot. The right range is paused meanwhile.
	thirdWait = 10 * time.Millisecond
	// mergeResend is how often unanswered requests to the right range are repeated.
	mergeResend = 40 * time.Millisecond
)

// mergeDrive is the leader's progress with the open attempt.
type mergeDrive struct {
	index                     uint64
	since, sentAt, majorityAt time.Duration
	// frozen lists the stores that have reported.
	frozen  []uint64
	refused bool
}

func (r *Replica) drive() *mergeDrive {
	d := &r.raft.leader.drive
	if index := r.layout.Merge.Attempt.Index; d.index != index {
		*d = mergeDrive{index: index, since: r.host.Now()}
	}
	return d
}

// driveMerge takes the open attempt one step further. The leader has applied all
// of its log's changes and has none in flight, so the log cannot come to hold two
// decisions (R10).
func (r *Replica) driveMerge() {
	attempt, d, now := r.layout.Merge.Attempt, r.drive(), r.host.Now()
	if r.layout.Merge.Aborted {
		r.driveThaw(attempt, d)
		return
	}
	right := r.frozenHere(attempt)
	missing := slices.DeleteFunc(r.reachableVoters(), func(store uint64) bool {
		return store == r.env.Store || slices.Contains(d.frozen, store)
	})
	frozen := func(m *seampb.Member) bool { return m.Store == r.env.Store || slices.Contains(d.frozen, m.Store) }
	switch {
	case right != nil && r.desc().HasMajority(frozen):
		if d.majorityAt == 0 {
			d.majorityAt = now
		}
		if len(missing) > 0 && now < d.majorityAt+thirdWait {
			r.tendIn(d.majorityAt + thirdWait - now)
			return
		}
		r.proposeChange(&wire.Change{Commit: &wire.Commit{Freeze: right.RangeState.Frozen, Right: right.RangeState.Range, Closed: right.Closed}})
	case d.refused || now >= d.since+mergeTimeout:
		d.sentAt = 0
		r.proposeChange(&wire.Change{Abort: attempt})
	default:
		first := d.sentAt == 0
		if r.tellRight(d, &wire.Control{Freeze: attempt}) && !first {
			for _, store := range missing {
				r.tell(store, attempt.Right, &wire.Control{FrozenQuestion: attempt})
			}
		}
	}
}

// driveThaw keeps the attempt open until the right range is known to be past it.
func (r *Replica) driveThaw(attempt *wire.Attempt, d *mergeDrive) {
	if r.superseded(r.desc().End, attempt.Generation) != nil {
		r.proposeChange(&wire.Change{CloseMerge: attempt})
		return
	}
	r.tellRight(d, &wire.Control{Thaw: attempt})
}

// tellRight sends a request to the right range's leader, unless it did so just now.
func (r *Replica) tellRight(d *mergeDrive, c *wire.Control) bool {
	now := r.host.Now()
	if d.sentAt != 0 && now < d.sentAt+mergeResend {
		r.tendIn(d.sentAt + mergeResend - now)
		return false
	}
	d.sentAt = now
	r.tendIn(mergeResend)
	// The two ranges share their stores, so this reaches whichever leads.
	for _, store := range Voters(r.desc()) {
		r.tell(store, r.layout.Merge.Attempt.Right, c)
	}
	if route := r.env.Directory.Lookup(r.desc().End); route != nil && r.desc().OnStore(route.Leader) == nil {
		r.tellLeader(route, c)
	}
	return true
}

func (r *Replica) takeFrozenReport(store uint64, attempt *wire.Attempt) {
	switch {
	case r.serving() && r.undecided(attempt):
		d := r.drive()
		if store != r.env.Store && r.desc().OnStore(store) != nil && !slices.Contains(d.frozen, store) {
			d.frozen = append(d.frozen, store)
		}
		r.tendNow()
	case store == r.env.Store && r.raft != nil && r.raft.stuck != nil:
		r.raft.pokedAt = 0
		r.probeLeader() // the heartbeat's answer will say that it is stuck no more
	}
}

func (r *Replica) takeFreezeRefusal(attempt *wire.Attempt) {
	if r.undecided(attempt) {
		r.drive().refused = true
		r.tendNow()
	}
}

// proposeFreeze runs on the right range's leader.
func (r *Replica) proposeFreeze(from uint64, attempt *wire.Attempt) {
	switch {
	case r.layout.Frozen.GetAttempt().EqualVT(attempt), r.changing():
	case r.mayFreeze(attempt):
		r.proposeChange(&wire.Change{Freeze: attempt})
	default:
		r.tell(from, attempt.Left, &wire.Control{FreezeRefused: attempt})
	}
}

// proposeThaw runs on the right range's leader. Only the left range's Abort
// leads here: no timer or error ever thaws a range (R10).
func (r *Replica) proposeThaw(from uint64, attempt *wire.Attempt) {
	switch {
	case r.desc().Generation > attempt.Generation:
		r.tell(from, attempt.Left, &wire.Control{News: r.View().Route()})
	case !r.changing():
		r.proposeChange(&wire.Change{Thaw: attempt})
	}
}
