package inquiry

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// waiting has every replica on some stores wait for old disks.
func (c *Canvass) waiting(stores, old string) *Canvass {
	for _, store := range stores {
		for _, info := range c.Answers[uint64(store)].Replicas {
			for _, disk := range old {
				info.OldDisks = append(info.OldDisks, uint64(disk))
			}
		}
	}
	return c
}

func (c *Canvass) without(gone uint64) *Canvass {
	delete(c.Answers, gone)
	c.Nodes[gone-'A'].State = seampb.NodeStatus_GONE
	return c
}

func spansOf(t *testing.T, plan *Recovery, err error) (spans string) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	for _, loss := range plan.Losses {
		spans += fmt.Sprintf("%s-%s from %c;", loss.Start, loss.End, rune(loss.Store))
	}
	return spans
}

func TestForfeitRebuildsOnlyRangesThatHaveChangedSinceTheOldDisks(t *testing.T) {
	const all = "ABCDEF"
	twoOld := func() *Canvass { return canvass(all).hold('A', "- 5 ABC").hold('B', "- 5 ABC").waiting("AB", "AB") }
	threeOld := func() *Canvass { return canvass(all, "- 5 ABC").waiting("ABC", "ABC") }
	for name, test := range map[string]struct {
		canvass *Canvass
		want    string
	}{
		"nothing has changed":            {threeOld(), ""},
		"the sound voter lags":           {twoOld().hold('C', "- 4 ABC"), ""},
		"only an old disk is up to date": {canvass(all).hold('A', "- 7 ABC").hold('C', "- 5 ABC").waiting("A", "A").without('B'), "- from A;"},
		"the sound voter has split":      {twoOld().hold('C', "-m 6 ABC").hold('C', "m- 6 ABC"), "-m from C;m- from C;"},
		"only a hint is left":            {threeOld().hinted("-m 6 ABC").hinted("m- 6 ABC"), "- from A;"},
		"the right half has moved away":  {threeOld().hold('D', "m- 9 DEF").hold('E', "m- 9 DEF"), "-m from A;"},
		"all of it has moved away":       {threeOld().hold('D', "- 9 ADE").hold('E', "- 9 ADE"), ""},
		"one replica has moved away":     {twoOld().hold('D', "- 7 ABD"), "- from D;"},
		"the backups differ":             {twoOld().hold('C', "- 8 ABC").waiting("C", "ABC"), "- from C;"},
		"this range does not wait": {
			canvass(all, "-m 5 ABC").waiting("ABC", "AB").hold('A', "m- 6 ABC").hold('B', "m- 7 ABCd").hold('C', "m- 7 ABCd"), "",
		},
	} {
		plan, err := PlanForfeit(test.canvass)
		if got := spansOf(t, plan, err); got != test.want {
			t.Errorf("%s: it rebuilds %q, want %q", name, got, test.want)
		}
	}
}

func TestStrandedRangeIsRebuiltThoughItHasYetToWaitAgain(t *testing.T) {
	split := func() *Canvass { return canvass("ABCDEF", "- 5 ABC").hold('D', "m- 9 DEF").hold('E', "m- 9 DEF") }
	shown, _ := PlanForfeit(split().waiting("ABC", "ABC"))
	again := func(c *Canvass) (*Recovery, error) {
		c.Lineage = []uint64{7}
		return shown.Again(c)
	}
	if plan, err := again(split()); spansOf(t, plan, err) != "-m from A;" {
		t.Errorf("it rebuilds %v", plan.Losses)
	}
	rebuilt := func() *Canvass {
		return canvass("ABCDEF", "m- 9 DEF", fmt.Sprint("-m ", seampb.Era(1)+leap, " A")).hold('C', "- 5 ABC")
	}
	if plan, err := again(rebuilt().hold('B', "- 5 ABC")); spansOf(t, plan, err) != "" || plan.Replaced() == nil {
		t.Errorf("with two old replicas left, it rebuilds %v and does not wait", plan.Losses)
	}
	if plan, err := again(rebuilt()); spansOf(t, plan, err) != "" || plan.Replaced() != nil {
		t.Errorf("with one old replica left, it rebuilds %v and says %v", plan.Losses, plan.Replaced())
	}
}

// A store that is cut off from its peers still answers the command, and nobody names its disk as old.
func TestForfeitWaitsWhileARangeIsNeitherIntactNorKnownToBeStranded(t *testing.T) {
	const all = "ABCDEF"
	moved := func() *Canvass { return canvass(all).hold('A', "- 5 ABC").hold('B', "- 5 ABC").hold('D', "- 7 ABD") }
	split := func() *Canvass { return canvass(all, "- 5 ABC").hold('D', "m- 9 DEF").hold('E', "m- 9 DEF") }
	for name, test := range map[string]struct {
		before, now *Canvass
		settled     bool
	}{
		"it has split, and nobody waits":    {split(), split(), false},
		"it has moved, and one disk is old": {moved().waiting("A", "A"), moved().waiting("A", "A"), false},
		"both are known to be old":          {moved().waiting("A", "AB"), moved().waiting("A", "AB"), true},
		"its old replicas are a majority":   {canvass(all, "- 9 DEF", "- 5 ABC"), canvass(all, "- 9 DEF", "- 5 ABC"), false},
		"one voter lags":                    {moved().hold('B', "- 7 ABD"), moved().hold('B', "- 7 ABD"), true},
		"it is moving":                      {canvass(all, "- 5 ABC"), moved(), true},
	} {
		before, _ := PlanForfeit(test.before)
		now, _ := PlanForfeit(test.now)
		if err := now.Settled(before); (err == nil) != test.settled {
			t.Errorf("%s: %v", name, err)
		}
	}
}
