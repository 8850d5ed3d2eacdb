package placement

import (
	"cmp"
	"slices"
)

// assignShares divides the stores' replicas among them as evenly as spreading
// and their disks allow. With three zones, say, each holds a third however few stores it has.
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
			divide(copies, slices.Collect(slices.Chunk(machine, 1)), func([]*store) int { return 1 }, func(one []*store, part float64) {
				one[0].part, one[0].share = part, ranges*part
			})
		})
	})
}

// divide gives each domain a part of total in proportion to the weight of its
// stores, but no more than its limit.
func divide(total float64, domains [][]*store, limit func([]*store) int, give func([]*store, float64)) {
	type bounded struct {
		stores      []*store
		size, limit float64
	}
	all := make([]bounded, len(domains))
	var size float64
	for i, d := range domains {
		all[i] = bounded{stores: d, limit: float64(limit(d))}
		for _, s := range d {
			all[i].size += s.weight
		}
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
