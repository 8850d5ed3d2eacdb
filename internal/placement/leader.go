package placement

import "slices"

// The gains mean what they do in balance.go.
const (
	leaderGain = 0.07
	loadGain   = 0.07
	// Shedding is a move and then a transfer, and slower to show.
	shedGain = 0.03
)

// leaderTolerance and loadTolerance are the gaps not worth a transfer.
func (c *Cluster) leaderTolerance() float64 { return max(1.5, 0.1*c.meanLeaders) }
func (c *Cluster) loadTolerance() float64   { return max(500, 0.25*c.meanLoad) }

// ready reports whether s, a voter, could take over at once.
func (p *plan) ready(s *store) bool {
	m, _ := p.member(s)
	return s != p.leader && m.Reachable && m.CaughtUp && !s.Draining && !p.doomed(s)
}

// unfitToLead says why the leader should hand over at once, or "".
func (p *plan) unfitToLead() string {
	switch m, _ := p.member(p.leader); {
	case m.Outvoted:
		return "the leader's data is wrong"
	case p.leader.Draining, p.leader.Leaving:
		return "the store is draining"
	case p.leader.Full && len(p.voters) <= Replication && slices.ContainsFunc(p.voters, func(s *store) bool { return p.ready(s) && !s.Full }):
		return "the store is full"
	}
	return ""
}

// fit reports whether s, a voter, is worth handing over to when there is no need.
func (p *plan) fit(s *store) bool {
	m, _ := p.member(s)
	return s.open() && p.ready(s) && !m.Lagging
}

// handOver transfers leadership to any voter that is ready for it.
func (p *plan) handOver(reason string) Step {
	var draw lottery
	for _, s := range p.voters {
		if !p.ready(s) {
			continue
		}
		weight := max(2*p.c.meanLeaders-float64(s.Leaders), 1)
		if p.misaligned(s) || s.Status != Live || s.Full {
			weight /= 1e6
		}
		draw.enter(s, weight, p.rnd.Float64())
	}
	return draw.step(Transfer, reason)
}

// balanceLeaders evens out load, and the number of leaders as far as that
// does not unbalance load.
func (p *plan) balanceLeaders() Step {
	from, load := p.leader, p.r.Load
	for _, to := range p.voters {
		if !p.fit(to) {
			continue
		}
		if gap, ok := p.relieves(to); ok && p.chance(loadGain*gap/from.Load) {
			return Step{Action: Transfer, Store: to.ID, Reason: "to balance load"}
		}
		gap := float64(from.Leaders - to.Leaders)
		cold := load <= p.c.rangeLoad/4
		if gap <= p.c.leaderTolerance() || !cold && to.Load+load-(from.Load-load) > p.c.loadTolerance()/2 {
			continue
		}
		if p.chance(leaderGain * gap / float64(from.Leaders)) {
			return Step{Action: Transfer, Store: to.ID, Reason: "to balance leaders"}
		}
	}
	return Step{}
}

// relieves reports whether leading the range from another store would narrow a
// gap in load that matters. A range that is most of the gap would only turn it
// round, and a cool one would unbalance the counts for nothing.
func (p *plan) relieves(to *store) (gap float64, ok bool) {
	gap = p.leader.Load - to.Load
	return gap, gap > p.c.loadTolerance() && p.r.Load >= p.c.rangeLoad/2 && p.r.Load < 0.75*gap
}

// shedLoad gives a busy range a replica on a quiet store, when all of its own
// are too busy to take its leader. Leadership then follows by itself.
func (p *plan) shedLoad() Step {
	if p.leader.Load <= p.c.meanLoad+p.c.loadTolerance() {
		return Step{}
	}
	for _, s := range p.voters {
		if _, ok := p.relieves(s); ok && s.open() {
			return Step{}
		}
	}
	// Near the end quiet stores are few, and one look would seldom find any.
	for range 4 {
		to := p.c.ring[p.rnd.IntN(len(p.c.ring))]
		gap, ok := p.relieves(to)
		if !ok || to.Load > p.c.meanLoad || !p.canAdd(to) {
			continue
		}
		if p.chance(shedGain * gap / p.leader.Load) {
			return Step{Action: AddLearner, Store: to.ID, Reason: "to balance load"}
		}
		break
	}
	return Step{}
}
