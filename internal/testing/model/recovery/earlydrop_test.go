package recovery

import (
	"slices"
	"testing"
)

// A range drops a voter that is only dead (R45). Here C is dropped without being
// gone, stays a learner, and may speak at any time (journal/decisions/farewells.md).
var (
	demote           = shrink[:2]
	demoteAndPromote = slices.Concat(demote, plan(joint(abc), leave))

	inJoint = agree("joint(AB)", 1, "B")
	demoted = inJoint + "; " + agree("leave", 2, "B")
	// One more entry makes the commit index of the change durable on both survivors.
	demotedDurably = demoted + "; " + agree("a write", 3, "B")
)

func TestEarlyDropIsSafe(t *testing.T) {
	trials := []trial{
		{"a restore", scenario{voters: abc, plan: demote, victims: abc, live: true, budget: budget{restores: 1, campaigns: 1}}},
		{"a restore once it is done", scenario{voters: abc, plan: demote, victims: abc, live: true, opening: opening(demoted), budget: budget{restores: 1, campaigns: 1, writes: 1, records: 1}}},
		{"a clone", scenario{voters: abc, plan: demote, cloned: "B", live: true, budget: budget{campaigns: 1, records: 1}}},
		{"the learner is promoted again", scenario{voters: abc, plan: demoteAndPromote, victims: abc, live: true, opening: opening(demoted), budget: budget{restores: 1, campaigns: 1}}},
	}
	if *long {
		trials = append(trials,
			trial{"a restore, a write and a record", scenario{voters: abc, plan: demote, victims: abc, live: true, budget: budget{restores: 1, campaigns: 1, writes: 1, records: 1}}},
			trial{"a restore and two elections", scenario{voters: abc, plan: demote, victims: abc, live: true, budget: budget{restores: 1, campaigns: 2}}})
	}
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) { mustHold(t, trial.scenario) })
	}
	for _, trial := range []trial{
		{"a storm", storm(scenario{voters: abc, plan: demoteAndPromote})},
		{"a storm with a replacement", storm(scenario{voters: abc, spare: "D", plan: slices.Concat(demote, plan(add('D'), joint("ABD"), leave, drop('C')))})},
	} {
		t.Run(trial.name, func(t *testing.T) {
			trial.gone = 0 // to lose one of two voters is the price, below
			m, start := begin(t, trial.scenario)
			res := m.wander(start, *walks)
			if res.broken != none {
				t.Fatal(m.report(res))
			}
			t.Logf("%d steps", res.states)
		})
	}
}

func TestEarlyDropNeedsTheRuleForOldDisks(t *testing.T) {
	mustBreak(t, scenario{voters: abc, plan: demote, victims: "B", removed: weighVotes | weighAcks, opening: opening(demoted), budget: budget{restores: 1, campaigns: 1}})
}

func TestEarlyDropLetsSurvivorsReboot(t *testing.T) {
	for _, trial := range []trial{
		{"reboots", scenario{voters: abc, plan: demote, enough: "AB", fine: true, opening: opening(demotedDurably), budget: budget{writes: 1, reboots: 2, campaigns: 1, records: 1}}},
		{"a power cut", scenario{voters: abc, plan: demote, enough: "AB", fine: true, opening: opening(demotedDurably), budget: budget{writes: 1, powerCuts: 1, campaigns: 1, records: 1}}},
		{"without the drop, a restart in the same incarnation", scenario{voters: abc, enough: "AB", fine: true, budget: budget{writes: 1, restarts: 1, campaigns: 1}}},
	} {
		t.Run(trial.name, func(t *testing.T) { mustHold(t, trial.scenario) })
	}
}

// Each case is a schedule, and two stores that are then left alone.
func TestEarlyDropHasLimitsAndAPrice(t *testing.T) {
	for _, c := range []struct {
		name, schedule, left string
		want                 violation
	}{
		{"a reboot without the drop", "B reboots", "AB", stuck},
		{"a reboot in the joint configuration", inJoint + "; B reboots", "AB", stuck},
		{"a power cut before the end is durable", demoted + "; A reboots (losing commit indexes)", "AB", stuck},
		{"a power cut after that", demotedDurably + "; A reboots (losing commit indexes)", "AB", none},
		{"without the drop, C returns and B dies", agree("a write", 1, "B"), "AC", none},
		{"without the drop, C returns and A dies", agree("a write", 1, "B"), "BC", none},
		{"C returns and B dies", demotedDurably, "AC", stuck},
		{"C returns and A dies", demotedDurably, "BC", stuck},
		{"C catches up and B dies", demotedDurably + "; A sends C up to 3", "AC", stuck},
		{"C is promoted and B dies", demotedDurably + "; " + agree("joint(ABC)", 4, "BC") + "; " + agree("leave", 5, "BC"), "AC", none},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, s := begin(t, scenario{voters: abc, plan: demoteAndPromote, enough: c.left, fine: true, opening: opening(c.schedule), budget: budget{writes: 1, reboots: 1}})
			if got := m.judge(&s); got != c.want {
				t.Errorf("got %v, want %v", got, c.want)
			}
		})
	}
}

// If the survivor of the two went on once the other was declared gone, an old disk could count.
func TestTheLastOfTwoVotersCannotGoOn(t *testing.T) {
	dropped := func(sc scenario) scenario {
		sc.voters, sc.plan, sc.losable, sc.lastOfTwo, sc.opening = abc, slices.Concat(demote, plan(joint("AC"), leave)), "B", true, opening(demotedDurably)
		sc.gone, sc.writes, sc.campaigns = 1, 2, 2
		return sc
	}
	for _, trial := range []trial{
		{"it is restored, and the other returns", dropped(scenario{victims: "A", lingers: true, budget: budget{restores: 1}})},
		{"a copy of it has served beside the other", dropped(scenario{cloned: "A", budget: budget{records: 1}})},
	} {
		t.Run(trial.name, func(t *testing.T) { mustBreak(t, trial.scenario) })
	}
}
