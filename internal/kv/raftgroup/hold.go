package raftgroup

import "time"

// A leader holds its log for a snapshot in flight, and until the follower has replayed what was written
// meanwhile (R17). The logs must stay within log.max-bytes, so when room runs out the range's writes wait.
// One slow follower must not stop them for long, so the hold is soon given up. The next snapshot gets a ration (ration.go).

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

func (g *Group) beginHold(f *follower) {
	now := g.clock.Now()
	if f.beforeSnapshot(f.took, now, g.env.Settings().LogMaxBytes/4); f.took != 0 && f.ration != 0 {
		g.logger().Warn("slowing the range's writes, so that a replica can catch up within log.max-bytes", "store", f.store, "bytes_per_second", f.ration)
	}
	f.logHold = logHold{hold: g.log.applied.Index, heldAt: now, holdUntil: now + holdInFlight, holdLimit: now + holdInFlight}
}

// heldAfter returns the index after which the log is held for a follower, if it is.
func (g *Group) heldAfter(f *follower) (index uint64, held bool) {
	index = max(f.hold, f.match)
	return index, (g.clock.Now() < f.holdUntil || f.holdUntil != 0 && g.log.roomy()) && index+1 >= g.log.firstIndex()
}

// renewHold follows a follower's progress. One that has installed a snapshot is owed the log until
// it lacks no more than would be kept for any follower.
func (g *Group) renewHold(f *follower) {
	switch {
	case f.offered || f.holdUntil == 0:
	case f.match+1 < g.log.firstIndex():
		f.holdUntil = 0
	case f.match+uint64(g.env.Settings().LogMaxEntries)/2 >= g.log.applied.Index && (f.match >= g.log.durable || !g.log.gettingShort()):
		f.logHold = logHold{}
		f.endSpell(g.clock.Now())
	default:
		f.holdUntil = min(g.clock.Now()+holdAfter, f.holdLimit)
	}
}

// MustWaitForRoom is asked before a leader proposes callers' writes. Entries that cannot be truncated stop
// only the ranges that have them, so one that has no majority holds up no other.
func (g *Group) MustWaitForRoom() bool {
	log := g.env.Log
	return log.Full() || log.Congested() && g.leader != nil &&
		(g.leader.unapplied > 0 && log.Unreleased() > g.env.Settings().LogMaxBytes/4 || g.waitForHolds())
}

// waitForHolds reports whether the log is kept for any snapshot, and limits how long it will be.
func (g *Group) waitForHolds() (wait bool) {
	for _, f := range g.leader.followers {
		if index, held := g.heldAfter(f); !held || index >= g.log.applied.Index {
			continue
		}
		if wait = true; !f.waited && !g.Needs(f.store) {
			f.waited = true
			f.holdLimit = min(f.holdLimit, g.clock.Now()+writesWait)
			f.holdUntil = min(f.holdUntil, f.holdLimit)
		}
	}
	return wait
}
