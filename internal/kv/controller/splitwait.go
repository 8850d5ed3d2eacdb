package controller

import (
	"cmp"
	"time"
)

// A voter that lacks a range needs a snapshot of each half after a split, so splits could outrun it for good. A split therefore
// waits for its snapshot, and the voter applies that split and the next ones from the log. This only puts off a proposal.

const (
	// splitWait is how long a split by size may wait. One by hand must end within its caller's deadline.
	splitWait, splitWaitByHand = time.Minute, 8 * time.Second
	// A wait in vain begins a rest for the whole store, so that a voter which never catches up delays few splits.
	// Meanwhile one by size waits only for splitWaitAtRest, and one by hand not at all.
	splitRest, splitWaitAtRest = 4 * time.Minute, 600 * time.Millisecond
)

// splitAwaitsVoter reports whether a split is due, and is put off until a voter has the range.
func (ctl *Controller) splitAwaitsVoter() bool {
	canWait := ctl.dueToSplit() && ctl.mayGrow()
	if !canWait && ctl.splitWaitsSince == 0 || !ctl.replicator.SnapshotIsDue() {
		ctl.splitWaitsSince = 0
		return false
	} else if !canWait { // a caller that asks again does not begin another wait
		return false
	}
	now, byHand := ctl.clock.Now(), ctl.splitKeyByHand() != nil
	ctl.splitWaitsSince = cmp.Or(ctl.splitWaitsSince, now)
	switch waited := now - ctl.splitWaitsSince; {
	case int64(now) < ctl.pacing.splitsRestUntil.Load():
		return !byHand && waited < splitWaitAtRest
	case waited >= splitWait, byHand && waited >= splitWaitByHand:
		ctl.pacing.splitsRestUntil.Store(int64(now + splitRest))
		return false
	}
	return true
}
