package peers

import (
	"math/bits"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// After each window a store compares its waits with those of the peers that it works with.
// So the judgment needs no gossip, takes as long among thousands of stores as among three,
// and finds nobody slow when all are. See journal/decisions/slow-machines.md.
const (
	// A window is slow if one of the waits is node.slow-factor times the peers', and a margin more.
	// Links that carry only heartbeats give few samples, and so prove less.
	busyMargin, quietMargin = time.Millisecond, 12 * time.Millisecond
	// Peers whose own work waits longer than roomyWait have little room for more leaders, and in a
	// cluster at its peak the queue gathers at any store. The factor then grows with their wait.
	roomyWait = 2500 * time.Microsecond
	// Moving leaders onto busy peers costs more than a small wait does. A wait is small below busyParts
	// times that of the peers' work, up to smallWait.
	busyParts, smallWait = 8, 10 * time.Millisecond
	// A store is avoided once toAvoid of its last avoidWithin windows were slow. With nothing to lead
	// it looks better than it is, so it stays avoided while toStay of the last stayWithin are.
	toAvoid, avoidWithin = 4, 5
	toStay, stayWithin   = 2, 20
	// firstShed is the part of its leaders that it gives up at first. That doubles while toDouble
	// of the last avoidWithin are slow, so one that merely has too much to do stops when it has less.
	firstShed, toDouble = 1.0 / 8, 3
	// It is avoided until it has been well for the probation. That doubles whenever it is
	// slow again within relapseWithin, as it will be if leading is what makes it so.
	firstProbation, longestProbation = 10 * time.Second, 160 * time.Second
	relapseWithin                    = time.Minute
	// A probation ends early after toRecall windows in a row in which the peers' work waited overworkedWait, and beside
	// which the store would not have been slow even when it last was. They need it more than they need it to be quick.
	toRecall, overworkedWait = 10, 2 * roomyWait
)

// Pace is what a store says of its own speed.
type Pace struct {
	// Waits are those of the last window, or while it is avoided, of the last slow one. Its
	// peers are thus not found slow for carrying the load that made it so.
	Waits Waits
	// Shed is the part of its ranges, from 0 to 1, that it should not lead. Above 0 it is
	// avoided, and takes no more leaders.
	Shed float64
	// Far is set if it is avoided only for round trips that have never been much shorter, as from another region.
	Far bool
}

// verdict is a store's judgment of itself.
type verdict struct {
	Pace
	factor float64
	// While it is avoided, cause is why, and usual is the peers' wait for that.
	cause Cause
	usual time.Duration
	// history has a bit for each window that was slow, the last one lowest.
	// nearHistory has those that would have been slow even if the store were as near as its peers.
	history, nearHistory uint64
	probation, until     time.Duration
	// needed counts the windows toward toRecall.
	needed int
	stalls stalls
}

// excess returns the wait that is furthest beyond its limit, and how far, or 0.
func (v *verdict) excess(own, usual Waits, margin time.Duration) (cause Cause, excess time.Duration) {
	factor := v.factor * max(1, float64(usual[CPU])/float64(roomyWait))
	small := min(busyParts*usual[CPU], smallWait)
	for c := range own {
		limit := time.Duration(factor * float64(usual[c]))
		if over := own[c] - limit - margin; limit != 0 && own[c] >= small && over > excess {
			cause, excess = Cause(c), over
		}
	}
	return cause, excess
}

// judge takes a window's waits, and the peers'.
func (v *verdict) judge(now time.Duration, own, usual Waits, margin time.Duration) {
	cause, excess := v.excess(own, usual, margin)
	if v.history <<= 1; excess > 0 {
		v.history++
	}
	if _, earlier := v.excess(v.Waits, usual, margin); excess == 0 && (earlier == 0 || v.stalls.avoided) && usual[CPU] >= overworkedWait {
		v.needed++
	} else {
		v.needed = 0
	}
	switch {
	case excess > 0 && v.Shed > 0 && v.slowAmong(stayWithin) >= toStay:
		if v.slowAmong(avoidWithin) >= toDouble {
			v.Shed = min(2*v.Shed, 1)
		}
	case excess > 0 && v.slowAmong(avoidWithin) >= toAvoid:
		v.Shed = firstShed
		v.lengthenProbation(now, relapseWithin)
	case v.Shed > 0 && now < v.until && v.needed < toRecall:
		return
	default:
		v.Pace, v.stalls.avoided = Pace{Waits: own}, false
		return
	}
	v.Waits, v.cause, v.usual, v.until = own, cause, usual[cause], now+v.probation
}

// lengthenProbation doubles it, unless the last one ended longer ago than the memory.
func (v *verdict) lengthenProbation(now, memory time.Duration) {
	if v.probation == 0 || now > v.until+memory {
		v.probation = firstProbation
	} else {
		v.probation = min(2*v.probation, longestProbation)
	}
}

func (v *verdict) slowAmong(windows int) int { return bits.OnesCount64(v.history % (1 << windows)) }

// endWindow judges this store.
func (t *Table) endWindow(all []*peer, now time.Duration) {
	var heard, busy []*peer
	for _, p := range all {
		if p.endWindow(); p.health != Silent && p.report.GetRoundTrip() > 0 {
			if heard = append(heard, p); p.busy {
				busy = append(busy, p)
			}
		}
	}
	judges, margin := busy, busyMargin
	if len(busy) < 2 {
		judges, margin = heard, quietMargin
	}
	own := Waits{Disk: t.syncs.take(), CPU: t.rounds.take()}
	for _, p := range t.inOtherZones(judges) {
		if trip := time.Duration(p.report.RoundTrip); own[Network] == 0 || trip < own[Network] {
			own[Network] = trip
		}
	}
	v, usual := &t.verdict, usualWaits(judges)
	if v.Shed == 0 && !t.leading && int64(now) < t.lagUntil.Load() {
		// It gets no leaders while it catches up, and that work says nothing of how it would lead.
		v.Waits, v.history = own, 0
	} else {
		v.judge(now, own, usual, margin)
	}
	v.judgeStall(now, heard, own, usual)
	if !slices.ContainsFunc(judges, func(p *peer) bool { return p.slowed(v.factor, margin) }) {
		own[Network] = 0
	}
	_, excess := v.excess(own, usual, margin)
	v.judgeDistance(excess > 0)
}

// inOtherZones returns those of some peers that are, or else all. A neighbor does not make up for a distance, since a majority needs another zone.
func (t *Table) inOtherZones(all []*peer) []*peer {
	if t.zoneOf == nil {
		return all
	}
	own := t.zoneOf(t.self)
	if others := slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return t.zoneOf(p.id) == own }); len(others) > 0 {
		return others
	}
	return all
}

