package controller

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The left range's leader drives a merge. rangestate/merge.go has the protocol.
const (
	// mergeTimeout is when the leader gives up waiting for a majority to freeze.
	mergeTimeout = 2 * time.Second
	// Slow disks get more: freezing may take so many times as long as the Begin did, up to a limit.
	freezeCommits, longestFreeze = 4, 30 * time.Second
	// stragglerWait is how long a majority waits for a live straggler, which would
	// otherwise risk needing a snapshot. The right range is paused meanwhile.
	stragglerWait = 10 * time.Millisecond
	// mergeResend is how often unanswered requests to the right range are repeated.
	mergeResend = 40 * time.Millisecond
)

// merging is the leader's progress with the open attempt.
type merging struct {
	index                        uint64
	deadline, sentAt, majorityAt time.Duration
	// frozen lists the stores that have reported.
	frozen  []uint64
	refused bool
}

func (ctl *Controller) drive() *merging {
	d := &ctl.merging
	if index := ctl.state().Merge.Attempt.Index; d.index != index {
		now := ctl.clock.Now()
		*d = merging{index: index, deadline: now + mergeTimeout}
		if index == ctl.changeIndex {
			d.deadline += min(freezeCommits*(now-ctl.changeProposedAt), longestFreeze)
		}
	}
	return d
}

// driveMerge takes the open attempt one step further. The leader has applied all
// of its log's changes and has none in flight, so the log cannot come to hold two
// decisions (R10).
func (ctl *Controller) driveMerge() {
	attempt, d, now := ctl.state().Merge.Attempt, ctl.drive(), ctl.clock.Now()
	if ctl.state().Merge.Aborted {
		ctl.driveThaw(attempt, d)
		return
	}
	commit := ctl.replica.FrozenRight(attempt)
	missing := slices.DeleteFunc(ctl.tally.ReachableVoters(), func(store uint64) bool {
		return store == ctl.env.Store || slices.Contains(d.frozen, store)
	})
	frozen := func(m *seampb.Member) bool { return m.Store == ctl.env.Store || slices.Contains(d.frozen, m.Store) }
	switch {
	case commit != nil && ctl.mergeLosesHistory(commit.Right), commit != nil && ctl.restoredApart(commit.Right):
		d.sentAt = 0
		ctl.propose(&wire.Change{Abort: attempt})
	case commit != nil && ctl.desc().HasMajority(frozen):
		if d.majorityAt == 0 {
			d.majorityAt = now
		}
		if len(missing) > 0 && now < d.majorityAt+stragglerWait {
			ctl.ReconcileIn(d.majorityAt + stragglerWait - now)
			return
		}
		ctl.propose(&wire.Change{Commit: commit})
	case d.refused || now >= d.deadline:
		d.sentAt = 0
		ctl.propose(&wire.Change{Abort: attempt})
	default:
		first := d.sentAt == 0
		if ctl.tellRight(d, &wire.Control{Freeze: attempt}) && !first {
			for _, store := range missing {
				ctl.tell(store, attempt.Right, &wire.Control{FrozenQuestion: attempt})
			}
		}
	}
}

// driveThaw keeps the attempt open until the right range is known to be past it.
func (ctl *Controller) driveThaw(attempt *wire.Attempt, d *merging) {
	if ctl.env.Superseded(ctl.desc().End, attempt.Generation) != nil {
		ctl.propose(&wire.Change{CloseMerge: attempt})
		return
	}
	ctl.tellRight(d, &wire.Control{Thaw: attempt})
}

// tellRight sends a request to the right range's leader, unless it did so just now.
func (ctl *Controller) tellRight(d *merging, c *wire.Control) bool {
	now := ctl.clock.Now()
	if d.sentAt != 0 && now < d.sentAt+mergeResend {
		ctl.ReconcileIn(d.sentAt + mergeResend - now)
		return false
	}
	d.sentAt = now
	ctl.ReconcileIn(mergeResend)
	// The two ranges share their stores, so this reaches whichever leads.
	for _, store := range ctl.desc().Voters() {
		ctl.tell(store, ctl.state().Merge.Attempt.Right, c)
	}
	if route := ctl.env.Directory.Lookup(ctl.desc().End); route != nil && ctl.desc().OnStore(route.Leader) == nil {
		ctl.tellLeader(route, c)
	}
	return true
}

func (ctl *Controller) takeFrozenReport(store uint64, attempt *wire.Attempt) {
	if !ctl.state().Undecided(attempt) {
		return
	}
	d := ctl.drive()
	if store != ctl.env.Store && ctl.desc().OnStore(store) != nil && !slices.Contains(d.frozen, store) {
		d.frozen = append(d.frozen, store)
	}
	ctl.ReconcileNow()
}

func (ctl *Controller) takeFreezeRefusal(attempt *wire.Attempt) {
	if ctl.state().Undecided(attempt) {
		ctl.drive().refused = true
		ctl.ReconcileNow()
	}
}

// proposeFreeze runs on the right range's leader.
func (ctl *Controller) proposeFreeze(from uint64, attempt *wire.Attempt) {
	switch {
	case ctl.state().FrozenFor(attempt), ctl.changing(), ctl.checker.sawDifference():
	case ctl.state().MayFreeze(attempt):
		ctl.propose(&wire.Change{Freeze: attempt})
	default:
		ctl.tell(from, attempt.Left, &wire.Control{FreezeRefused: attempt})
	}
}

// proposeThaw runs on the right range's leader. Only the left range's Abort
// leads here: no timer or error ever thaws a range (R10).
func (ctl *Controller) proposeThaw(from uint64, attempt *wire.Attempt) {
	switch {
	case ctl.desc().Generation > attempt.Generation:
		ctl.tell(from, attempt.Left, &wire.Control{News: ctl.replica.Route()})
	case !ctl.changing():
		ctl.propose(&wire.Change{Thaw: attempt})
	}
}
