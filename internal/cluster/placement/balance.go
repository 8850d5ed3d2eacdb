package placement

import (
	"cmp"
	"math"
	"slices"
)

// Balancing is diffusion. On each call a range compares its stores with as many
// others, and moves with a probability that makes the flow between them, summed
// over all ranges, a gain times the gap. No leader needs to know what the others
// do. A gap then decays without overshooting as long as the gain times the delay,
// from a decision until the facts show its effect, stays near 1/e. The gains are
// per call, and so per second.
//
// Few ranges strike out for a copyset by themselves. Most follow a neighbor, so that
// the keyspace lies on the copysets in runs, and a merge seldom has to move data.
const (
	strikeGain = 0.1
	followGain = 0.07
	shiftGain  = 0.15
	// Single replicas go sooner to an empty store in a copyset of full ones, to a starved one, and
	// to close a last small gap, which would otherwise keep the cluster from rest for minutes.
	emptyBoost, starvedBoost, finishBoost = 10, 16, 16
	// yieldPace slows the cold ranges of a store that its hot ones are about to leave.
	yieldPace = 0.1
	// Beyond promptUpTo stores, gossip slows in proportion to their number.
	promptUpTo = 250
	// longestRun is the length of run aimed for, if stores hold several such.
	longestRun = 12
	// gatherChance is how likely a scattered range is to look for a copyset.
	gatherChance = 0.05

	// A store starts no move for balance with this many under way. The room between
	// the two is kept for its busier ranges.
	quietBacklog, busyBacklog = 16, 32
	maxUrgency                = 10
	// A store is crowded with this many replicas beyond twice its share.
	crowdedBeyond = 12
)

// replicaTolerance is the gap between two stores that is not worth a move.
func replicaTolerance(s *store) float64 { return max(1.5, 0.08*s.share) }

// crowded counts the leader's replicas first-hand, as a tree of splits outruns gossip.
func (p *plan) crowded() bool { return float64(p.r.Held) > 2*p.leader.share+crowdedBeyond }

// chance is lower in a large cluster, where the facts are older.
func (p *plan) chance(probability float64) bool {
	return p.rnd.Float64() < probability*min(1, promptUpTo/float64(p.c.Len()))
}

// urgency is how many times busier the range is than the mean of those that its
// store leads, and at least 1. Where a store sheds ranges the busy ones go first,
// as they are the ones that grow and split.
func (p *plan) urgency() float64 {
	mean := max(p.leader.Load/float64(max(p.leader.Leaders, 1)), 1)
	return min(max(p.r.Load/mean, 1), maxUrgency)
}

// balance looks for a step that evens out a healthy range's stores.
func (p *plan) balance() Step {
	if step := p.balanceLeaders(); step.Action != Stay {
		return step
	}
	if !p.mayMove() || p.r.Backlog >= quietBacklog && p.urgency() == 1 {
		return Step{}
	}
	for _, try := range [...]func(*plan) Step{(*plan).follow, (*plan).strikeOut, (*plan).shedLoad, (*plan).shift, (*plan).shedBytes} {
		if step := try(p); step.Action != Stay {
			return step
		}
	}
	return Step{}
}

func (p *plan) mayMove() bool {
	return len(p.c.track) > p.c.replicas && !p.r.Dying && p.r.Backlog < busyBacklog && !slices.ContainsFunc(p.voters, p.unsteady)
}

// unsteady voters are waited for before anything moves. One that lags because it
// has too many replicas is not: only their moving can help it.
func (p *plan) unsteady(s *store) bool {
	m, _ := p.member(s)
	return s.place == offRing || !p.reachable(s) || m.Lagging && s.excess() <= replicaTolerance(s)
}

// A prospect is a move of the range to a set of stores, some of which it may be on.
type prospect struct {
	to copyset
	// These are means: of the stores that it would leave, and of those it would join.
	leftExcess, joinedExcess, leftLoad, joinedLoad float64
	// These are the excess of the emptiest that it would leave, and of the fullest it would join.
	leastLeft, mostJoined float64
	tolerance             float64
}

