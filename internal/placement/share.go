package placement

import (
	"cmp"
	"slices"
)

// assignShares divides the stores' replicas among them as evenly as spreading
// allows. With three zones, say, each holds a third however few stores it has.
// Aiming at the plain mean would leave its stores for ever trying to shed.
func assignShares(stores []*store) {
	var ranges float64
	copies := min(len(stores), Replication)
	for _, s := range stores {
		ranges += float64(s.Replicas) / float64(copies)
	}
	// A range has at most this many copies in one zone, and on one machine.
	zones := split(stores, zoneOf)
	perZone := max(1, Replication+1-len(zones))
	perMachine := max(1, Replication+1-len(split(stores, machineOf)))

	machineLimit := func(machine []*store) int { return min(perMachine, len(machine)) }
	zoneLimit := func(zone []*store) (limit int) {
		for _, machine := range split(zone, machineOf) {
			limit += machineLimit(machine)
		}
		return min(perZone, limit)
	}
	divide(float64(copies), zones, zoneLimit, func(zone []*store, copies float64) {
		divide(copies, split(zone, machineOf), machineLimit, func(machine []*store, copies float64) {
			for _, s := range machine {
				s.part = copies / float64(len(machine))
				s.share = ranges * s.part
			}
		})
	})
}

// divide gives each domain a part of total in proportion to its number of
// stores, but no more than its limit.
func divide(total float64, domains [][]*store, limit func([]*store) int, give func([]*store, float64)) {
	type bounded struct {
		stores      []*store
		size, limit float64
	}
	all := make([]bounded, len(domains))
	var size float64
	for i, d := range domains {
		all[i] = bounded{stores: d, size: float64(len(d)), limit: float64(limit(d))}
		size += all[i].size
	}
	// Those that reach their limits first leave more for the rest.
	slices.SortStableFunc(all, func(a, b bounded) int { return cmp.Compare(a.limit/a.size, b.limit/b.size) })
	for _, d := range all {
		part := min(d.limit, total*d.size/size)
		give(d.stores, part)
		total, size = total-part, size-d.size
	}
}
