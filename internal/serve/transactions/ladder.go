package transactions

import "time"

// One coordinator makes the largest batches, and so the cheapest, and never waits for another. Whether more would carry more depends
// on the machines, the links and the keys, so it is measured. Their number climbs a ladder of 1, 3, 6, 12 and so on, and stays on a
// rung only while that does better than the one below (journal/decisions/how-many-coordinators.md).

const (
	// A rung is judged by the best of its last samplesKept.
	samplesKept = 3
	// A coordinator is busy if it decides a large batch's worth in each quickRound. A round has room for little more than fullerBy of those.
	quickRound, fullerBy = 64 * time.Millisecond, 4
	// The coordinators are catching up by themselves if a sample has less than this part of the last one's latency.
	catchingUp = 0.9
	// One that has gained in so many was no mistake. It is kept through a dip of up to longestDip, and may be tried again at once.
	samplesToProve, longestDip = 6, 2 * time.Second
	// A gain is so many times the rate, or so many times the rate for each second of latency.
	rateGain, powerGain = 1.05, 1.2
	// Batches this many times smaller than those that begin a climb are not worth their steps.
	smallerWhenCalm = 12
	// A rung that gained nothing is tried again after firstRetry, and then ever more rarely.
	firstRetry, lastRetry, retryGrowth = 2 * time.Second, 32 * time.Second, 4
	// While transactions are refused or take over slowLatency, the measure of another rung is soon in doubt, since a fault
	// may have spoiled it. It is trusted until lastRetry if the present rung did alike before it and after.
	trustedInOverload, slowLatency = 4 * time.Second, time.Second
	// Rates differ clearly by so many times.
	clearly       = 1.25
	shortestTrial = time.Second
)

// A sample is what all the coordinators together have done in a few rounds.
type sample struct {
	// rate is in transactions a second, and batch is their mean number in one.
	rate, batch          float64
	latency              time.Duration
	overloaded, hindered bool
}

// gainsOn reports whether a carries more than b, or a like load sooner.
func (a sample) gainsOn(b sample) bool {
	sooner := a.rate*b.latency.Seconds() > powerGain*b.rate*a.latency.Seconds()
	more := a.rate > clearly*b.rate || a.rate > rateGain*b.rate && a.latency < 2*b.latency // or it may only be catching up on its own stalls
	return more || sooner && a.rate > b.rate/2 && !a.overloaded
}

// A rung remembers how it did when it was last left.
type rung struct {
	best   sample
	leftAt time.Duration // or 0
	retry  time.Duration
	// from is the rung from which it was last entered, and beside was the rate there.
	beside float64
	from   int
}

type ladder struct {
	level int
	rungs [16]rung
	// settling is set from a step until the next sample, which is of both rungs. recent has the latest since then.
	settling bool
	recent   []sample
	// gains counts those that have gained on the rung below, of which the last was at gainedAt.
	gains    int
	gainedAt time.Duration
}

// widthOf is how many of so many nodes coordinate at a level. The last step is no smaller than a third, or its gain would not show.
func widthOf(level, nodes int) int {
	if level == 0 {
		return 1
	} else if width := 3 << (level - 1); width+width/3 < nodes {
		return width
	}
	return max(nodes, 1)
}

// ladderAt returns one that stands where another node's did, and knows nothing else.
func ladderAt(width, nodes int) (l ladder) {
	for widthOf(l.level, nodes) < min(width, nodes) {
		l.level++
	}
	return l
}

// take may move one rung. Batches of from or more show that the coordinators are behind.
func (l *ladder) take(now time.Duration, s sample, from float64, nodes int) {
	if l.settling {
		l.settling = false
		return
	}
	l.recent = append(l.recent[max(len(l.recent)+1-samplesKept, 0):], s)
	best, here := bestOf(l.recent), &l.rungs[l.level]
	gains := l.level == 0 || best.gainsOn(l.rungs[l.level-1].best)
	if gains {
		l.gains, l.gainedAt = l.gains+1, now
	}
	if l.gains >= samplesToProve {
		here.retry = 0
	}
	judged := len(l.recent) == samplesKept || !gains && l.losesClearly(now, best)
	switch {
	case gains && l.isBehind(from, widthOf(l.level, nodes)) && widthOf(l.level, nodes) < nodes && l.mayClimb(now, best):
		l.step(now, best, +1)
	case l.level == 0 || !judged:
	case !gains && l.gains >= samplesToProve && now < l.gainedAt+longestDip:
	case !gains:
		if l.gains < samplesToProve {
			here.retry = min(max(retryGrowth*here.retry, firstRetry), lastRetry)
		}
		l.step(now, best, -1)
	case best.batch < from/smallerWhenCalm:
		l.step(now, best, -1)
	case l.doubts(l.level-1, now, best) && !l.isCatchingUp():
		here.retry = lastRetry // unless it proves to have been better
		l.step(now, best, -1)
	}
}

// isBehind takes two samples, since a single stall makes a few large batches. More coordinators would be no less hindered.
// Long links make large batches too, so those count only if they come quickly, nearly fill a round, or leave some out.
func (l *ladder) isBehind(from float64, width int) bool {
	behind := func(s sample) bool {
		quick := s.rate/float64(width)*quickRound.Seconds() >= from
		return s.batch >= from && !s.hindered && (quick || s.batch >= fullerBy*from || s.overloaded)
	}
	n := len(l.recent)
	return n >= 2 && behind(l.recent[n-2]) && behind(l.recent[n-1]) && !l.isCatchingUp()
}

// isCatchingUp reports whether a backlog is being worked off, which a trial would only disturb.
func (l *ladder) isCatchingUp() bool {
	n := len(l.recent)
	return n >= 2 && l.recent[n-1].latency.Seconds() <= catchingUp*l.recent[n-2].latency.Seconds()
}

// losesClearly cuts a trial short, once the new coordinators have had time to get going.
func (l *ladder) losesClearly(now time.Duration, best sample) bool {
	below := &l.rungs[l.level-1]
	return l.gains == 0 && now >= below.leftAt+shortestTrial && clearly*best.rate < below.best.rate
}

func (l *ladder) step(now time.Duration, best sample, by int) {
	l.rungs[l.level].best, l.rungs[l.level].leftAt = best, now
	l.rungs[l.level+by].beside, l.rungs[l.level+by].from = best.rate, l.level
	l.level, l.settling, l.recent, l.gains = l.level+by, true, nil, 0
}

func (l *ladder) mayClimb(now time.Duration, present sample) bool {
	above := &l.rungs[l.level+1]
	return above.best.gainsOn(present) || now >= above.leftAt+above.retry || l.doubts(l.level+1, now, present)
}

// doubts reports whether another rung needs measuring.
func (l *ladder) doubts(level int, now time.Duration, present sample) bool {
	r, trusted := &l.rungs[level], trustedInOverload
	if r.from == l.level && max(r.beside, present.rate) < clearly*min(r.beside, present.rate) {
		trusted = lastRetry
	}
	return r.leftAt == 0 || (present.overloaded || present.latency > slowLatency) && now >= r.leftAt+trusted
}

// bestOf takes the best of each measure, since stalls only ever make one worse.
func bestOf(samples []sample) sample {
	best := samples[0]
	for _, s := range samples[1:] {
		best = sample{max(best.rate, s.rate), max(best.batch, s.batch), min(best.latency, s.latency), best.overloaded && s.overloaded, best.hindered && s.hindered}
	}
	return best
}
