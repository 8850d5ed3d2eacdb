package placement

import (
	"cmp"
	"math"
	"slices"
)

// assignShares divides the stores' replicas among them as evenly as spreading
// and their disks allow. With three zones, say, each holds a third of the ranges of three, however few stores it has.
// Aiming at the plain mean would leave its stores for ever trying to shed.
func assignShares(stores []*store) {
	for _, replicas := range [...]int{Replication, MostReplicas} {
		var ranges float64
		copies := float64(min(len(stores), replicas))
		for _, s := range stores {
			ranges += float64(s.held(replicas)) / copies
		}
		if ranges == 0 && replicas != Replication {
			continue
		}
		divide(copies, split(stores, zoneOf), zoneCosts, func(zone []*store, inZone float64) {
			divide(inZone, split(zone, machineOf), machineCosts, func(machine []*store, onMachine float64) {
				divide(onMachine, slices.Collect(slices.Chunk(machine, 1)), machineCosts, func(one []*store, part float64) {
					if one[0].share += ranges * part; replicas == Replication {
						one[0].part = part
					}
				})
			})
		})
	}
}

// held counts the store's replicas of the ranges that should have so many.
func (s *store) held(replicas int) int {
	if replicas == MostReplicas {
		return s.ReplicasOfFive
	}
	return s.Replicas - s.ReplicasOfFive
}

// machineCosts is the spread that a range gives up for its first copy on a machine, its second, and so on.
func machineCosts(machine []*store) []spread {
	return copiesBefore[:min(len(machine), MostReplicas)]
}

var copiesBefore = []spread{0, 1, 2, 3, 4}

func zoneCosts(zone []*store) (costs []spread) {
	for _, machine := range split(zone, machineOf) {
		costs = append(costs, machineCosts(machine)...)
	}
	slices.Sort(costs)
	costs = costs[:min(len(costs), MostReplicas)]
	for before := range costs {
		costs[before] += spread(before * perZone)
	}
	return costs
}

// rounding is more than floating point can be off by.
const rounding = 1e-9

// A domain is a zone, a machine or a store, and the least and most copies that a well spread range has there.
type domain struct {
	stores                  []*store
	size, least, most, part float64
}

// divide gives each domain a part of so many copies, in proportion to the weight of its stores as far as
// every range still takes the copies that cost least.
func divide(copies float64, parts [][]*store, costsOf func([]*store) []spread, give func([]*store, float64)) {
	if len(parts) == 1 {
		give(parts[0], copies)
	}
	if len(parts) <= 1 {
		return
	}
	costs := make([][]spread, len(parts))
	for i, stores := range parts {
		costs[i] = costsOf(stores)
	}
	dearest := slices.Sorted(slices.Values(slices.Concat(costs...)))[max(int(math.Ceil(copies-rounding))-1, 0)]
	domains := make([]domain, len(parts))
	for i, stores := range parts {
		least, _ := slices.BinarySearch(costs[i], dearest)
		most, _ := slices.BinarySearch(costs[i], dearest+1)
		domains[i] = domain{stores: stores, least: float64(least), most: float64(most)}
		for _, s := range stores {
			domains[i].size += s.weight
		}
	}
	apportion(copies, domains, give)
}

// apportion first fixes the parts of the domains that would fall short of their least. That only lowers the others'.
func apportion(total float64, domains []domain, give func([]*store, float64)) {
	// Those that reach their most first leave more for the rest.
	slices.SortStableFunc(domains, func(a, b domain) int { return cmp.Compare(a.most/a.size, b.most/b.size) })
	for before := 0; len(domains) != before; {
		left, size := total, 0.0
		for _, d := range domains {
			size += d.size
		}
		for i := range domains {
			d := &domains[i]
			d.part = min(d.most, left*d.size/size)
			left, size = left-d.part, size-d.size
		}
		before, domains = len(domains), slices.DeleteFunc(domains, func(d domain) bool {
			short := d.part < d.least-rounding
			if short {
				give(d.stores, d.least)
				total -= d.least
			}
			return short
		})
	}
	for _, d := range domains {
		give(d.stores, d.part)
	}
}
