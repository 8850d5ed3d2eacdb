package placement

import (
	"math/rand/v2"
	"testing"
)

func TestRangeOutlastsAnyZoneWhileItsReplicasChange(t *testing.T) {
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
		if len(r.Members) != replicas {
			t.Errorf("a range that should have %d replicas ends with %+v", replicas, r.Members)
		}
	}
}

func TestRangeStaysAtThreeIfAFourthVoterWouldWeakenIt(t *testing.T) {
	c, r := NewCluster(parseStores("a1 b2 c3 a4")), parseRange("1 2 3")
	r.Replicas = 5
	if step := Next(c, r, rand.New(rand.NewPCG(1, 1))); step.Action == AddLearner {
		t.Errorf("with no fifth store, it takes the step %+v", step)
	}
	r.Members = append(r.Members, Member{Store: 4, Learner: true, Reachable: true, CaughtUp: true})
	if step := Next(c, r, rand.New(rand.NewPCG(1, 1))); step.Action != Remove {
		t.Errorf("with a learner and no fifth store, it takes the step %+v", step)
	}
}

func TestNobodyWaitsForAFourthVoterThatWouldWeakenARange(t *testing.T) {
	for stores, want := range map[string]int{"a1 b2": 2, "a1 b2 c3 a4": 3, "a1 b2 c3 d4": 4, "a1 b2 a3 b4": 4, "a1 b2 c3 a4 b5": 5} {
		if got := NewCluster(parseStores(stores)).MostVoters(); got != want {
			t.Errorf("on %s a range is expected to get %d voters, want %d", stores, got, want)
		}
	}
}
