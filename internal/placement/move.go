package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A learner that gets nowhere is given up on, and sooner if a repair waits for it.
const (
	learnerPatience = 20 * time.Second
	repairPatience  = 4 * time.Second
)

// finishMove takes a range with a learner or too many voters towards three voters.
func (p *plan) finishMove(needsRepair bool) Step {
	if len(p.voters) > Replication {
		return p.trim()
	}
	var step Step
	for _, m := range p.r.Members {
		if !m.Learner {
			continue
		}
		s := p.store(m.Store)
		switch {
		case p.doomed(s), !m.Reachable && s.Status != Live:
			return Step{Action: Remove, Store: s.ID, Reason: "the learner is unavailable"}
		case m.StalledFor >= learnerPatience, m.StalledFor >= repairPatience && needsRepair:
			return Step{Action: Remove, Store: s.ID, Reason: "the learner makes no progress"}
		case p.misaligned(s) && !needsRepair:
			return Step{Action: Remove, Store: s.ID, Reason: "the learner is in the way of a merge"}
		case m.Reachable && m.CaughtUp:
			// One more reachable voter cannot cost a reachable quorum.
			step = Step{Action: Promote, Store: s.ID, Reason: "the learner has caught up"}
		}
	}
	return step
}

// trim removes the voter that the range can best do without.
func (p *plan) trim() Step {
	least := slices.MinFunc(p.voters, func(a, b *store) int { return cmp.Compare(a.excess(), b.excess()) }).excess()
	var draw lottery
	var best [6]int
	for i, s := range p.voters {
		rest := slices.Delete(slices.Clone(p.voters), i, i+1)
		if !p.quorum(rest) || s == p.leader && p.healthy() == 0 { // the leader would find no successor
			continue
		}
		rank := p.dispensable(s, rest)
		if order := slices.Compare(rank[:], best[:]); order < 0 {
			continue
		} else if order > 0 {
			draw, best = lottery{}, rank
		}
		// Like the choice to start a move, favor stores by how much fuller they
		// are. The draw is a hash so that the next leader draws alike.
		gap := s.excess() - least
		if gap <= replicaTolerance(s) {
			gap = gap/8 + 0.01
		}
		weight := gap * affinity(-p.neighborsOn(s))
		draw.enter(s, weight, fraction(mix(mix(p.r.ID, p.newest().ID), s.ID)))
	}
	if draw.winner == p.leader {
		return p.handOver("the leader's replica is moving")
	}
	return draw.step(Remove, "the range has a voter to spare")
}

// dispensable ranks the removal of s, which would leave the rest. The earlier
// criteria count for more.
func (p *plan) dispensable(s *store, rest []*store) [6]int {
	unwanted := 0
	switch {
	case p.doomed(s) && !p.reachable(s):
		unwanted = 2
	case p.doomed(s):
		unwanted = 1
	}
	return [...]int{
		unwanted,
		oneIf(p.misaligned(s)),
		int(spreadOf(rest, nil)),
		oneIf(!p.reachable(s)),
		oneIf(s != p.newest()),
		max(reach, p.c.ring.distance(p.newest(), s)),
	}
}

// newest is the voter added last, which marks where the range is heading.
func (p *plan) newest() *store { return p.voters[len(p.voters)-1] }

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// fraction maps a hash to [0, 1).
func fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// repair adds a replica to a range that has too few that will last. Any store will
// do before one that has just failed it, even at the cost of spread.
func (p *plan) repair() Step {
	kept := slices.DeleteFunc(slices.Clone(p.voters), p.doomed)
	step := p.align()
	if step.Action == Stay || slices.Contains(p.r.Failed, step.Store) {
		untried := slices.DeleteFunc(slices.Clone(p.c.open), func(s *store) bool { return slices.Contains(p.r.Failed, s.ID) })
		step = p.addBeside(kept, untried, 0)
	}
	if step.Action == Stay {
		step = p.addBeside(kept, p.c.open, 0)
	}
	if step.Action == Stay {
		return p.dropOutvoted()
	}
	step.Repair, step.Reason = true, "the range is short of replicas"
	return step
}

// dropOutvoted frees an outvoted replica's store for its successor, when there is no other.
func (p *plan) dropOutvoted() Step {
	for _, m := range p.r.Members {
		if m.Outvoted && m.Store != p.r.Leader && count(p.voters, p.reachable) == Replication {
			return Step{Action: Remove, Store: m.Store, Repair: true, Reason: "its data is wrong"}
		}
	}
	return Step{}
}

// align adds one of the stores that the range must move to.
func (p *plan) align() Step {
	if !p.aligning {
		return Step{}
	}
	for _, id := range p.r.Align {
		if p.canAdd(p.store(id)) {
			return Step{Action: AddLearner, Store: id, Reason: "to merge with a neighbor"}
		}
	}
	return Step{}
}

// widen adds a replica in a zone, or on a machine, that the range lacks.
func (p *plan) widen() Step {
	step := p.addBeside(p.voters, p.c.open, spreadOf(p.voters, nil)+1)
	if step.Action != Stay {
		step.Repair, step.Reason = true, "replicas share a zone or a machine"
	}
	return step
}

// addBeside picks among candidates a store to join the kept ones: for the best
// spread, which must be at least the given one, then for being within their
// reach, and then by lot, favoring stores that are short of replicas or hold
// the range's neighbors.
func (p *plan) addBeside(kept, candidates []*store, least spread) Step {
	near := p.c.ring.around(kept...)
	var draw lottery
	best := 2 * int(least)
	for _, s := range candidates {
		if !p.canAdd(s) {
			continue
		}
		rank := 2*int(spreadOf(kept, s)) + oneIf(near.has(s))
		if rank < best {
			continue
		} else if rank > best {
			draw, best = lottery{}, rank
		}
		tolerance := replicaTolerance(s)
		room := max(tolerance-s.excess(), tolerance/8)
		draw.enter(s, room*affinity(p.neighborsOn(s)), p.rnd.Float64())
	}
	return draw.step(AddLearner, "")
}

// neighborsOn counts the range's neighbors that have a replica on s.
func (p *plan) neighborsOn(s *store) int {
	return oneIf(slices.Contains(p.r.Left, s.ID)) + oneIf(slices.Contains(p.r.Right, s.ID))
}

// affinity weighs a change by the replicas, from -2 to 2, that it gains in
// common with the range's neighbors.
func affinity(gained int) float64 { return math.Ldexp(1, gained) }
