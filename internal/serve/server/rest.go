package server

import (
	"runtime"
	"time"
)

// To read a socket and write to it costs more than two requests do, and each of many clients has only a few at a time.
// So while work queues in the node anyway, a thin stream's reader rests between its turns. The queue then forms in the
// sockets, where it joins requests and answers. journal/decisions/many-clients.md has the gain and the cost.
const (
	// A rest is stayShare of the time that the stream's requests spend in the store, but no more than the pressure is above calmPressure.
	stayShare, calmPressure = 0.7, 3 * time.Millisecond
	leastRest, longestRest  = time.Millisecond, 20 * time.Millisecond
	// Nor is it over restEach for every stream of a core's, since their turns then cost little. fewStreams never cost much.
	restEach, fewStreams = 250 * time.Microsecond, 12
	// It must promise leastCompany, and ends when enoughCompany should have come.
	leastCompany, enoughCompany = 2, 48
	// Each turn makes up one part in paceMemory of a stream's pace.
	paceMemory = 4
)

// pace is how fast a stream's requests come. It belongs to the reader.
type pace struct {
	// requests have come since the last turn, which ended at turnAt. urgent is set if other callers wait for any, or more may be unread.
	requests int
	urgent   bool
	turnAt   time.Duration
	// These sum the recent turns' time and requests, and the answers that were owed after each.
	took          time.Duration
	brought, owed float64
}

// restAfter ends a turn, and returns how much of the longest rest is worth taking.
func (p *pace) restAfter(now time.Duration, owed int64, longest time.Duration) time.Duration {
	p.took += min(now-p.turnAt, 2*longestRest) - p.took/paceMemory
	p.brought += float64(p.requests) - p.brought/paceMemory
	p.owed += float64(owed) - p.owed/paceMemory
	gap, urgent := time.Duration(float64(p.took)/max(p.brought, 1)), p.urgent
	p.requests, p.urgent, p.turnAt = 0, false, now
	stay := time.Duration(stayShare * float64(gap) * p.owed / paceMemory) // Little's law
	if rest := min(longest, stay, enoughCompany*gap); owed > 0 && !urgent && rest >= max(leastRest, leastCompany*gap) {
		return rest
	}
	return 0
}

// cores is read before the node adds spare processors.
var cores = time.Duration(runtime.GOMAXPROCS(0))

func (s *Server) longestRest() time.Duration {
	rest := min(longestRest, restEach*time.Duration(s.metrics.Streams.Load()-fewStreams)/cores)
	if rest < leastRest {
		return 0
	}
	return min(rest, s.pressure()-calmPressure)
}

// rest follows a turn. A caller that is owed nothing more never waits for one.
func (in *intake) rest() {
	if !in.framed {
		return
	}
	st, longest := in.st, in.st.s.longestRest()
	st.mu.Lock()
	rest := in.pace.restAfter(time.Since(st.s.epoch), st.owed, longest)
	st.holdFor(rest)
	st.mu.Unlock()
	if rest > 0 {
		st.s.metrics.Rests.Add(1)
		time.Sleep(rest)
	}
}

// holdFor runs under mu. It leaves the answers to the reader's next turn, or to a timer if that is late.
func (st *stream) holdFor(rest time.Duration) {
	switch {
	case rest == 0 && st.rest == 0:
	case rest == 0:
		st.restTimer.Stop()
	case st.restTimer == nil:
		st.restTimer = time.AfterFunc(rest+rest/4, st.sendHeld)
	default:
		st.restTimer.Reset(rest + rest/4)
	}
	st.rest = rest
}

// sendHeld holds the next answers too, as long as they keep coming.
func (st *stream) sendHeld() {
	st.mu.Lock()
	defer st.mu.Unlock()
	rest := st.rest
	if st.rest = 0; st.queued() {
		st.wakeSender()
		st.holdFor(rest)
	}
}
