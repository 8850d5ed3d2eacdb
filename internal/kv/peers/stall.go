package peers

import "time"

// A store that is stopped or cut off now and then is quick in nearly every window, and yet holds up
// its ranges each time. So it counts the time that it has cost them. See journal/decisions/stalls.md.
const (
	// A stall counts for freeStall at most, since other leaders have been elected by then. A store is avoided
	// once it owes more than that, and a debt of that size wears off in stallMemory.
	freeStall, stallMemory = time.Second, 200 * time.Second
	// A stall is judged so long after it ended. By then any peer that stalled too has said that it lags.
	stallJudgedAfter = 3 * Interval
)

// stalls is a store's record of them.
type stalls struct {
	// The stalls that await judgment lasted for pending, and the last ended at endedAt.
	pending, endedAt time.Duration
	// owed is as of owedAt, and has been above 0 since owingSince.
	owed, owedAt, owingSince time.Duration
	// avoided is set if a stall is why the store is.
	avoided bool
}

// noteStall runs at each tick. It takes the time since the last, if this store was stopped or heard nobody in it.
func (t *Table) noteStall(all []*peer, now, elapsed time.Duration) {
	s := &t.verdict.stalls
	// Word that it leads again comes late, so the first seconds after a probation count too.
	suspect := t.verdict.until != 0 && now < t.verdict.until+firstProbation
	if hurts := t.leading || suspect || s.pending > 0; hurts && (elapsed > stoppedAfter || cutOff(all, now)) {
		if s.pending == 0 && elapsed <= stoppedAfter {
			s.pending = busySilence // it took that long to notice
		}
		s.pending, s.endedAt = s.pending+elapsed, now
	}
}

// cutOff reports whether the store has lost all the peers that it watches, of which there are several.
func cutOff(all []*peer, now time.Duration) bool {
	lost := 0
	for _, p := range all {
		if p.health != Silent && p.watching(now) {
			return false
		} else if p.boot != 0 && p.watching(now) {
			lost++
		}
	}
	return lost >= 2
}

// judgeStall runs after each window. A stall that its peers had too is no fault of the store's.
func (v *verdict) judgeStall(now time.Duration, heard []*peer, own, usual Waits) {
	s := &v.stalls
	if s.pending == 0 || now < s.endedAt+stallJudgedAfter {
		return
	}
	length, steady := s.pending, 0
	for _, p := range heard {
		if !p.lagging {
			steady++
		}
	}
	if s.pending = 0; v.factor == 0 || 2*steady <= len(heard) {
		return
	}
	if s.owed -= (now - s.owedAt) / (stallMemory / freeStall); s.owed <= 0 {
		s.owed, s.owingSince = 0, now
	}
	if s.owed, s.owedAt = min(s.owed+min(length, freeStall), 2*freeStall), now; s.owed <= freeStall {
		return
	}
	// A short spell of many stalls earns no long probation.
	v.lengthenProbation(now, stallMemory)
	v.probation = min(v.probation, max(now-s.owingSince, firstProbation))
	own[Network] = min(length, freeStall)
	v.Pace, v.cause, v.usual, v.until = Pace{Waits: own, Shed: 1}, Network, usual[Network], max(v.until, now+v.probation)
	s.avoided, v.needed = true, 0
}