func (m prospect) gap() float64 { return m.leftExcess - m.joinedExcess }

// detour reports whether the means hide a store that would need another move to make up for this one.
func (m prospect) detour() bool { return max(-m.leastLeft, m.mostJoined) > m.tolerance/2 }

// consider reports whether the range could move to the stores.
func (p *plan) consider(to copyset) (m prospect, ok bool) {
	m.to, m.leastLeft, m.mostJoined = to, math.Inf(1), math.Inf(-1)
	var moves, leading float64
	for _, s := range to {
		switch {
		case slices.Contains(p.voters, s):
			continue
		case !s.open(), p.overloads(s):
			return m, false
		}
		moves++
		m.mostJoined = max(m.mostJoined, s.excess())
		m.joinedExcess, m.tolerance = m.joinedExcess+s.excess(), max(m.tolerance, replicaTolerance(s))
		if !s.slow() {
			m.joinedLoad, leading = m.joinedLoad+s.Load, leading+1
		}
	}
	if moves == 0 || len(to) != p.c.replicas || p.spread(to, nil) < p.attainable() {
		return m, false
	}
	for _, s := range p.voters {
		if !slices.Contains(to, s) {
			m.leastLeft = min(m.leastLeft, s.excess())
			m.leftExcess, m.leftLoad = m.leftExcess+s.excess()/moves, m.leftLoad+s.Load/moves
		}
	}
	m.joinedExcess, m.joinedLoad = m.joinedExcess/moves, m.joinedLoad/max(leading, 1)
	return m, true
}

// evens reports whether a move would even out replicas, and not at the cost of load.
func (p *plan) evens(m prospect) bool { return m.gap() > m.tolerance && !m.detour() && !p.burdens(m) }

// takes decides on a move that evens out replicas. A small surplus on overloaded stores
// is left to their hot ranges, which must go anyway: cold ones would have to come back.
func (p *plan) takes(m prospect, probability float64) bool {
	if p.cold() && m.leftLoad > p.c.meanLoad+p.c.loadTolerance() && m.leftExcess < p.leader.share/2 {
		probability *= yieldPace
	}
	return p.chance(p.c.pace * probability)
}

func (p *plan) burdens(m prospect) bool {
	return !p.cold() && m.joinedLoad+p.r.Load/float64(len(m.to)) > max(m.leftLoad, p.c.meanLoad+p.c.loadTolerance()/2)
}

// setOut begins a move. The store that is added first will lead, so it is not a
// slow one, and for a busy range is the one with the least to do.
func (p *plan) setOut(to copyset, reason string) Step {
	p.rnd.Shuffle(len(to), func(i, j int) { to[i], to[j] = to[j], to[i] })
	if p.urgency() > 2 {
		slices.SortStableFunc(to, func(a, b *store) int { return cmp.Compare(a.Load, b.Load) })
	}
	slices.SortStableFunc(to, func(a, b *store) int { return oneIf(a.slow()) - oneIf(b.slow()) })
	p.goal, p.heading = nil, true
	for _, s := range to {
		p.goal = append(p.goal, s.ID)
	}
	step := p.align()
	step.Reason = reason
	return step
}

// follow may take the range to emptier stores that hold a neighbor.
func (p *plan) follow() Step {
	for _, neighbor := range [...][]uint64{p.r.Left, p.r.Right} {
		if len(neighbor) != p.c.replicas || !slices.ContainsFunc(neighbor, func(id uint64) bool { return !slices.Contains(p.voters, p.c.byID[id]) }) {
			continue
		}
		m, ok := p.consider(p.copysetOf(neighbor))
		if !ok || !p.evens(m) || p.c.ring.scatters(m.to) {
			continue
		}
		// Only the gap beyond the tolerance counts, since after a repair runs are short and
		// their ends many. And a vast surplus must not flood the few stores next to it.
		gap := min(m.gap()-m.tolerance, m.tolerance-2*m.mostJoined)
		if p.takes(m, min(followGain*p.runLength()*gap/max(m.to[0].share, 1), 1)) {
			return p.setOut(m.to, "to balance replicas, beside a neighbor")
		}
	}
	return Step{}
}

