package placement

import (
	"math/rand/v2"
	"slices"
)

// Next returns the next step for a range, to be asked again once that is done
// and otherwise about once a second.
//
// Every move is AddLearner, EnterJoint, LeaveJoint, Remove, once for each store that
// changes. The leader may change meanwhile, so Next works from what the range itself
// records: a learner is a move to finish, in place of the least useful voter,
// and Heading says where it ends. So a policy only ever picks the stores to add,
// in this order of urgency: repair, the number of replicas, Align, Heading, spread, balance.
func Next(c *Cluster, r Range, rnd *rand.Rand) Step {
	var room [MostReplicas + 1]*store
	p := plan{c: c.viewFor(r.Replicas), r: &r, rnd: rnd, voters: room[:0]}
	for _, m := range r.Members {
		if !m.Learner && !m.Leaving {
			p.voters = append(p.voters, p.store(m.Store))
		}
		if !m.Learner && m.Store == r.Leader {
			p.leader = p.store(m.Store)
		}
	}
	if p.leader == nil || !p.quorum(p.voters) {
		return Step{}
	}
	if why := p.unfitToLead(); why != "" {
		if step := p.transferLeadership(why); step.Action != Stay {
			step.Repair = true
			return step
		}
	}
	if three := p; p.c != c && p.heldAtThree() {
		if three.c = c; three.spread(p.voters, nil) < three.restorable() {
			p = three // it can still be spread as a range of three would be
		}
	}
	p.chooseGoal()
	if step := p.leaveSlowStore(); step.Action != Stay {
		step.Repair = true
		return step
	}
	step := p.next()
	if p.heading && step.Action != Stay && !p.arrivesBy(step) {
		step.Heading = p.goal
	}
	return step
}

func (p *plan) next() Step {
	if step := p.dropGone(); step.Action != Stay {
		return step
	}
	if step := p.dropDead(); step.Action != Stay {
		return step
	}
	r := p.r
	healthy := p.healthy()
	needsRepair := healthy < p.c.replicas
	if len(p.voters)+oneIf(slices.ContainsFunc(r.Members, p.resting)) < len(r.Members) || slices.ContainsFunc(r.Members, Member.joint) {
		step := p.finishMove(needsRepair)
		step.Repair = step.Action != Stay && (needsRepair || step.Repair)
		return step
	}
	switch {
	case r.Disputed:
		return Step{}
	case needsRepair:
		if step := p.repair(); step.Action != Stay || !r.Settled {
			return step
		}
		return p.balanceLeaders()
	case len(p.voters) > p.c.replicas:
		return p.shrink()
	case len(r.Align) > 0:
		return p.align()
	case p.heading && slices.ContainsFunc(p.voters, p.misaligned):
		return p.carryOn()
	case r.SplitWaits && len(r.Failed) > 0 && p.spread(p.voters, nil) < p.restorable():
		return Step{} // the only store that would do may be the one that failed, and hold up the split again
	case p.spread(p.voters, nil) < p.restorable():
		return p.widen()
	}
	if r.Splitting {
		if step := p.escape(); step.BeforeSplit {
			return step
		}
	}
	if r.Settled {
		return p.balance()
	}
	return Step{}
}

// plan is one call of Next.
type plan struct {
	c      *Cluster
	r      *Range
	rnd    *rand.Rand
	leader *store
	// voters are oldest first, and leave out one that is leaving.
	voters []*store
	// goal is the stores that the range is moving to, if it can reach them: Align,
	// or if heading is set, those of a move for balance.
	goal    []uint64
	heading bool
}

// store looks up a store. One that gossip has not told of yet counts as Silent,
// in a zone of its own.
func (p *plan) store(id uint64) *store {
	if s := p.c.byID[id]; s != nil {
		return s
	}
	domain := -1 - int(id>>1)
	return &store{Store: Store{ID: id, Status: Silent}, zone: domain, machine: domain, host: domain, place: offRing}
}

