package placement

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/probe"
)

// The gains mean what they do in balance.go.
const (
	leaderGain = 0.07
	// newbornGain closes the whole gap at once. A range has that chance only once, so
	// the leaders that move are no more than the splits that piled them up.
	newbornGain = 0.38
	loadGain    = 0.07
	shedGain    = 0.07
	// The surges are added to those two as a load grows to twice the mean. A new load would
	// otherwise stay on its first stores for half a minute. Transfers overshoot sooner than moves.
	loadSurge, shedSurge = 0.1, 0.45
	// detourPace slows cold ranges' transfers to a store that has too many leaders itself.
	// It does not stop them, as the voter that has too few may never be fit.
	detourPace = 0.1
	// A store that stands in for one of three has standsIn times its share of the leaders. It stands in for a second only if
	// it is farQuicker: that one may be slow from doing the same, and one store cannot do what was too much for two.
	standsIn, farQuicker = 1.5, 3
	// Near the peak, the queue gathers at one of two stores, so the other is always far quicker until it has taken everything.
	// The last store that is fit is therefore given only the leaders of one whose waits are longer than a queue can explain.
	longestQueue = 500 * time.Millisecond
	// A store that is catching up looks quick, because it leads nothing. It relieves only a leader that waits so much longer.
	needsRelief = 2 * time.Millisecond
)

// cold ranges make no difference to their stores' load.
func (p *plan) cold() bool { return p.r.Load <= p.c.rangeLoad/4 }

// leaderTolerance and loadTolerance are the gaps not worth a transfer.
func (c *Cluster) leaderTolerance() float64 { return max(1.5, 0.1*c.meanLeaders) }
func (c *Cluster) loadTolerance() float64   { return max(500, 0.25*c.meanLoad) }

// surge is from 0 for a load that is tolerable, to 1 for twice the mean.
func (c *Cluster) surge(load float64) float64 {
	busy := c.meanLoad + c.loadTolerance()
	return min(max(load-busy, 0)/(0.6*busy), 1)
}

// leadersApart reports whether a transfer between two stores is worth making. A store far
// from the mean may share few ranges with one as far on the other side, and would take
// minutes over its last transfers. So any store across the mean will do.
func (c *Cluster) leadersApart(from, to *store) bool {
	above, below := float64(from.Leaders)-c.meanLeaders, c.meanLeaders-float64(to.Leaders)
	gap, tolerance := above+below, c.leaderTolerance()
	return gap > tolerance || gap > 1.5 && min(above, below) > 0 && max(above, below) > tolerance/2
}

// able reports whether s, a voter, could take over at once.
func (p *plan) able(s *store) bool {
	m, _ := p.member(s)
	return s.ID != p.r.Leader && m.Reachable && m.CaughtUp && s.Status != Gone
}

// ready reports whether it could also stay on.
func (p *plan) ready(s *store) bool { return p.able(s) && !s.Draining && !p.doomed(s) }

func (p *plan) readyWithRoom(s *store) bool { return p.ready(s) && !s.Full }

// unfitToLead says why the leader should transfer its leadership at once, or "".
func (p *plan) unfitToLead() string {
	switch m, _ := p.member(p.leader); {
	case m.Diverged:
		return "the leader's data is wrong"
	case p.leader.Draining, p.leader.Leaving:
		return "the store is draining"
	case p.leader.Full && slices.ContainsFunc(p.voters, p.readyWithRoom):
		return "the store is full"
	}
	return ""
}

// fit reports whether s, a voter, is worth handing over to when there is no need.
func (p *plan) fit(s *store) bool {
	m, _ := p.member(s)
	return s.open() && p.ready(s) && (!m.Lagging || p.quickerThanLeader(m)) && !m.SlowToTakeOver && m.Shed == 0
}

// quickerThanLeader lets a store that is still catching up relieve an overworked leader. The snapshots that it
// waits for give way to that leader's requests, so otherwise neither would recover (journal/decisions/coming-back.md).
func (p *plan) quickerThanLeader(m Member) bool {
	own, _ := p.member(p.leader)
	if probe.On(2) {
		return m.Wait > 0 && m.Wait+50*time.Millisecond < own.Wait
	}
	return m.Wait > 0 && m.Wait+needsRelief < own.Wait
}

// sheds reports whether the range is among those that s, a voter, is too slow to lead.
func (p *plan) sheds(s *store) bool {
	m, _ := p.member(s)
	return fraction(mix(p.r.ID, s.ID)) < m.Shed
}

// leaveSlowStore hands the range over, if it is among those that its store sheds. It does not wait
// for the range to settle: a move or a merge may never end under a slow leader.
func (p *plan) leaveSlowStore() Step {
	if !p.sheds(p.leader) {
		return Step{}
	}
	own, _ := p.member(p.leader)
	return p.transferAmong("the store is slow", func(s *store) bool {
		m, _ := p.member(s)
		if float64(s.Leaders) > standsIn*p.c.meanLeaders+p.c.leaderTolerance() && m.Wait > own.Wait/farQuicker {
			return false
		}
		if m.Shed == 0 {
			return p.fit(s) && m.Wait < own.Wait && (own.Wait > longestQueue || !p.wouldLeadAll(s))
		}
		// Both may be slow only while they lead everything. Each range has a favorite, and never goes back.
		return p.ready(s) && s.open() && !m.SlowToTakeOver && m.Wait < own.Wait/2 && mix(p.r.ID, s.ID) > mix(p.r.ID, p.leader.ID)
	})
}

