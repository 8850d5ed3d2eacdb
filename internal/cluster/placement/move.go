package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A learner that gets nowhere is given up on, and sooner if a repair or a split waits for it.
const (
	learnerTimeout = 20 * time.Second
	repairTimeout  = 4 * time.Second
)

func (m Member) joint() bool { return m.Joining || m.Leaving && !m.Learner }

// finishMove takes a range with a learner, or a joint one, towards plain voters.
// Once the voters have begun to change, each step is as urgent as a repair: until
// the last, the range can neither split nor merge.
func (p *plan) finishMove(needsRepair bool) Step {
	if slices.ContainsFunc(p.r.Members, Member.joint) {
		step := Step{Action: LeaveJoint, Reason: "both sets of voters have agreed"}
		if m, _ := p.member(p.leader); m.Leaving {
			if transfer := p.transferLeadership("the leader's replica is moving"); transfer.Action != Stay {
				step = transfer
			}
		}
		step.Repair = true
		return step
	}
	var step Step
	for _, m := range p.r.Members {
		if !m.Learner || p.resting(m) {
			continue
		}
		s := p.store(m.Store)
		switch {
		case m.Leaving && p.keeps(m):
			return Step{Action: Reserve, Store: s.ID, Repair: true, Reason: "it may return"}
		case m.Leaving, m.Reserve && !p.keeps(m) && !(m.CaughtUp && len(p.voters) < Replication && !p.doomed(s) && !p.r.Disputed):
			return Step{Action: Remove, Store: s.ID, Repair: true, Reason: "it votes no more"}
		case p.r.Disputed:
			return Step{Action: Remove, Store: s.ID, Repair: true, Reason: "the range is disputed"}
		case p.doomed(s), p.risks(s), !m.Reachable && s.Status != Live:
			return Step{Action: Remove, Store: s.ID, Reason: "the learner is unavailable"}
		case m.StalledFor >= learnerTimeout, m.StalledFor >= repairTimeout && (needsRepair || p.r.SplitWaits):
			return Step{Action: Remove, Store: s.ID, Reason: "the learner makes no progress"}
		case p.r.CallerWaits && !m.CaughtUp && !needsRepair && p.spread(p.voters, nil) >= p.restorable():
			return Step{Action: Remove, Store: s.ID, Reason: "a caller is waiting for a split"}
		case len(p.voters) > p.c.replicas && !needsRepair:
			return Step{Action: Remove, Store: s.ID, Reason: "the range needs fewer replicas"}
		case p.misaligned(s) && !needsRepair:
			return Step{Action: Remove, Store: s.ID, Reason: "the range is going elsewhere"}
		case m.Reachable && m.CaughtUp:
			if promotion := p.promote(s); step.Second == 0 && promotion.Action != Stay {
				step = promotion
			}
		}
	}
	return step
}

// promote makes a learner a voter. If there are enough, it takes the place of the one
// that the range can best do without, unless that would be the learner itself.
func (p *plan) promote(learner *store) Step {
	if p.needsPartner(learner) {
		return p.promotePair(learner)
	}
	step := Step{Action: EnterJoint, Store: learner.ID, Reason: "the learner has caught up"}
	if len(p.voters) < Replication || len(p.voters) < p.c.replicas && p.healthy() == len(p.voters) {
		return step // one more reachable voter cannot cost a reachable quorum
	}
	with := *p
	with.voters = append(slices.Clone(p.voters), learner)
	if slices.ContainsFunc(with.voters, func(s *store) bool { return p.c.byID[s.ID] == nil && p.reachable(s) }) {
		return Step{} // until gossip tells where that store is, it may share a disk with another voter
	}
	spare := with.spare()
	if spare == learner {
		return Step{Action: Remove, Store: learner.ID, Reason: "the range is better off without it"}
	}
	step.Outgoing = spare.ID
	return step
}