func (p *plan) member(s *store) (Member, bool) {
	for _, m := range p.r.Members {
		if m.Store == s.ID {
			return m, true
		}
	}
	return Member{}, false
}

func (p *plan) reachable(s *store) bool {
	m, _ := p.member(s)
	return m.Reachable || s.ID == p.r.Leader
}

// doomed stores must lose their replicas. Hearing from a store outweighs gossip
// that it is Dead, but not a decision that it is Gone.
func (p *plan) doomed(s *store) bool {
	m, _ := p.member(s)
	return s.Status == Gone || s.Leaving || m.Diverged || m.Exhausted || (s.Status == Dead || s.Full) && !p.reachable(s)
}

// risks reports whether a store must not join the range, since it and a voter may both turn out to be Gone.
func (p *plan) risks(s *store) bool {
	return s.WrittenOff && slices.ContainsFunc(p.voters, func(v *store) bool { return v.WrittenOff && v.Status != Gone && v.ID != s.ID })
}

func (p *plan) healthy() int { return len(p.voters) - count(p.voters, p.doomed) }

func (p *plan) quorum(voters []*store) bool { return count(voters, p.reachable) > len(voters)/2 }

func count(stores []*store, match func(*store) bool) (n int) {
	for _, s := range stores {
		if match(s) {
			n++
		}
	}
	return n
}

// canAdd reports whether s may be given a new replica of the range.
func (p *plan) canAdd(s *store) bool {
	_, has := p.member(s)
	return s.open() && !has && !p.risks(s)
}

// chooseGoal gives up a move for balance at any sign of trouble. One is that the store
// which it has reached is crowded: both halves of a split carry on, and so would a
// thousand of their parts.
func (p *plan) chooseGoal() {
	switch {
	case len(p.r.Align) > 0:
		if p.canReach(p.r.Align) {
			p.goal = p.r.Align
		}
	case p.canReach(p.r.Heading) && !slices.ContainsFunc(p.voters, func(s *store) bool { return !p.reachable(s) && !p.doomed(s) }):
		to := p.copysetOf(p.r.Heading)
		failed := slices.ContainsFunc(p.r.Failed, func(id uint64) bool { _, has := p.member(p.store(id)); return !has && slices.Contains(p.r.Heading, id) })
		overrun := p.crowded() && slices.Contains(to, p.leader)
		if !failed && !overrun && p.spread(to, nil) >= p.attainable() {
			p.goal, p.heading = p.r.Heading, true
		}
	}
}

// canReach rejects a goal that repair would undo, or that cannot be reached.
func (p *plan) canReach(goal []uint64) bool {
	return len(goal) == p.c.replicas && !slices.ContainsFunc(goal, func(id uint64) bool {
		s := p.store(id)
		_, has := p.member(s)
		return p.doomed(s) || !has && !p.canAdd(s)
	})
}

// misaligned stores are those that the goal leaves out.
func (p *plan) misaligned(s *store) bool { return p.goal != nil && !slices.Contains(p.goal, s.ID) }

// arrivesBy reports whether a step leaves the range on its goal and nowhere else.
func (p *plan) arrivesBy(step Step) bool {
	return step.Action == Remove && !slices.ContainsFunc(p.r.Members, func(m Member) bool {
		return m.Store != step.Store && !slices.Contains(p.goal, m.Store)
	})
}

// lottery draws one of the stores entered, each in proportion to its weight.
// Always taking the best would send every leader's range to the same store.
type lottery struct {
	winner *store
	total  float64
}

func (l *lottery) enter(s *store, weight, random float64) {
	if l.total += weight; random*l.total < weight {
		l.winner = s
	}
}

// step returns the step to the winner, or Stay if nobody entered.
func (l *lottery) step(action Action, reason string) Step {
	if l.winner == nil {
		return Step{}
	}
	return Step{Action: action, Store: l.winner.ID, Reason: reason}
}
