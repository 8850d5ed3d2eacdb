package recovery

import (
	"slices"
	"testing"
)

// searches are exhaustive, with every guard in. Those in shortSearches take about a second each.
var shortSearches = []trial{
	{"restore", scenario{voters: abc, victims: abc, live: true, budget: budget{restores: 1, campaigns: 1, writes: 1, records: 1}}},
	{"one restored and one gone", scenario{voters: abc, victims: "AB", losable: "AB", live: true, budget: budget{restores: 1, gone: 1, campaigns: 1, writes: 1}}},
	{"shrinking to two", scenario{voters: abc, plan: shrink, victims: "AB", losable: "C", live: true, budget: budget{restores: 1, gone: 1}}},
	{"a stalled disk", scenario{voters: abc, live: true, budget: budget{stalls: 1, restarts: 1, campaigns: 2, writes: 1}}},
	{"clone", scenario{voters: abc, cloned: "B", live: true, budget: budget{campaigns: 1, records: 1, writes: 1}}},
	{"swap", scenario{voters: abc, learners: "D", plan: plan(joint("BCD"), leave, drop('A')), losable: abcd, live: true, oneAway: true, budget: budget{gone: 1, writes: 1}}},
	{"split", scenario{voters: abc, victims: abc, losable: abc, live: true, oneAway: true, budget: budget{splits: 1, restores: 1, gone: 1, snapshots: 2}}},
	{"merge", scenario{voters: abc, twoRanges: true, victims: abc, losable: abc, live: true, oneAway: true, budget: budget{merges: 1, aborts: 1, restores: 1, gone: 1, snapshots: 1}}},
}

