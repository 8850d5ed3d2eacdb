package raftgroup

import (
	"math"
	"time"
)

// A leader holds its log for a snapshot in flight, and until the follower has replayed what was written
// meanwhile (R17). The logs must stay within log.max-bytes, so when room runs out the range's writes wait.
// One slow follower must not stop them for long, so the hold is soon given up. The next snapshot gets a ration (replicator_ration.go).

const (
	// Beyond holdInFlight, or holdAfter without progress, the log is held only while there is plenty of room.
	holdInFlight = 5 * time.Minute
	holdAfter    = 2 * time.Second
	// writesWait is how long writes wait for a snapshot that the range can do without.
	writesWait = 4 * time.Second
)

// logHold is a follower's claim on the log.
type logHold struct {
	// hold is the index of its snapshot. The log after it is held for as long as holdUntil is not 0, and
	// until that time even if room is short. Progress renews that as far as holdLimit.
	hold                 uint64
	holdUntil, holdLimit time.Duration
	// waited is set once writes have waited for this snapshot.
	waited bool
	// The snapshot was taken at heldAt. took is 0 until it is installed.
	heldAt, took time.Duration
}

// truncate drops what no follower is owed.
func (r *Replicator) truncate() {
	if r.raiseKept(); !r.log.truncatable() {
		return
	}
	keepAfter := uint64(math.MaxUint64)
	for _, f := range r.followers {
		if after, held := r.heldAfter(f); held {
			keepAfter = min(keepAfter, after)
		}
	}
	r.log.truncate(keepAfter, r.config.state)
}

// raiseKept has a leader work out how much of the log every replica has.
func (r *Replicator) raiseKept() {
	kept := r.log.meta.Commit
	for _, f := range r.followers {
		kept = min(kept, f.match)
	}
	r.log.raiseKept(kept)
}

func (r *Replicator) beginHold(f *follower) {
	now := r.clock.Now()
	if f.beforeSnapshot(f.took, now, r.env.Settings().LogMaxBytes/4); f.took != 0 && f.ration != 0 {
		r.logger().Warn("slowing the range's writes, so that a replica can catch up within log.max-bytes", "store", f.store, "bytes_per_second", f.ration)
	}
	f.logHold = logHold{hold: r.log.applied.Index, heldAt: now, holdUntil: now + holdInFlight, holdLimit: now + holdInFlight}
}

// heldAfter returns the index after which the log is held for a follower, if it is.
func (r *Replicator) heldAfter(f *follower) (index uint64, held bool) {
	index = max(f.hold, f.match)
	return index, (r.clock.Now() < f.holdUntil || f.holdUntil != 0 && r.log.roomy()) && index+1 >= r.log.firstIndex()
}

// renewHold follows a follower's progress. One that has installed a snapshot is owed the log until
// it lacks no more than would be kept for any follower.
func (r *Replicator) renewHold(f *follower) {
	switch {
	case f.offered || f.holdUntil == 0:
	case f.match+1 < r.log.firstIndex():
		f.holdUntil = 0
	case f.match+uint64(r.env.Settings().LogMaxEntries)/2 >= r.log.applied.Index && (f.match >= r.log.durable || !r.log.gettingShort()):
		f.logHold = logHold{}
		f.endSpell(r.clock.Now())
	default:
		f.holdUntil = min(r.clock.Now()+holdAfter, f.holdLimit)
	}
}

// MustWaitForRoom is asked before a leader proposes callers' writes. Entries that cannot be truncated stop
// only the ranges that have them, so one that has no majority holds up no other.
func (r *Replicator) MustWaitForRoom() bool {
	log := r.env.Log
	return log.Full() || log.Congested() && r.leads() &&
		(r.unapplied > 0 && log.Unreleased() > r.env.Settings().LogMaxBytes/4 || r.waitForHolds())
}

// waitForHolds reports whether the log is kept for any snapshot, and limits how long it will be.
func (r *Replicator) waitForHolds() (wait bool) {
	for _, f := range r.followers {
		if index, held := r.heldAfter(f); !held || index >= r.log.applied.Index {
			continue
		}
		if wait = true; !f.waited && !r.Needs(f.store) {
			f.waited = true
			f.holdLimit = min(f.holdLimit, r.clock.Now()+writesWait)
			f.holdUntil = min(f.holdUntil, f.holdLimit)
		}
	}
	return wait
}