// spare returns the voter that the range can best do without. There is always one,
// since a majority is reachable without the newest.
func (p *plan) spare() *store {
	least := slices.MinFunc(p.voters, func(a, b *store) int { return cmp.Compare(a.excess(), b.excess()) }).excess()
	var draw lottery
	var best [6]int
	for _, s := range p.voters {
		rest := p.without(s)
		if !p.quorum(rest) {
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
	return draw.winner
}

func (p *plan) without(s *store) []*store {
	return slices.DeleteFunc(slices.Clone(p.voters), func(v *store) bool { return v == s })
}

// shrink drops one of too many voters, or a pair. Four voters outlast no more than three, so a second drop is urgent.
func (p *plan) shrink() Step {
	spare := p.surplus()
	rest := p.without(spare)
	step := Step{Action: EnterJoint, Outgoing: spare.ID, Repair: len(rest) == Replication, Reason: "the range needs fewer replicas"}
	if four := *p; len(rest) > p.c.replicas {
		four.voters = rest
		if second := four.surplus(); second != nil && p.weakens(four.without(second), second) {
			step.Second, rest = second.ID, four.without(second)
		}
	}
	if count(rest, func(s *store) bool { return s == p.leader || p.able(s) }) <= len(rest)/2 {
		return Step{} // writes would wait until they have caught up
	}
	return step
}

// surplus returns the voter to drop. One that does not answer goes first, even at the cost of spread, which can be mended later.
func (p *plan) surplus() *store {
	spare := p.spare()
	if i := slices.IndexFunc(p.voters, func(s *store) bool { return !p.reachable(s) }); i >= 0 && (spare == nil || p.reachable(spare)) {
		return p.voters[i]
	}
	return spare
}

// dispensable ranks the removal of s, which would leave the rest. The earlier
// criteria count for more.
func (p *plan) dispensable(s *store, rest []*store) [6]int {
	unwanted := 0
	switch {
	case s.Status == Gone: // any other may yet return with its data
		unwanted = 4
	case !p.reachable(s) && (s.machine == p.newest().machine || p.c.byID[s.ID] == nil):
		unwanted = 3 // the newest may be its successor, on the same bad disk
	case p.doomed(s) && !p.reachable(s):
		unwanted = 2
	case p.doomed(s):
		unwanted = 1
	}
	newest, remote := s == p.newest(), max(reach, p.c.ring.distance(p.newest(), s))
	if !slices.ContainsFunc(p.r.Members, func(m Member) bool { return m.Learner }) { // it shrinks
		newest, remote = false, len(p.c.ring)-p.c.ring.extent(rest)
	}
	return [...]int{
		unwanted,
		oneIf(p.misaligned(s)),
		int(p.spread(rest, nil)),
		oneIf(!p.reachable(s)),
		oneIf(!newest),
		remote,
	}
}

// newest is the voter added last, which a move without a goal was made for.
func (p *plan) newest() *store { return p.voters[len(p.voters)-1] }

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// mix hashes two numbers, with SplitMix64's finalizer.
func mix(a, b uint64) uint64 {
	x := a + (b+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// fraction maps a hash to [0, 1).
func fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// repair adds a replica to a range that has too few that will last. Any store will
// do before one that has just failed it, even at the cost of spread.
func (p *plan) repair() Step {
	kept := slices.DeleteFunc(slices.Clone(p.voters), p.doomed)
	failed := func(id uint64) bool { return slices.Contains(p.r.Failed, id) }
	step := p.align()
	if step.Action == Stay || failed(step.Store) {
		p.heading = false
		step = p.addBeside(kept, p.likely(kept, failed), p.attainable())
	}
	if step.Action == Stay {
		step = p.addBeside(kept, slices.DeleteFunc(slices.Clone(p.c.open), func(s *store) bool { return failed(s.ID) }), 0)
	}
	if step.Action == Stay {
		step = p.addBeside(kept, p.c.open, 0)
	}
	if wider := p.addDraining(kept, step); wider.Action != Stay {
		step = wider
	}
	if step.Action == Stay { // a node may stay drained for any time, and a follower there is better than none
		step = p.addBeside(kept, p.c.usable, 0)
	}
	if step.Action == Stay {
		return p.dropDiverged()
	}
	if s := p.store(step.Store); p.needsPartner(s) && p.partner(s).Action == Stay {
		return Step{}
	}
	// A range that has three sound voters waits its turn for the fourth, so that few are left for long at four.
	step.Repair, step.Reason = len(kept) != Replication || len(p.voters) != Replication, "the range is short of replicas"
	return step
}

// likely returns a few stores among which a repair nearly always finds its choice:
// those within reach, and some others in case these are crowded. Thousands of
// ranges may be asking, so they cannot each weigh every store.
func (p *plan) likely(kept []*store, failed func(uint64) bool) (stores []*store) {
	if len(kept) == 0 || len(p.c.open) == 0 {
		return nil
	}
	stores = slices.Clone(p.c.ring.around(kept[len(kept)-1]))
	for range 2 * reach {
		stores = append(stores, p.c.open[p.rnd.IntN(len(p.c.open))])
	}
	return slices.DeleteFunc(stores, func(s *store) bool { return !s.open() || failed(s.ID) })
}

// dropGone takes out a voter that is gone, without waiting for its successor. The range needs as many of the others
// either way, or fewer, and without it survives their reboots (R19).
func (p *plan) dropGone() Step {
	i := slices.IndexFunc(p.voters, func(s *store) bool { return s.Status == Gone && s != p.leader })
	if i < 0 || slices.ContainsFunc(p.r.Members, Member.changing) || !p.canDoWithout(p.voters[i]) {
		return Step{}
	}
	return Step{Action: EnterJoint, Outgoing: p.voters[i].ID, Repair: true, Reason: "its store is gone"}
}

// canDoWithout reports whether two voters or more would be left, and most of them answer.
func (p *plan) canDoWithout(s *store) bool {
	rest := p.without(s)
	return len(rest) >= 2 && count(rest, func(v *store) bool { return v.Status != Gone && p.reachable(v) }) > len(rest)/2
}

// dropDiverged frees a diverged replica's store for its successor, when there is no other.
func (p *plan) dropDiverged() Step {
	for _, s := range p.voters {
		if m, _ := p.member(s); m.Diverged && m.Reachable && s != p.leader && p.canDoWithout(s) {
			return Step{Action: EnterJoint, Outgoing: s.ID, Repair: true, Reason: "its data is wrong"}
		}
	}
	return Step{}
}

// align adds one of the stores that the range must move to.
func (p *plan) align() Step {
	for _, id := range p.goal {
		if p.canAdd(p.store(id)) {
			return Step{Action: AddLearner, Store: id, Reason: "to merge with a neighbor"}
		}
	}
	return Step{}
}

// carryOn takes the next step of a move for balance. The first replica to arrive
// leads, and sends the others: the stores that are left send only one copy.
func (p *plan) carryOn() Step {
	step := p.align()
	step.Reason = "to finish a move"
	if i := slices.IndexFunc(p.voters, func(s *store) bool { return !p.misaligned(s) && p.fit(s) }); i >= 0 && p.misaligned(p.leader) {
		step = Step{Action: Transfer, Store: p.voters[i].ID, Reason: "to send the other replicas from where they are going"}
	}
	step.BeforeSplit = true
	return step
}

// widen adds a replica in a zone, or on a machine, that the range lacks.
func (p *plan) widen() Step {
	p.goal, p.heading = nil, false
	step := p.addBeside(p.voters, p.c.open, p.spread(p.voters, nil)+1)
	if step.Action == Stay {
		step = p.addBeside(p.voters, p.c.usable, p.spread(p.voters, nil)+1)
	}
	if step.Action != Stay {
		step.Repair, step.Reason = true, "replicas share a zone or a machine, or none is in the leader's zone"
	}
	return step
}

// addDraining adds a draining store, if that spreads the range better than the step would.
// A drain is for a restart, and should not cost a range a zone.
func (p *plan) addDraining(kept []*store, step Step) Step {
	if step.Action == Stay || p.restorable() == p.attainable() {
		return Step{}
	}
	draining := slices.DeleteFunc(slices.Clone(p.c.usable), func(s *store) bool { return s.open() || slices.Contains(p.r.Failed, s.ID) })
	return p.addBeside(kept, draining, p.spread(kept, p.store(step.Store))+1)
}

// addBeside adds a learner beside the kept stores.
func (p *plan) addBeside(kept, candidates []*store, least spread) Step {
	draw := p.beside(kept, candidates, least, func(s *store) bool { _, has := p.member(s); return !has && s.usable() && !p.risks(s) })
	return draw.step(AddLearner, "")
}

// beside picks among candidates a store to join the kept ones: for the best spread, which must be at least the
// given one, then for being within their reach and not crowded, then, as a fourth or fifth, for being snug,
// and then by lot, favoring stores that are short of replicas or hold the range's neighbors.
func (p *plan) beside(kept, candidates []*store, least spread, eligible func(*store) bool) (draw lottery) {
	// The few stores that are snug could not take all of a dead one's replicas.
	best, grows := 3*int(least), p.c.replicas > Replication && len(kept) >= Replication && p.healthy() == len(p.voters)
	for _, s := range candidates {
		if !eligible(s) {
			continue
		}
		tolerance, rank := replicaTolerance(s), 3*int(p.spread(kept, s))
		near := len(kept) == 0 || p.c.ring.distance(kept[len(kept)-1], s) <= reach
		if near && s.excess() <= s.share+crowdedBeyond && s.fits(p.r.Bytes) {
			rank += 1 + oneIf(grows && p.c.ring.furthest(s, kept) <= snug)
		}
		if rank < best {
			continue
		} else if rank > best {
			draw, best = lottery{}, rank
		}
		room := max(tolerance-s.excess(), tolerance/8)
		draw.enter(s, room*affinity(p.neighborsOn(s)), p.rnd.Float64())
	}
	return draw
}

// neighborsOn counts the range's neighbors that have a replica on s.
func (p *plan) neighborsOn(s *store) int {
	return oneIf(slices.Contains(p.r.Left, s.ID)) + oneIf(slices.Contains(p.r.Right, s.ID))
}

// affinity weighs a change by the replicas, from -2 to 2, that it gains in
// common with the range's neighbors.
func affinity(gained int) float64 { return math.Ldexp(1, gained) }