var longSearches = []trial{
	{"a stalled disk and a late message", scenario{voters: abc, budget: budget{stalls: 1, restarts: 1, campaigns: 2, writes: 1, holds: 1}}},
	{"three elections", scenario{voters: abc, victims: "AB", live: true, budget: budget{restores: 1, campaigns: 3, records: 1}}},
	{"clone of a follower", scenario{voters: abc, cloned: "B", live: true, budget: budget{campaigns: 2, records: 2, writes: 1}}},
	{"clone recorded back and forth", scenario{voters: abc, cloned: "B", live: true, budget: budget{campaigns: 1, records: 3, writes: 1}}},
	{"clone of the leader", scenario{voters: abc, cloned: "A", live: true, budget: budget{campaigns: 1, records: 2, holds: 1}}},
	{"clone and power cut", scenario{voters: abc, cloned: "B", live: true, budget: budget{campaigns: 1, records: 2, powerCuts: 1}}},
	{"clone in a swap", scenario{voters: abc, learners: "D", plan: swap[:2], cloned: "B", budget: budget{campaigns: 1, records: 1}}},
	{"restore in fine steps", scenario{voters: abc, victims: abc, fine: true, live: true, oneAway: true, budget: budget{restores: 1, campaigns: 1, writes: 1, records: 1}}},
	{"restore and a late message", scenario{voters: abc, victims: "AB", live: true, budget: budget{restores: 1, campaigns: 2, holds: 1}}},
	{"two restores in turn", scenario{voters: abc, victims: "AB", live: true, budget: budget{restores: 2, campaigns: 1, writes: 1, records: 2}}},
	{"a second restore once the first has caught up", scenario{voters: abc, victims: "AB", healing: ownReplicas, budget: budget{restores: 2, campaigns: 1, writes: 1, records: 2}}},
	{"shrinking to two, with an election", scenario{voters: abc, plan: shrink, victims: "AB", losable: "C", lingers: true, live: true, budget: budget{restores: 1, gone: 1, campaigns: 1, writes: 1}}},
	{"two of five restored", scenario{voters: abcde, victims: "AB", losable: "C", live: true, budget: budget{restores: 2, gone: 1, campaigns: 1, writes: 1},
		opening: opening(agree("a write", 1, "BC"))}},
	{"four voters", scenario{voters: abcd, victims: "AB", live: true, budget: budget{restores: 1, campaigns: 2, records: 1}}},
	{"one voter to three", scenario{voters: "A", spare: "BC", plan: plan(add('B'), joint("AB"), leave, add('C'), joint(abc), leave), victims: abc, live: true, budget: budget{restores: 1, campaigns: 1, records: 3}}},
	{"swap of the leader", scenario{voters: abc, learners: "D", plan: plan(joint("BCD"), leave, drop('A')), victims: "AB", losable: "AC", live: true, oneAway: true, budget: budget{restores: 1, gone: 1, campaigns: 1}}},
	{"two swaps", scenario{voters: abc, learners: "DE", plan: plan(joint("ABD"), leave, joint("ADE"), leave), victims: "A", losable: "B", live: true, budget: budget{restores: 1, gone: 1, campaigns: 1},
		opening: opening(agree("joint(ABD)", 1, "BD"), agree("leave", 2, "BD"))}},
	{"a pair joins", scenario{voters: abc, learners: "DE", plan: plan(joint(abcde), leave), victims: "AB", live: true, budget: budget{restores: 1, campaigns: 1}}},
	{"a pair leaves", scenario{voters: abcde, plan: plan(joint(abc), leave), victims: "AB", live: true, budget: budget{restores: 1, campaigns: 1}}},
	{"a pair has left, and one is gone", scenario{voters: abcde, plan: plan(joint(abc), leave), victims: "AB", losable: "BD", live: true, budget: budget{restores: 1, gone: 1, campaigns: 1, writes: 1},
		opening: opening(agree("joint(ABC)", 1, "BD"), agree("leave", 2, "BD"))}},
	{"a pair has joined, and another leaves", scenario{voters: abc, learners: "DE", plan: inPairs[2:6], victims: "A", losable: "B", live: true, budget: budget{restores: 1, gone: 1, campaigns: 1},
		opening: opening(agree("joint(ABCDE)", 1, "BD"), agree("leave", 2, "BD"))}},
	{"swap in fine steps", scenario{voters: abc, learners: "D", plan: swap[:2], victims: "B", fine: true, live: true, oneAway: true, budget: budget{restores: 1, campaigns: 1}}},
	{"gone but running", scenario{voters: abc, learners: "D", plan: plan(joint("ACD"), leave), victims: "A", losable: "AB", lingers: true, live: true, budget: budget{restores: 1, gone: 1, campaigns: 1}}},
	{"split with elections", scenario{voters: abc, victims: "B", live: true, oneAway: true, budget: budget{splits: 1, restores: 1, campaigns: 2}}},
	{"split with a clone", scenario{voters: abc, cloned: "B", live: true, budget: budget{splits: 1, campaigns: 1, records: 1}}},
	{"split, then a swap", scenario{voters: abc, learners: "D", plan: swap, losable: abc, live: true, oneAway: true, budget: budget{splits: 1, campaigns: 1, gone: 1}}},
	{"split, then a merge", scenario{voters: abc, victims: "B", losable: "A", live: true, oneAway: true, budget: budget{splits: 1, merges: 1, campaigns: 1, restores: 1, gone: 1, snapshots: 1}}},
	{"merge with an election", scenario{voters: abc, twoRanges: true, victims: "AB", live: true, oneAway: true, budget: budget{merges: 1, restores: 1, campaigns: 1, records: 1, snapshots: 1}}},
	{"merge aborted with an election", scenario{voters: abc, twoRanges: true, losable: "A", live: true, oneAway: true, budget: budget{merges: 1, aborts: 1, gone: 1, campaigns: 1}}},
	{"merge with a clone", scenario{voters: abc, twoRanges: true, cloned: "B", live: true, budget: budget{merges: 1, campaigns: 1, records: 1},
		opening: opening(agree("Begin", 1, "BC"), agree("R: Freeze", 1, "B"))}},
	{"merge in fine steps", scenario{voters: abc, twoRanges: true, victims: "B", losable: abc, fine: true, live: true, oneAway: true, budget: budget{merges: 1, restores: 1, gone: 1, records: 1, snapshots: 1}}},
	{"merge, then a swap", scenario{voters: abc, spare: "D", twoRanges: true, plan: plan(add('D'), joint("ACD"), leave, drop('B')), victims: "A", losable: "B", live: true, oneAway: true, budget: budget{merges: 1, records: 1, restores: 1, gone: 1}}},
}