// SetZones says how to find a store's zone. That must take no lock.
func (t *Table) SetZones(zoneOf func(store uint64) string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.zoneOf = zoneOf
}

// slowed reports whether a peer's round trip to this store is longer than the distance explains.
func (p *timing) slowed(factor float64, margin time.Duration) bool {
	return time.Duration(p.report.GetRoundTrip()) > time.Duration(factor*float64(p.shortest))+margin
}

// judgeDistance is told whether the last window was slow for any other reason.
func (v *verdict) judgeDistance(slow bool) {
	if v.nearHistory <<= 1; slow {
		v.nearHistory++
	}
	recent := bits.OnesCount64(v.nearHistory % (1 << avoidWithin))
	stayed := bits.OnesCount64(v.nearHistory % (1 << stayWithin))
	v.Far = v.Shed > 0 && v.cause == Network && !v.stalls.avoided && recent < toAvoid && (v.Far || stayed < toStay)
}

// usualWaits returns the medians of those that at least two peers have measured. Between two
// it takes the longer, so that at most one of a range's three stores is slow for any one cause.
func usualWaits(peers []*peer) (usual Waits) {
	waits := make([]time.Duration, 0, len(peers))
	for cause := range usual {
		waits = waits[:0]
		for _, p := range peers {
			if wait := p.pace().Waits[cause]; wait > 0 {
				waits = append(waits, wait)
			}
		}
		if slices.Sort(waits); len(waits) >= 2 {
			usual[cause] = waits[len(waits)/2]
		}
	}
	return usual
}

// AvoidWhenSlower sets how many times slower than its peers this store may be. Until then, or with 0, it is never avoided.
func (t *Table) AvoidWhenSlower(factor float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.verdict.factor = factor
}

// SetLeading says whether this store has leaders, and means to keep them.
func (t *Table) SetLeading(leading bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leading = leading
}

// Pace returns what a store, which may be this one, last said of its speed.
func (t *Table) Pace(store uint64) Pace {
	t.mu.Lock()
	defer t.mu.Unlock()
	if store == t.self {
		return t.verdict.Pace
	}
	return t.peer(store).pace()
}

// Slowness says why this store is avoided, or is nil.
func (t *Table) Slowness() *seampb.Slowness {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := &t.verdict
	if v.Shed == 0 {
		return nil
	}
	return &seampb.Slowness{Cause: v.cause, Wait: int64(v.Waits[v.cause]), UsualWait: int64(v.usual), Shed: v.Shed}
}
