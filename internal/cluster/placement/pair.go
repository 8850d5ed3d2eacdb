package placement

import "slices"

// Four voters in three zones need one of those zones for a majority, though three and five do not.
// So a range that would be so placed adds two voters in one joint change, or drops two. The same goes for machines.

// weakens reports whether four voters would need a zone or a machine that three of them can do without.
func (p *plan) weakens(three []*store, fourth *store) bool {
	return len(three) == Replication && weakenedBy(three, fourth)
}

func weakenedBy(three []*store, fourth *store) bool {
	return slices.ContainsFunc([]func(*store) int{zoneOf, hostOf}, func(domain func(*store) int) bool {
		a, b, c, d := domain(three[0]), domain(three[1]), domain(three[2]), domain(fourth)
		return a != b && b != c && a != c && (d == a || d == b || d == c)
	})
}

// MostVoters returns how many voters a range can be sure to get, if it wants them all.
func (c *Cluster) MostVoters() int {
	if len(c.usable) == Replication+1 {
		for i, fourth := range c.usable {
			if weakenedBy(slices.Delete(slices.Clone(c.usable), i, i+1), fourth) {
				return Replication
			}
		}
	}
	return len(c.usable)
}

func hostOf(s *store) int { return s.host }

// needsPartner reports whether a store may become a voter only together with another.
func (p *plan) needsPartner(s *store) bool {
	return p.c.replicas == MostReplicas && p.healthy() == len(p.voters) && p.weakens(p.voters, s)
}

// heldAtThree reports whether the only store that could join the range needs a partner.
func (p *plan) heldAtThree() bool {
	if len(p.voters) != Replication {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(p.c.usable), func(s *store) bool { return slices.Contains(p.voters, s) || p.risks(s) })
	return len(others) == 1 && p.needsPartner(others[0])
}

// partner adds the fifth store of a range that has chosen its fourth. One that has just failed it comes last.
func (p *plan) partner(fourth *store) (step Step) {
	four := append(slices.Clone(p.voters), fourth)
	for _, fit := range [...]func(*store) bool{
		func(s *store) bool { return s.open() && !p.misaligned(s) && !slices.Contains(p.r.Failed, s.ID) },
		func(*store) bool { return !p.r.SplitWaits || len(p.r.Failed) == 0 },
	} {
		others := slices.DeleteFunc(slices.Clone(p.c.usable), func(s *store) bool { return s == fourth || !fit(s) })
		if step = p.addBeside(four, others, 0); step.Action != Stay {
			step.Reason = "the range is short of replicas"
			break
		}
	}
	return step
}

// promotePair takes a learner that has caught up, and needs a partner, one step on.
func (p *plan) promotePair(learner *store) Step {
	i := slices.IndexFunc(p.r.Members, func(m Member) bool { return m.Learner && m.Store != learner.ID })
	if i < 0 {
		if step := p.partner(learner); step.Action != Stay {
			return step
		}
		return Step{Action: Remove, Store: learner.ID, Reason: "the range is better off with three replicas than four"}
	}
	other := p.r.Members[i]
	if other.Leaving || !other.Reachable || !other.CaughtUp {
		return Step{}
	}
	return Step{Action: EnterJoint, Store: learner.ID, Second: other.Store, Reason: "both learners have caught up"}
}
