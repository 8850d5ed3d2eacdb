package placement

import (
	"math"
	"slices"
)

// assignShares divides the stores' replicas among them as evenly as spreading
// and their disks allow. With three zones, say, each holds a third of the ranges of three, however few stores it has.
// Aiming at the plain mean would leave its stores for ever trying to shed.
func assignShares(stores []*store, view int) {
	held := map[int]int{}
	for _, s := range stores {
		held[Replication] += s.Replicas - s.ReplicasOfFive
		held[MostReplicas] += s.ReplicasOfFive
	}
	for _, replicas := range [...]int{Replication, MostReplicas} {
		if held[replicas] == 0 && replicas != view {
			continue
		}
		copies := float64(min(len(stores), replicas))
		divide(copies, split(stores, zoneOf), zoneCosts, func(zone []*store, inZone float64) {
			divide(inZone, split(zone, machineOf), machineCosts, func(machine []*store, onMachine float64) {
				divide(onMachine, slices.Collect(slices.Chunk(machine, 1)), machineCosts, func(one []*store, part float64) {
					if one[0].share += float64(held[replicas]) / copies * part; replicas == view {
						one[0].part = part
					}
				})
			})
		})
	}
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

// A domain is a zone, a machine or a store, and the least and most copies that a well spread range has there.
type domain struct {
	stores            []*store
	size, least, most float64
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
	const rounding = 1e-9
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

// apportion settles the domains that a proportional part would take past a bound, and shares out the rest anew.
// Those on the side that is passed by more are sure to end on their bounds.
func apportion(total float64, domains []domain, give func([]*store, float64)) {
	for len(domains) > 0 {
		var size, raised float64
		for _, d := range domains {
			size += d.size
		}
		each := total / size
		bounded := func(d domain) float64 { return min(max(each*d.size, d.least), d.most) }
		for _, d := range domains {
			raised += bounded(d) - each*d.size
		}
		domains = slices.DeleteFunc(domains, func(d domain) bool {
			settled := raised == 0 || (bounded(d)-each*d.size)*math.Copysign(1, raised) > 0
			if settled {
				give(d.stores, bounded(d))
				total -= bounded(d)
			}
			return settled
		})
	}
}
