//go:build knownbugs

package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRangeOutlastsAnyZoneWhileItsReplicasChange(t *testing.T) {
	if knownbug.Shows(t, "zone-lost-while-replicas-change") {
		return
	}
	c, rnd := NewCluster(parseStores("a1 b2 c3 a4 b5 c6")), rand.New(rand.NewPCG(1, 1))
	for members, replicas := range map[string]int{"1 2 3": 5, "1 2 3 4 5": 3} {
		r := parseRange(members)
		r.Replicas = replicas
		for step := Next(c, r, rnd); step.Action != Stay; step = Next(c, r, rnd) {
			if err := apply(c, &r, step); err != nil {
				t.Fatal(err)
			}
			voters, byZone := 0, map[string]int{}
			for i, m := range r.Members {
				if r.Members[i].CaughtUp = true; !m.Learner && !m.Leaving {
					voters++
					byZone[c.byID[m.Store].Zone]++
				}
			}
			for zone, lost := range byZone {
				if voters-lost <= voters/2 {
					t.Errorf("on its way to %d replicas, a range has %d of %d voters in zone %s", replicas, lost, voters, zone)
				}
			}
		}
	}
}
