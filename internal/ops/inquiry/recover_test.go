package inquiry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func logged(applied, term, index uint64) func(*seampb.InspectResponse) {
	return func(r *seampb.InspectResponse) {
		r.Replicas[0].Applied, r.Replicas[0].LastTerm, r.Replicas[0].LastIndex = applied, term, index
	}
}

func TestSurvivorIsTheOneWithTheBestLog(t *testing.T) {
	for name, test := range map[string]struct {
		canvass *Canvass
		from    uint64
	}{
		"it has applied less":       {canvass("CDEF", "- 5 ABCd").but('C', logged(10, 2, 15)).but('D', logged(11, 2, 11)), 'C'},
		"it is shorter, but later":  {canvass("CDEF", "- 5 ABCd").but('C', logged(10, 2, 15)).but('D', logged(10, 3, 11)), 'D'},
		"it has a change unapplied": {canvass("CDEF").hold('C', "- 4 ABC").hold('D', "- 5 ABCd").but('C', logged(10, 2, 15)).but('D', logged(11, 2, 11)), 'C'},
		"it is further behind":      {canvass("CDEF").hold('C', "- 3 ABC").hold('D', "- 5 ABCd").but('C', logged(10, 2, 15)).but('D', logged(11, 2, 11)), 'D'},
	} {
		plan, err := PlanRecovery([]uint64{'A', 'B'}, test.canvass)
		if err != nil || len(plan.Losses) != 1 || plan.Losses[0].Store != test.from {
			t.Errorf("%s: %v, %v", name, plan.Losses, err)
		}
	}
}

func TestRecoveryWaitsForStoresThatItsEndpointHasNotHeardOf(t *testing.T) {
	if plan, err := PlanRecovery([]uint64{'A'}, canvass("BCDEF", "- 9 BXY")); err == nil {
		t.Errorf("a range with a majority is rebuilt: %v", plan.Losses)
	}
}

// The directory is not saved, so a restart of every store can leave no descriptor of the span.
func TestSpanThatOnlyARemnantHoldsIsRebuiltFromIt(t *testing.T) {
	c := canvass("ABCDEF", "-m 6 ABC").but('B', func(r *seampb.InspectResponse) {
		r.Remnants = append(r.Remnants, &seampb.Remnant{Of: &seampb.ReplicaInfo{Route: route("- 5 ABC")}, File: "r1"})
	})
	plan, err := PlanRecovery(nil, c)
	if err != nil || len(plan.Losses) != 1 || plan.Losses[0].Remnant != "r1" {
		t.Errorf("%v, %v", plan, err)
	}
}

func TestSurvivorsThatArePassedOverAreCopied(t *testing.T) {
	diverged := func(r *seampb.InspectResponse) { r.Replicas[0].Diverged = true }
	plan, err := PlanRecovery([]uint64{'A', 'B'}, canvass("CDEF").hold('C', "- 9 ABC").hold('D', "- 3 ABD").but('C', diverged))
	if err != nil || plan.Losses[0].Store != 'D' {
		t.Fatalf("%v, %v", plan, err)
	}
	if copies := plan.Copies(); len(copies) != 1 || copies[0].Store != 'C' || len(copies[0].Keep) != 1 {
		t.Errorf("got %v", copies)
	}
}

// The one store that had the first recovery's range is lost in turn, and no other remembers it.
func TestRebuiltRangeIsNewerThanThoseOfEarlierRecoveries(t *testing.T) {
	generation := func(lineage ...uint64) uint64 {
		c := canvass("CDEF", "- 5 ABC")
		c.Lineage = lineage
		plan, err := PlanRecovery([]uint64{'A', 'B'}, c)
		if err != nil {
			t.Fatal(err)
		}
		requests, err := plan.Next(rand.New(rand.NewPCG(1, 2)))
		if err != nil {
			t.Fatal(err)
		}
		return requests[0].Rebuilds[0].Range.Generation
	}
	if first, second := generation(7), generation(7, 8); first >= seampb.Era(2) || second <= seampb.Era(2) {
		t.Errorf("the generations are %d and %d, and the second recovery begins at %d", first, second, seampb.Era(2))
	}
}

func TestLaterPlanMayLoseNoMoreThanWasShown(t *testing.T) {
	complete := func(until int64) func(*seampb.InspectResponse) {
		return func(r *seampb.InspectResponse) { r.Replicas[0].Complete = until }
	}
	plan := func(c *Canvass) *Recovery {
		r, err := PlanRecovery([]uint64{'A', 'B'}, c)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	shown := plan(canvass("CDEF", "- 5 ABC", "m 5 CDE").but('C', complete(10)))
	for name, test := range map[string]struct {
		later   *Canvass
		allowed bool
	}{
		"the survivor has applied more": {canvass("CDEF", "- 5 ABC", "m 5 CDE").but('C', complete(11)), true},
		"it has gone back":              {canvass("CDEF", "- 5 ABC", "m 5 CDE").but('C', complete(9)), false},
		"another is chosen":             {canvass("CDEF", "- 6 ABD", "m 5 CDE").but('D', complete(11)), false},
		"another span is lost":          {canvass("CDEF", "- 5 ABC", "m 6 ABD").but('C', complete(10)), false},
	} {
		if err := shown.Allows(plan(test.later)); (err == nil) != test.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOneWrongClockNeitherRevivesThePastNorLeapsAhead(t *testing.T) {
	const now, little, much, refused = int64(100 * time.Hour), int64(time.Second), int64(time.Hour), 0
	for name, test := range map[string]struct {
		stores    []int64
		own, want int64
	}{
		"a lone survivor is a little behind": {[]int64{now - little}, now, now},
		"it is far behind":                   {[]int64{now - much}, now, refused},
		"two go by the one that is behind":   {[]int64{now - little, now - little}, now, now},
		"one of two is ahead":                {[]int64{now + much, now}, now, now},
		"one of two is behind":               {[]int64{now - much, now}, now, now},
		"the caller is behind":               {[]int64{now}, now - much, now},
		"three outvote the caller":           {[]int64{now, now, now}, now + much, now},
		"three outvote one that is ahead":    {[]int64{now + much, now, now}, now, now},
		"three outvote one that is behind":   {[]int64{now, now - much, now}, now, now},
	} {
		if got, err := Present(test.stores, test.own); got != test.want || (err != nil) != (got == refused) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
