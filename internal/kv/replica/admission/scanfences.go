package admission

import (
	"time"
)

// scanFences decides which scan gets a fence, when, and for how long. fence.go keeps the
// accounts between scans and writers, and crowd.go has them take turns where there are many.
type scanFences struct {
	surroundings
	fences
}

// isStarved reports whether a step is that of a scan which has waited long. Unless its caller could stop the writers anyway, that is rationed.
func (f *scanFences) isStarved(c Call) bool {
	began, rationed := c.Request.Read.Fix.Began, !c.unlimited() && !f.canAffordFavor(f.host.Now())
	return !rationed && began != 0 && time.Duration(f.env.Peers.Now()-began) >= starvedAfter
}

// fenceAllowedAt is when a step's scan may next have a fence.
func (f *scanFences) fenceAllowedAt(c Call) time.Duration {
	at := f.allowedAt(c.unlimited())
	if f.isStarved(c) {
		at -= unlimitedOwed
	}
	return at
}

// whyNoLook says why a scan should not yet begin an attempt, or "".
func (f *scanFences) whyNoLook(c Call) string {
	switch {
	case f.blocking() && !f.takesTurns(c): // or overlapping scans would keep the writers waiting in turn
		return "another scan has fenced it"
	case !f.clock.Due(f.fenceAllowedAt(c)):
		return "its writers have waited long for other fences"
	case !c.unlimited() && time.Duration(c.Request.Read.Fix.Hold) > f.commits.hold(longWait) && !f.clock.Due(f.briefUntil):
		// Its attempt would fail here, and make the fences of its other ranges brief for the next.
		return "its fences are brief for now"
	}
	return ""
}

// restFor is how long a scan should leave the writers alone before it fences them.
func (f *scanFences) restFor(c Call) time.Duration {
	rest := f.rest(f.host.Now())
	if f.takesTurns(c) { // the rest of each period is the writers' anyway
		rest = max(f.paidUntil-f.host.Now(), 0).Truncate(f.period())
	}
	if f.isStarved(c) {
		rest = min(rest, maxRest)
	}
	return rest
}

// grant puts up a step's fence, unless its scan may have none now. It returns until when the step should wait for the range to stand still.
func (f *scanFences) grant(c Call, pace commitPace) (patientUntil time.Duration, granted bool) {
	fix := c.Request.Read.Fix
	if f.host.Now() < f.fenceAllowedAt(c) {
		return 0, false
	}
	f.allowFor(f.raft.Tally().MajoritySync(), pace)
	// A scan that gives up leaves its fence behind, so it gets no more of a slow disk's time than it has already waited.
	age := time.Duration(f.env.Peers.Now() - fix.Began)
	hold := max(min(f.commits.hold(time.Duration(fix.Hold)), maxHold), min(age, f.slowHold))
	if f.noteFence(fix); f.takesTurns(c) {
		hold = min(hold, f.holdInCrowd(c))
	}
	first := f.put(fix.Fence, c.unlimited(), c.since, hold, f.host.Now())
	patientUntil = max(c.since+min(hold, maxHold)/2, first+min(hold, f.slowHold)/2)
	if f.isStarved(c) {
		f.favor(fix.Fence, c.since)
		patientUntil = max(patientUntil, first+starvedHold*3/4)
	}
	return patientUntil, true
}
