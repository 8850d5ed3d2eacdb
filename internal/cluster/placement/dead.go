package placement

import (
	"slices"
	"time"
)

// While one of three voters is dead, the reboot of another stops the range (R19), and a large store takes hours to
// replace. So the range drops the dead voter first (R45). Both survivors then hold every commit, and are a wide quorum.
//
// The store may yet return, and most of its ranges may not have changed. So it stays a learner, the range's reserve,
// until there are three voters again. It votes again as soon as it has caught up.
//
// The price is that a range stops if it loses a survivor for good while the dropped store is still away. So only a
// range that has somewhere to go pays it, and never for a zone that is away. See journal/decisions/farewells.md.

// dropDead takes out a dead voter of three, without waiting for its successor.
func (p *plan) dropDead() Step {
	i := slices.IndexFunc(p.voters, func(s *store) bool { return s.Status == Dead && !p.reachable(s) })
	if i < 0 || !p.r.MayDropEarly || len(p.voters) != Replication || p.r.Disputed || slices.ContainsFunc(p.r.Members, Member.changing) {
		return Step{}
	}
	rest := p.without(p.voters[i])
	sound := func(s *store) bool { return !p.doomed(s) && (s == p.leader || p.able(s)) }
	successor := func(s *store) bool { return !slices.Contains(p.voters, s) && !p.risks(s) }
	if count(rest, sound) < len(rest) || !slices.ContainsFunc(p.c.usable, successor) {
		return Step{}
	}
	return Step{Action: EnterJoint, Outgoing: p.voters[i].ID, Repair: true, Early: true, Reason: "its store is dead"}
}

func (m Member) changing() bool { return m.Joining || m.Leaving }

// keeps reports whether a learner that has left the voters is worth keeping as the reserve. One would hold up a split.
func (p *plan) keeps(m Member) bool {
	s := p.store(m.Store)
	lost := s.Status == Gone || s.Leaving || m.Diverged || m.Exhausted
	return len(p.voters) < Replication && !lost && !p.r.Disputed && !p.r.SplitWaits && !p.r.Splitting
}

// resting reports whether a member is a reserve that is away, beside which the range is repaired as if it had no learner.
func (p *plan) resting(m Member) bool { return m.Reserve && !m.Reachable && p.keeps(m) }

// zonePatience is how many times node.dead-after a zone may be away before its replicas are rebuilt.
const zonePatience = 12

// ZoneDeadAfter is node.dead-after for the stores of a zone that has fallen silent together.
func ZoneDeadAfter(deadAfter time.Duration) time.Duration { return zonePatience * deadAfter }

// SpareZones makes Dead stores Silent again if their zone has fallen silent together, and not for too long. Such a zone has
// lost its power or its network, and keeps its disks. To rebuild it elsewhere would copy it twice, and fill the other zones.
//
// That is so of over two thirds of its machines, and at least two. Those that have been dead for long do not count.
func SpareZones(stores []Store, deadAfter time.Duration) {
	if !slices.ContainsFunc(stores, func(s Store) bool { return s.Status == Dead }) {
		return
	}
	away := func(s *Store) bool {
		return (s.Status == Silent || s.Status == Dead) && s.SilentFor > 0 && s.SilentFor < ZoneDeadAfter(deadAfter)
	}
	machines := map[string]map[string]bool{} // by zone, whether all their stores are away
	for i := range stores {
		if s := &stores[i]; s.Zone != "" && (s.Status == Live || away(s)) {
			if machines[s.Zone] == nil {
				machines[s.Zone] = map[string]bool{}
			}
			allAway, known := machines[s.Zone][s.Machine]
			machines[s.Zone][s.Machine] = away(s) && (allAway || !known)
		}
	}
	spared := map[string]bool{}
	for zone, all := range machines {
		silent := 0
		for _, allAway := range all {
			silent += oneIf(allAway)
		}
		spared[zone] = silent >= 2 && 3*silent > 2*len(all) && len(machines) > 1
	}
	for i := range stores {
		if s := &stores[i]; spared[s.Zone] && away(s) {
			s.Status = Silent
		}
	}
}
