package placement

// slowestPace is not zero, so that facts which never add up cannot stop balancing.
const slowestPace = 0.05

// pace slows balancing while the counts of replicas are about to change anyway. No
// store knows what the others have begun, but every range has one leader: so replicas
// beyond three or five for each leader are moves under way, and those missing are repairs.
func pace(stores []store) float64 {
	var held, wanted, tolerance float64
	var lost bool
	for i := range stores {
		s := &stores[i]
		if s.Status >= Dead { // what it last said of itself no longer holds
			lost = true
			continue
		}
		held, tolerance = held+float64(s.Replicas), max(tolerance, replicaTolerance(s))
		if s.Status == Live {
			wanted += float64(Replication*s.Leaders + (MostReplicas-Replication)*s.LeadersOfFive)
		}
	}
	switch {
	case lost && wanted-held > tolerance:
		// Repairs are filling the emptier stores faster than gossip can tell.
		return slowestPace
	case wanted == 0 || held <= wanted:
		return 1
	}
	// A move shows one replica at a time and may have two more to bring, and others have begun since the facts
	// were told. So each counts as three against what the stores lack, plus a tenth so that a few slow nothing down.
	room := wanted / 10
	for i := range stores {
		room += max(stores[i].share*wanted/held-float64(stores[i].Replicas), 0)
	}
	return max(1-Replication*(held-wanted)/room, slowestPace)
}
