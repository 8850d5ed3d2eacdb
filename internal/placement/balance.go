package placement

import "slices"

// Balancing is diffusion. On each call a range compares one of its stores with
// one other, and moves with a probability that makes the flow between the two,
// summed over all ranges, a gain times the gap between them. No leader needs to
// know what the others do. A gap then decays without overshooting as long as
// the gain times the delay, from a decision until the facts show its effect,
// stays near 1/e. The gains are per call, and so per second.
const (
	shiftGain = 0.1
	// Following is quicker, so that ranges leave a full store in runs.
	followGain = 0.6
	// A jump is three moves in a row, so its effect takes longest to show.
	jumpGain = 0.05
	// gatherChance is how likely a scattered range is to take its next step.
	gatherChance = 0.5

	// A store starts no move for balance with this many snapshots waiting. The
	// room between the two is kept for its busier ranges.
	quietBacklog, busyBacklog = 12, 48
	maxUrgency                = 10
)

// replicaTolerance is the gap between two stores that is not worth a move.
func replicaTolerance(s *store) float64 { return max(1.5, 0.08*s.share) }

func (p *plan) chance(probability float64) bool { return p.rnd.Float64() < probability }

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
	if slices.ContainsFunc(p.voters, p.unsteady) {
		return Step{}
	}
	gathering := p.shouldGather()
	if to := p.newest(); gathering && p.stray(p.leader) && p.leader.Leaders > to.Leaders && p.fit(to) {
		return Step{Action: Transfer, Store: to.ID, Reason: "to send the other replicas from where they are going"}
	}
	if p.r.Backlog >= busyBacklog || p.r.Backlog >= quietBacklog && p.urgency() == 1 {
		return Step{}
	}
	if gathering {
		return p.gather()
	}
	i := p.rnd.IntN(Replication)
	var room [Replication]*store
	from, kept := p.voters[i], append(append(room[:0], p.voters[:i]...), p.voters[i+1:]...)
	to := p.follow(from, kept)
	if to == nil {
		to = p.shift(from, kept)
	}
	if to == nil {
		to = p.jump()
	}
	if to == nil {
		return p.shedLoad()
	}
	return Step{Action: AddLearner, Store: to.ID, Reason: "to balance replicas"}
}

// unsteady voters are waited for before anything moves. One that lags because it
// has too many replicas is not: only their moving can help it.
func (p *plan) unsteady(s *store) bool {
	m, _ := p.member(s)
	return s.place == offRing || !p.reachable(s) || m.Lagging && s.excess() <= replicaTolerance(s)
}

// flows decides whether this range's replica is part of the flow across a gap.
// Each of the range's replicas is considered only in one call of three.
func (p *plan) flows(from, to *store, gap, gain float64) bool {
	return gap > max(replicaTolerance(from), replicaTolerance(to)) &&
		p.chance(Replication*gain*gap/float64(max(from.Replicas, 1)))
}

// follow may pick, to replace from, an emptier store that holds a neighbor.
func (p *plan) follow(from *store, kept []*store) *store {
	neighbor := p.r.Left
	if p.rnd.IntN(2) == 0 {
		neighbor = p.r.Right
	}
	if len(neighbor) == 0 {
		return nil
	}
	to := p.c.byID[neighbor[p.rnd.IntN(len(neighbor))]]
	if to == nil || !p.canAdd(to) || spreadOf(kept, to) < spreadOf(kept, from) || p.neighborsOn(to) < p.neighborsOn(from) {
		return nil
	}
	gap := min(from.excess()-to.excess(), -2*to.excess())
	if !p.c.ring.around(kept...).has(to) {
		// This is a jump: the kept ones will have to come too.
		for _, s := range kept {
			gap = min(gap, s.excess()-to.excess())
		}
	}
	if !p.flows(from, to, gap, followGain) {
		return nil
	}
	return to
}

// shift may pick, to replace from, an emptier store within reach of the kept ones.
func (p *plan) shift(from *store, kept []*store) *store {
	to := p.sample(kept, from)
	if to == nil || !p.canAdd(to) {
		return nil
	}
	// A store with a vast surplus must not flood the few within its reach.
	gap := min(from.excess()-to.excess(), 4*(replicaTolerance(to)-to.excess()))
	if !p.flows(from, to, gap, shiftGain*affinity(p.neighborsOn(to)-p.neighborsOn(from))) {
		return nil
	}
	return to
}

// sample returns a store within reach of the kept ones that spreads the range
// as well as from does. That may be from itself, so that the chance of moving
// to a store does not depend on how many others are ruled out.
func (p *plan) sample(kept []*store, from *store) *store {
	near, now := p.c.ring.around(kept...), spreadOf(kept, from)
	for range 6 {
		if s := near.at(p.rnd.IntN(near.size)); !slices.Contains(kept, s) && spreadOf(kept, s) >= now {
			return s
		}
	}
	return nil
}

// jump may pick a store in an emptier part of the ring, which shifts could
// reach only through every store on the way. The new replica leaves the range
// scattered, and gather brings the others after it.
func (p *plan) jump() *store {
	if p.c.ring.small() {
		return nil
	}
	to := p.c.ring[p.rnd.IntN(len(p.c.ring))]
	var excess, replicas float64
	for _, s := range p.voters {
		excess += s.excess() / Replication
		replicas += float64(s.Replicas) / Replication
	}
	target := max(to.excess(), to.regionExcess)
	gap := excess - target
	if gap <= replicaTolerance(to) || target >= 0 || !p.canAdd(to) || !p.chance(p.urgency()*jumpGain*gap/max(replicas, 1)) {
		return nil
	}
	return to
}

// shouldGather reports whether the range is scattered from a newest voter that
// has room around it. If that has none, the range had better jump.
func (p *plan) shouldGather() bool {
	anchor := p.newest()
	return anchor.regionExcess <= anchor.share/2 && slices.ContainsFunc(p.voters, p.stray)
}

func (p *plan) stray(s *store) bool { return p.c.ring.distance(p.newest(), s) > scattered }

// gather adds a replica near the newest one, to replace a stray.
func (p *plan) gather() Step {
	if !p.chance(gatherChance) {
		return Step{}
	}
	kept := slices.DeleteFunc(slices.Clone(p.voters), p.stray)
	near, now := p.c.ring.around(kept...), spreadOf(p.voters, nil)
	var candidates []*store
	for i := range near.size {
		// Only what can take a stray's place without loss of spread will do.
		s := near.at(i)
		for j, v := range p.voters {
			if p.stray(v) && spreadOf(slices.Delete(slices.Clone(p.voters), j, j+1), s) >= now {
				candidates = append(candidates, s)
				break
			}
		}
	}
	step := p.addBeside(kept, candidates, 0)
	if step.Action != Stay {
		step.Reason = "to keep the stores' peers few"
	}
	return step
}