// wouldLeadAll reports whether no store of the cluster could share the leader's ranges with s.
func (p *plan) wouldLeadAll(s *store) bool {
	return len(p.c.open) <= len(p.voters) && !slices.ContainsFunc(p.voters, func(o *store) bool {
		m, _ := p.member(o)
		return o != s && o.open() && m.Reachable && !m.Lagging && m.Shed == 0
	})
}

// transferLeadership transfers leadership to any voter that is ready for it. A full one
// would only pass it on, so any with room goes first, however slow. A leader whose data is wrong
// serves nothing and refills nobody, so even a voter that is on its way out is better.
func (p *plan) transferLeadership(reason string) Step {
	if slices.ContainsFunc(p.voters, p.readyWithRoom) {
		return p.transferAmong(reason, p.readyWithRoom)
	}
	if own, _ := p.member(p.leader); own.Diverged && !slices.ContainsFunc(p.voters, p.ready) {
		return p.transferAmong(reason, func(s *store) bool { m, _ := p.member(s); return p.able(s) && !m.Diverged })
	}
	return p.transferAmong(reason, p.ready)
}

func (p *plan) transferAmong(reason string, eligible func(*store) bool) Step {
	var draw lottery
	for _, s := range p.voters {
		if !eligible(s) {
			continue
		}
		weight := max(2*p.c.meanLeaders-float64(s.Leaders), 1)
		if p.sheds(s) {
			weight /= 1e9
		}
		if p.misaligned(s) || s.Status != Live {
			weight /= 1e6
		}
		if p.r.LeaderZone != "" && !p.inLeaderZone(s) {
			weight /= 1e4
		}
		draw.enter(s, weight, p.rnd.Float64())
	}
	return draw.step(Transfer, reason)
}

func (p *plan) inLeaderZone(s *store) bool { return p.r.LeaderZone != "" && s.Zone == p.r.LeaderZone }

// suits reports whether s, a voter, is fit to lead, and would not take the leader out of its zone.
func (p *plan) suits(s *store) bool {
	return p.fit(s) && (p.inLeaderZone(s) || !p.inLeaderZone(p.leader))
}

// balanceLeaders takes the leader to the zone that the range prefers. It then evens out load, and the
// number of leaders as far as that does not unbalance load.
func (p *plan) balanceLeaders() Step {
	if home := func(s *store) bool { return p.inLeaderZone(s) && p.fit(s) }; !p.inLeaderZone(p.leader) && slices.ContainsFunc(p.voters, home) {
		return p.transferAmong("to lead from the preferred zone", home)
	}
	from, load := p.leader, p.r.Load
	for _, to := range p.voters {
		if !p.suits(to) {
			continue
		}
		if gap, ok := p.relieves(to.Load); ok && p.chance((loadGain+loadSurge*p.c.surge(from.Load))*gap/from.Load) {
			return Step{Action: Transfer, Store: to.ID, Reason: "to balance load"}
		}
		gap := float64(from.Leaders - to.Leaders)
		if !p.c.leadersApart(from, to) || !p.cold() && to.Load+load-(from.Load-load) > p.c.loadTolerance()/2 {
			continue
		}
		gain := leaderGain
		if p.r.Newborn {
			gain = newbornGain
		} else if p.cold() && p.wouldPassOn(to) {
			gain *= detourPace
		}
		if p.chance(gain * gap / float64(from.Leaders)) {
			return Step{Action: Transfer, Store: to.ID, Reason: "to balance leaders"}
		}
	}
	return Step{}
}

// wouldPassOn reports whether s has too many leaders beside another voter, such as one
// that has just returned.
func (p *plan) wouldPassOn(s *store) bool {
	return slices.ContainsFunc(p.voters, func(v *store) bool { return v != p.leader && v.open() && p.c.leadersApart(s, v) })
}

// relieves reports whether leading the range from a store with that load would narrow a
// gap in load that matters. A range that is most of the gap would only turn it
// round, and a cool one would unbalance the counts for nothing.
func (p *plan) relieves(load float64) (gap float64, ok bool) {
	gap = p.leader.Load - load
	return gap, gap > p.c.loadTolerance() && p.r.Load >= p.c.rangeLoad/2 && p.r.Load < 0.75*gap
}

// shedLoad takes a busy range to a quiet copyset, when all of its own stores are too
// busy to take its leader. This is what breaks up a hot run.
func (p *plan) shedLoad() Step {
	if !p.copysetOverloaded() {
		return Step{}
	}
	// Near the end quiet copysets are few, and one look would seldom find any.
	for range 4 {
		m, ok := p.consider(p.copysetAt(p.rnd.Float64()))
		gap, relieved := p.relieves(m.joinedLoad)
		if !ok || !relieved || m.joinedLoad > p.c.meanLoad {
			continue
		}
		if p.chance((shedGain + shedSurge*p.c.surge(m.leftLoad)) * gap / p.leader.Load) {
			return p.setOut(m.to, "to balance load")
		}
		break
	}
	return Step{}
}

// copysetOverloaded reports whether only moving data would help. One busy store proves
// little: its load may be a moment's, or one hot key's, or what it has taken over from a
// member that is slow or draining. So the copyset must be busy as a whole, and so must
// each of its stores that can lead, unless there is too much even without the busiest.
func (p *plan) copysetOverloaded() bool {
	var total, most float64
	busy, roomInside := p.c.meanLoad+p.c.loadTolerance()*3/4, false
	for _, s := range p.voters {
		if s.Draining {
			return false
		}
		_, relieves := p.relieves(s.Load)
		roomInside = roomInside || (relieves || s.Load <= busy) && (s == p.leader || p.suits(s))
		total, most = total+s.Load, max(most, s.Load)
	}
	n := float64(len(p.voters))
	return total/n > busy && !roomInside || (total-most)/(n-1) > busy+p.c.loadTolerance()/2
}
