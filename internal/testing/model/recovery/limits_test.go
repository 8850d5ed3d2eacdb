package recovery

import "testing"

// limits are the faults just outside the promise. Each loses a committed entry, or reads past one.
var limits = []trial{
	{"two of five restored and one gone", scenario{voters: abcde, victims: "AB", losable: "C", unpromised: true, budget: budget{restores: 2, gone: 1, campaigns: 1, writes: 1},
		opening: opening(agree("a write", 1, "BC"))}},
	{"two restored at once", scenario{voters: abc, victims: "AB", unpromised: true, budget: budget{restores: 2, campaigns: 1, writes: 1}}},
	{"a sole voter restored", scenario{voters: "A", spare: "B", victims: "A", unpromised: true, budget: budget{restores: 1, campaigns: 1, writes: 1}}},
	{"a second restored while a stale replica lists both", scenario{voters: abc, learners: "D", victims: "AB", healing: ownReplicas,
		plan: plan(joint("ABD"), leave, joint("AD"), leave, drop('B')), budget: budget{restores: 2, campaigns: 1},
		opening: opening(agree("joint(ABD)", 1, "BD"), agree("leave", 2, "BD"), agree("joint(AD)", 3, "BD"), agree("leave", 4, "BD"), agree("drop(B)", 5, "D"))}},
	{"a second restored while a clone's original can speak", scenario{voters: abc, cloned: "B", victims: "A", healing: despiteClone,
		budget:  budget{restores: 1, records: 1, writes: 1, campaigns: 1},
		opening: opening("B is cloned", agree("record(B8)", 1, "C"), "A sends C up to 1; A sends B' up to 1")}},
}

func TestLimitsAreReal(t *testing.T) {
	for _, trial := range limits {
		t.Run(trial.name, func(t *testing.T) { mustBreak(t, trial.scenario) })
	}
}

// After one of three voters reboots, the third must take the record before anything commits.
// Its mere answer would do only if members never changed, and no folder were ever cloned.
func TestAnswerIsNoAcknowledgement(t *testing.T) {
	t.Run("a departing voter campaigns", func(t *testing.T) {
		mustBreak(t, scenario{voters: abc, learners: "D", plan: swap[:2], victims: "B", answering: true, budget: budget{restores: 1, campaigns: 1, records: 1},
			opening: opening(agree("joint(ABD)", 1, "B"), "A logs leave; A sends B up to 2; A sends C up to 2; C campaigns in term 2; C asks B for its vote")})
	})
	t.Run("a clone", func(t *testing.T) {
		mustBreak(t, scenario{voters: abc, cloned: "B", answering: true, budget: budget{campaigns: 1, writes: 1}})
	})
	t.Run("neither", func(t *testing.T) {
		if !*long {
			t.Skip("needs -long")
		}
		mustHold(t, scenario{voters: abc, victims: "AB", answering: true, budget: budget{restores: 1, campaigns: 2, writes: 1, records: 1}})
	})
}
