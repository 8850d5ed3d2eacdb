package placement

import "slices"

// spread ranks a set of stores by its zones, then its machines. More is safer.
type spread int

func newSpread(zones, machines int) spread { return spread(zones*(Replication+1) + machines) }

func (s spread) zones() int { return int(s) / (Replication + 1) }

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
			s.host = machines[s.Machine][0]
		}
	}
}

// spreadOf is the spread of the best Replication among a few stores and, unless it
// is nil, one more.
func spreadOf(stores []*store, extra *store) (best spread) {
	var room [2 * Replication]*store
	if extra != nil {
		stores = append(append(room[:0], stores...), extra)
	}
	distinct := func(a, b, c int) int { return 1 + oneIf(b != a) + oneIf(c != a && c != b) }
	for i, a := range stores {
		for j, b := range stores[:i+1] {
			for _, c := range stores[:j+1] {
				best = max(best, newSpread(distinct(a.zone, b.zone, c.zone), distinct(a.host, b.host, c.host)))
			}
		}
	}
	return best
}

// bestSpread is spreadOf for any number of stores. It tries only a few of each zone, and
// only the first zones: if those offer no three apart, there are no others.
func bestSpread(stores []*store) spread {
	var few []*store
	for _, zone := range split(stores, zoneOf) {
		for machines := split(zone, machineOf); len(machines) > 0 && len(few) < 4*Replication; machines = machines[1:] {
			if few = append(few, machines[0][0]); len(few) >= Replication && few[len(few)-Replication].zone == zone[0].zone {
				break
			}
		}
	}
	return spreadOf(few, nil)
}

// Shared says what a range's voters have in common that they need not, given the stores
// that the cluster has, working or not: "a zone", "a machine", or "".
func (c *Cluster) Shared(voters []uint64) string {
	stores := make([]*store, len(voters))
	for i, id := range voters {
		stores[i] = c.byID[id]
	}
	if len(stores) < Replication || slices.Contains(stores, nil) {
		return "" // the range has worse to report
	}
	switch has := spreadOf(stores, nil); {
	case has.zones() < c.owed.zones():
		return "a zone"
	case has < c.owed:
		return "a machine"
	}
	return ""
}
