package inquiry

import (
	"testing"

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
