package placement

import (
	"slices"
	"strings"
)

// spread ranks a set of stores by the pairs of them that are in different zones, and then by those on
// different machines. More is safer: five in three zones are best as 2, 2 and 1.
type spread int

// perZone outweighs all the pairs of machines.
const perZone = MostReplicas * MostReplicas

func (s spread) zones() int { return int(s) / perZone }

// numberHosts takes stores in order of zone and machine. While zones are changed by a
// rolling restart, one machine's stores are in two of them. A name that is in more zones
// than that must be one that each zone has a machine of.
func numberHosts(stores []store) {
	machines := map[string][]int{}
	for _, s := range stores {
		if known := machines[s.Machine]; len(known) == 0 || known[len(known)-1] != s.machine {
			machines[s.Machine] = append(known, s.machine)
		}
	}
	for i := range stores {
		s := &stores[i]
		if s.host = s.machine; len(machines[s.Machine]) == 2 {
			s.host, s.straddles = machines[s.Machine][0], true
		}
	}
}

// spreadOf is the best spread that a range can have on some stores. It takes them one by one,
// each time the one that has least in common with those taken.
func (c *Cluster) spreadOf(stores []*store) (total spread) {
	var room [MostReplicas]*store
	for taken := room[:0]; len(taken) < min(len(stores), c.replicas); {
		next, most := (*store)(nil), spread(0)
		for _, s := range stores {
			var gain spread
			for _, t := range taken {
				gain += spread(perZone*oneIf(s.zone != t.zone) + oneIf(s.host != t.host))
			}
			if (next == nil || gain > most || gain == most && next.straddles) && !slices.Contains(taken, s) {
				next, most = s, gain
			}
		}
		if next == nil { // a store is listed twice
			break
		}
		taken, total = append(taken, next), total+most
	}
	return total
}

// spread is spreadOf for the plan's range, to which a replica in its leader's zone is worth a little more.
// The stores are a few, and extra, unless it is nil.
func (p *plan) spread(stores []*store, extra *store) spread {
	var room [2 * MostReplicas]*store
	if extra != nil {
		stores = append(append(room[:0], stores...), extra)
	}
	return 2*p.c.spreadOf(stores) + spread(oneIf(slices.ContainsFunc(stores, p.inLeaderZone)))
}

// attainable and restorable are the cluster's, as the plan's range ranks them.
func (p *plan) attainable() spread { return p.best(p.c.attainable, p.c.open) }
func (p *plan) restorable() spread { return p.best(p.c.restorable, p.c.usable) }

func (p *plan) best(of spread, byZone []*store) spread {
	if p.r.LeaderZone == "" {
		return 2 * of
	}
	_, found := slices.BinarySearchFunc(byZone, p.r.LeaderZone, func(s *store, zone string) int { return strings.Compare(s.Zone, zone) })
	return 2*of + spread(oneIf(found))
}

// Shared says what the voters of a range that should have so many have in common that they need not, given
// the stores that the cluster has, working or not: "a zone", "a machine", or "".
func (c *Cluster) Shared(voters []uint64, replicas int) string {
	c = c.viewFor(replicas)
	stores := make([]*store, len(voters))
	for i, id := range voters {
		stores[i] = c.byID[id]
	}
	if len(stores) < c.replicas || slices.Contains(stores, nil) {
		return "" // the range has worse to report
	}
	switch has := c.spreadOf(stores); {
	case has.zones() < c.owed.zones():
		return "a zone"
	case has < c.owed:
		return "a machine"
	}
	return ""
}

// SuitsFive reports whether five replicas would outlast any two of the staying machines, and every zone that three would.
func (c *Cluster) SuitsFive() bool { return c.suitsFive }

func suitsFive(staying []*store) bool {
	zones, places := split(staying, zoneOf), 0
	for _, zone := range zones {
		machines := len(split(zone, machineOf))
		if places += machines; len(zones) >= Replication {
			places -= max(machines-MostReplicas/2, 0)
		}
	}
	return places >= MostReplicas
}