// strikeOut may take the range to an emptier copyset, where it begins a run. Runs
// grow for as long as it takes the next range to strike out, so their length goes
// with the inverse root of the chance.
func (p *plan) strikeOut() Step {
	m, ok := p.consider(p.copysetAt(p.rnd.Float64()))
	if !ok || p.burdens(m) {
		return Step{}
	}
	if p.c.ring.scatters(p.voters) && m.gap() >= 0 && p.chance(gatherChance/p.runLength()) {
		return p.setOut(m.to, "to keep the stores' peers few")
	}
	run, held := p.runLength(), max(m.leftExcess+p.leader.share, 1)
	if p.evens(m) && m.joinedExcess < 0 && p.takes(m, p.urgency()*strikeGain/run*m.gap()/held) {
		return p.setOut(m.to, "to balance replicas")
	}
	return Step{}
}

func (p *plan) runLength() float64 { return min(max(p.leader.share/5, 1), longestRun) }

// escape takes a range that is about to split off a crowded store first. Its
// parts then begin, and multiply, elsewhere: so a young cluster spreads as fast
// as it splits, rather than as fast as its founders can send.
func (p *plan) escape() Step {
	if !p.crowded() || p.r.Dying || len(p.c.track) <= p.c.replicas || slices.ContainsFunc(p.voters, p.unsteady) {
		return Step{}
	}
	for range 8 {
		m, ok := p.consider(p.copysetAt(p.rnd.Float64()))
		if !ok || m.joinedExcess > 0 || slices.Contains(m.to, p.leader) {
			continue
		}
		var step Step
		if p.mayMove() {
			step = p.setOut(m.to, "to split where there is room")
		}
		step.BeforeSplit = true
		return step
	}
	return Step{}
}

// shift may replace one replica by a store within reach. That adds peers, and so
// is only for a gap that no move to the store's copyset would close without a detour: one
// between stores of one copyset, such as a repair or a single new store leaves.
func (p *plan) shift() Step {
	to, near := slices.Clone(p.voters), p.c.ring.around(p.leader)
	i, s := p.rnd.IntN(len(to)), near[p.rnd.IntN(len(near))]
	from := to[i]
	lead := from.excess() - s.excess()
	feeds := p.c.starved(s) && from.excess() > -replicaTolerance(from) && lead > 1.5
	if to[i] = s; slices.Contains(p.voters, s) || lead <= replicaTolerance(s) && !feeds {
		return Step{}
	}
	m, ok := p.consider(to)
	if !ok || p.burdens(m) || !p.evens(m) && !feeds || p.c.ring.scatters(to) {
		return Step{}
	}
	gain := shiftGain
	switch whole, ok := p.consider(p.copysetAt(s.point(p.rnd.Float64()))); {
	case feeds && (!p.evens(m) || p.c.surplus <= m.tolerance):
		gain *= starvedBoost
	case p.c.calm && m.gap() < 1.25*m.tolerance && !(ok && p.evens(whole)):
		gain *= finishBoost
	case !ok || whole.gap() <= m.gap()/2:
		gain *= 1 + emptyBoost*max(-s.excess(), 0)/max(s.share, 1)
	case !whole.detour():
		return Step{}
	}
	gap := min(m.gap(), 4*(m.tolerance-m.joinedExcess))
	if !p.takes(m, float64(len(to))*gain/p.runLength()*gap/float64(max(from.Replicas, 1))) {
		return Step{}
	}
	return p.setOut(to, "to balance replicas within a copyset")
}
