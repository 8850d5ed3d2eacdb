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

// awaitsVoter reports whether a split is due, and is put off until a voter has the range.
func (sp *Splitter) awaitsVoter() bool {
	canWait := sp.due() && sp.mayGrow()
	if !canWait && sp.waitsSince == 0 || !sp.ctl.replicator.SnapshotIsDue() {
		sp.waitsSince = 0
		return false
	} else if !canWait { // a caller that asks again does not begin another wait
		return false
	}
	now, byHand := sp.ctl.clock.Now(), sp.keyByHand() != nil
	sp.waitsSince = cmp.Or(sp.waitsSince, now)
	switch waited := now - sp.waitsSince; {
	case int64(now) < sp.ctl.pacing.splitsRestUntil.Load():
		return !byHand && waited < splitWaitAtRest
	case waited >= splitWait, byHand && waited >= splitWaitByHand:
		sp.ctl.pacing.splitsRestUntil.Store(int64(now + splitRest))
		return false
	}
	return true
}
