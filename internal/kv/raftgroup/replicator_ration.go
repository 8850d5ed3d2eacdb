package raftgroup

import "time"

// A snapshot is of use only if the log holds all that is written meanwhile (R17). So once one has come too late, the range's
// writes are rationed during the next, at a rate that makes the room last. A follower that is slower than the writes
// falls behind again whatever is done, so each spell of rationing is followed by a longer rest.

const (
	// rationedTries is how many snapshots a spell allows for. Each gets a quarter of the last one's ration,
	// since other ranges may be using the same room.
	rationedTries = 3
	// restFactor is how much longer than a spell its rest is.
	restFactor = 4
)

// rationing is what a follower's catching up asks of its range's writers.
type rationing struct {
	// ration is in bytes a second, or 0 outside a spell.
	ration                int64
	tries                 int
	spellBegan, restUntil time.Duration
}

// beforeSnapshot takes how long the last one took, if it was installed and the follower has not caught up since, or 0.
func (r *rationing) beforeSnapshot(took, now time.Duration, room int64) {
	switch {
	case r.ration != 0 && (took != 0 && r.tries == rationedTries || now > r.spellBegan+holdInFlight):
		r.endSpell(now)
	case took == 0 || now < r.restUntil:
	default:
		if r.ration == 0 {
			r.spellBegan = now
		}
		r.ration = max(int64(float64(room)/took.Seconds())>>(2*r.tries), 1)
		r.tries++
	}
}

func (r *rationing) endSpell(now time.Duration) {
	if r.ration != 0 {
		*r = rationing{restUntil: now + restFactor*min(now-r.spellBegan, holdInFlight)}
	}
}

// Ration returns how many bytes a second a leader's callers should write, or 0 if there is no limit.
func (r *Replicator) Ration() (least int64) {
	if !r.leads() {
		return 0
	}
	for _, f := range r.followers {
		if f.ration == 0 || least != 0 && least < f.ration {
			continue
		}
		if _, held := r.heldAfter(f); held && (f.offered || r.clock.Now() < f.holdUntil+writesWait) { // not for one that has stalled
			least = f.ration
		}
	}
	return least
}
