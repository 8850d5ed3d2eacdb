package placement

import (
	"math/rand/v2"
	"slices"
)

// Next returns the next step for a range, to be asked again once that is done
// and otherwise about once a second.
//
// Every move is AddLearner, Promote, Remove. Next keeps no state between them,
// as the leader may change: a learner is a move to finish, and a fourth voter
// means that the least useful one goes. So a policy only ever picks the store
// to add, in this order of urgency: repair, Align, spread, balance.
func Next(c *Cluster, r Range, rnd *rand.Rand) Step {
	var room [Replication + 1]*store
	p := plan{c: c, r: &r, rnd: rnd, voters: room[:0]}
	for _, m := range r.Members {
		if !m.Learner {
			p.voters = append(p.voters, p.store(m.Store))
			if m.Store == r.Leader {
				p.leader = p.voters[len(p.voters)-1]
			}
		}
	}
	if p.leader == nil || !p.quorum(p.voters) {
		return Step{}
	}
	if why := p.unfitToLead(); why != "" {
		if step := p.handOver(why); step.Action != Stay {
			step.Repair = true
			return step
		}
	}
	p.aligning = p.canAlign()
	healthy := p.healthy()
	needsRepair := healthy < Replication
	if len(p.voters) < len(r.Members) || len(p.voters) > Replication {
		step := p.finishMove(needsRepair)
		step.Repair = step.Action != Stay && (needsRepair || healthy < len(p.voters))
		return step
	}
	switch {
	case needsRepair:
		if step := p.repair(); step.Action != Stay || !r.Settled {
			return step
		}
		return p.balanceLeaders()
	case len(r.Align) > 0:
		return p.align()
	case spreadOf(p.voters, nil) < c.attainable:
		return p.widen()
	case r.Settled:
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
	// voters are oldest first.
	voters []*store
	// aligning is whether Align is set and can be reached.
	aligning bool
}

// store looks up a store. One that gossip has not told of yet counts as Silent,
// in a zone of its own.
func (p *plan) store(id uint64) *store {
	if s := p.c.byID[id]; s != nil {
		return s
	}
	domain := -1 - int(id>>1)
	return &store{Store: Store{ID: id, Status: Silent}, zone: domain, machine: domain, place: offRing}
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
	return s.Status == Gone || s.Leaving || m.Outvoted || (s.Status == Dead || s.Full) && !p.reachable(s)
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
	return s.open() && !has
}

// canAlign rejects a target that repair would undo, or that cannot be reached.
func (p *plan) canAlign() bool {
	return len(p.r.Align) == Replication && !slices.ContainsFunc(p.r.Align, func(id uint64) bool {
		s := p.store(id)
		_, has := p.member(s)
		return p.doomed(s) || !has && !s.open()
	})
}

// misaligned stores are those that an alignment under way leaves out.
func (p *plan) misaligned(s *store) bool { return p.aligning && !slices.Contains(p.r.Align, s.ID) }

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