func TestRuleHolds(t *testing.T) {
	trials := shortSearches
	if *long {
		trials = append(trials, longSearches...)
	}
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) { mustHold(t, trial.scenario) })
	}
}

// storm allows more of everything than a search could exhaust.
func storm(sc scenario) scenario {
	sc.budget = budget{
		campaigns: 7, writes: 2, records: 6, restarts: 2, reboots: 2, powerCuts: 1, restores: 2, gone: 1, holds: 6, snapshots: 3, stalls: 3,
		splits: sc.splits, merges: sc.merges, aborts: sc.aborts,
	}
	sc.victims = sc.voters + sc.learners + sc.spare
	sc.losable, sc.fine, sc.live, sc.lingers = sc.victims, true, true, true
	return sc
}

// shrinkingStorm loses only the voter that its plan drops, as the store drops none that is not gone.
func shrinkingStorm() scenario {
	sc := storm(scenario{voters: abc, spare: "D", plan: slices.Concat(shrink, plan(add('D'), joint("ABD"), leave))})
	sc.losable = "C"
	return sc
}

var (
	reshaping = budget{splits: 1, merges: 2, aborts: 1}
	replaceB  = plan(add('D'), joint("ACD"), leave, drop('B'), add('B'), joint("BCD"), leave)
	// A policy changes a range's voters one at a time.
	toFiveAndBack = plan(add('D'), joint(abcd), leave, add('E'), joint(abcde), leave, joint(abcd), leave, drop('E'), joint(abc), leave, drop('D'))
	// Or two at a time, where four would need one zone.
	inPairs = plan(add('D'), add('E'), joint(abcde), leave, joint("ADE"), leave, drop('B'), drop('C'))
)

var storms = []trial{
	{"three voters", storm(scenario{voters: abc})},
	{"three voters and a clone", storm(scenario{voters: abc, cloned: "A"})},
	{"two swaps", storm(scenario{voters: abc, learners: "DE", plan: plan(joint("ABD"), leave, joint("ADE"), leave, drop('B'), drop('C'))})},
	{"swaps and a clone", storm(scenario{voters: abc, spare: "D", cloned: "B", plan: replaceB})},
	{"five voters", storm(scenario{voters: abcde})},
	{"five voters that split and merge", storm(scenario{voters: abcde, budget: reshaping})},
	{"L grows to five and back", storm(scenario{voters: abc, spare: "DE", twoRanges: true, plan: toFiveAndBack, budget: reshaping})},
	{"R grows to five and back", storm(scenario{voters: abc, spare: "DE", twoRanges: true, plan: toFiveAndBack, planRight: true, budget: reshaping})},
	{"L grows and shrinks in pairs", storm(scenario{voters: abc, spare: "DE", twoRanges: true, plan: inPairs, budget: reshaping})},
	{"R grows and shrinks in pairs", storm(scenario{voters: abc, spare: "DE", twoRanges: true, plan: inPairs, planRight: true, budget: reshaping})},
	{"down to two and back", shrinkingStorm()},
	{"four voters and back", storm(scenario{voters: abc, learners: "D", cloned: "C", plan: plan(joint(abcd), leave, joint("BCD"), leave, drop('A'))})},
	{"split and merge", storm(scenario{voters: abc, cloned: "B", budget: reshaping})},
	{"split while L moves", storm(scenario{voters: abc, spare: "D", plan: replaceB, budget: reshaping})},
	{"split while R moves", storm(scenario{voters: abc, spare: "D", plan: replaceB, planRight: true, budget: reshaping})},
	{"merge while L moves", storm(scenario{voters: abc, spare: "D", twoRanges: true, plan: replaceB, budget: reshaping})},
	{"merge while R moves", storm(scenario{voters: abc, spare: "D", twoRanges: true, plan: replaceB, planRight: true, budget: reshaping})},
}

func TestRuleHoldsInStorms(t *testing.T) {
	for _, trial := range storms {
		t.Run(trial.name, func(t *testing.T) {
			m, start := begin(t, trial.scenario)
			res := m.wander(start, *walks)
			if res.broken != none {
				t.Fatal(m.report(res))
			}
			t.Logf("%d steps", res.states)
		})
	}
}
