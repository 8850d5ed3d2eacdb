package farewell

import "testing"

type trial struct {
	name string
	scenario
	want violation
}

func run(t *testing.T, trials []trial) {
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) { expect(t, trial.scenario, trial.want) })
	}
}

var (
	oneKeeper    = scenario{stoppers: "B", keepers: "C", crashers: "BC", victims: "B", tornImages: true, budget: budget{stops: 2, crashes: 1, images: 1, restores: 1, holds: 1}}
	threeKeepers = scenario{stoppers: "B", keepers: "ACD", crashers: "BC", victims: "B", budget: budget{stops: 1, crashes: 1, images: 1, restores: 1}}
	fourKeepers  = scenario{stoppers: "B", keepers: "ACDE", crashers: "B", victims: "B", budget: budget{stops: 1, crashes: 1, images: 1, restores: 1}}
	// Two keepers stand for four where the bounds are wider: one is half of them, and both are most.
	twoKeepers = scenario{stoppers: "B", keepers: "AC", crashers: "BC", victims: "B", budget: budget{stops: 2, crashes: 1, images: 1, restores: 1}}
	oldKeeper  = scenario{stoppers: "B", keepers: "C", victims: "BC", budget: budget{stops: 1, images: 2, restores: 2}}
	eachOther  = scenario{stoppers: "BC", keepers: "BC", victims: "BC", budget: budget{stops: 2, images: 2, restores: 2}}

	anyDeath   = scenario{stoppers: "B", keepers: "ACD", mortals: "ACD", live: true, budget: budget{stops: 2, deaths: 1}}
	halfLost   = scenario{stoppers: "B", keepers: "AC", mortals: "AC", noReboots: true, live: true, budget: budget{stops: 2, deaths: 1}}
	allRestart = scenario{stoppers: "BCD", keepers: "ABCD", dead: "A", noReboots: true, live: true, budget: budget{stops: 3}}
)

func TestNoOldDiskCounts(t *testing.T) {
	run(t, []trial{
		{"one keeper", oneKeeper, none},
		{"three keepers", threeKeepers, none},
		{"two keepers", twoKeepers, none},
		{"four keepers", fourKeepers, none},
		{"a keeper that is restored", oldKeeper, none},
		{"two that keep for each other", eachOther, none},
	})
}

func TestNoOldDiskCountsInWiderBounds(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	run(t, []trial{
		{"one keeper", scenario{stoppers: "B", keepers: "C", crashers: "BC", victims: "B", tornImages: true, budget: budget{stops: 2, crashes: 2, images: 1, restores: 2, holds: 1}}, none},
		{"three keepers and a late message", scenario{stoppers: "B", keepers: "ACD", crashers: "BC", victims: "B", budget: budget{stops: 1, crashes: 1, images: 1, restores: 1, holds: 1}}, none},
		{"three keepers, and one restored", scenario{stoppers: "B", keepers: "ACD", victims: "BC", budget: budget{stops: 1, images: 2, restores: 2}}, none},
		{"four keepers and two restores", scenario{stoppers: "B", keepers: "ACDE", crashers: "B", victims: "B", budget: budget{stops: 1, crashes: 1, images: 1, restores: 2}}, none},
		{"four keepers, of which one crashes", scenario{stoppers: "B", keepers: "ACDE", crashers: "BC", victims: "B", budget: budget{stops: 1, crashes: 1, images: 1, restores: 1}}, none},
		{"four keepers and two stops", scenario{stoppers: "B", keepers: "ACDE", victims: "B", budget: budget{stops: 2, images: 1, restores: 1}}, none},
		{"three keepers and two stops", scenario{stoppers: "B", keepers: "ACD", victims: "B", budget: budget{stops: 2, images: 1, restores: 1}}, none},
	})
}

// Each scenario here is one that holds with every rule in.
func TestEachMistakeIsCaught(t *testing.T) {
	var tried rule
	without := func(r rule, sc scenario) scenario {
		tried, sc.without = tried|r, r
		return sc
	}
	run(t, []trial{
		{"silent first", without(silentFirst, oneKeeper), twoProcesses},
		{"counter goes first", without(counterGoesFirst, oneKeeper), twoProcesses},
		{"names last sync", without(namesLastSync, oneKeeper), oldDisk},
		{"silent until taken", without(silentUntilTaken, oneKeeper), twoProcesses},
		{"takes majority", without(takesMajority, threeKeepers), twoProcesses},
		{"fresh name", without(freshName, oneKeeper), twoProcesses},
		{"grant names start", without(grantNamesStart, oneKeeper), twoProcesses},
		{"doubt draws anew", without(doubtDrawsAnew, oneKeeper), twoProcesses},
		{"erase when drawing", without(eraseWhenDrawing, oneKeeper), twoProcesses},
		{"keeper draws", without(keeperDraws, oneKeeper), twoProcesses},
		{"token matches", without(tokenMatches, oneKeeper), twoProcesses},
		{"one taker", without(oneTaker, oneKeeper), twoProcesses},
		{"grant again", without(grantAgain, anyDeath), cannotContinue},
		{"grant after sync", without(grantAfterSync, oneKeeper), twoProcesses},
		{"keeper is current", without(keeperIsCurrent, eachOther), oldDisk},
		{"keeper forgets", without(keeperForgets, oldKeeper), twoProcesses},
		{"stopping draws none", without(stoppingDrawsNone, allRestart), cannotContinue},
		{"half at home", without(halfAtHome, halfLost), cannotContinue},
		{"home is marked", without(homeIsMarked, twoKeepers), twoProcesses},
		{"home is marked, of four", without(homeIsMarked, fourKeepers), twoProcesses},
		{"mark names stop", without(markNamesStop, twoKeepers), oldDisk},
	})
	if missing := (endOfRules - 1) &^ tried; missing != 0 {
		t.Errorf("no scenario leaves out the rules %b", missing)
	}
}

func TestCleanStopKeepsItsIncarnation(t *testing.T) {
	run(t, []trial{
		{"of four, any other dies at any time", anyDeath, none},
		{"of three, one is dead already", scenario{stoppers: "B", keepers: "AC", dead: "A", live: true, budget: budget{stops: 2}}, none},
		{"of three, the one that is not the keeper dies", scenario{stoppers: "AB", keepers: "C", mortals: "A", live: true, budget: budget{stops: 2, deaths: 1}}, none},
		{"of four, a rolling reboot and a death at any time", scenario{stoppers: "ABCD", keepers: "ABCD", mortals: "ABCD", inTurn: true, live: true, budget: budget{stops: 3, deaths: 1}}, none},
		{"of three, a rolling reboot beside a dead one", scenario{stoppers: "BC", keepers: "ABC", dead: "A", inTurn: true, live: true, budget: budget{stops: 4}}, none},
		{"all restart their processes beside a dead one", allRestart, none},
		{"a restart of the process, with half of the keepers lost", halfLost, none},
		{"the same with four keepers", scenario{stoppers: "B", keepers: "ACDE", mortals: "AC", noReboots: true, live: true, budget: budget{stops: 1, deaths: 2}}, none},
		{"a keeper's process crashes", scenario{stoppers: "B", keepers: "C", crashers: "C", noReboots: true, live: true, budget: budget{stops: 2, crashes: 2}}, none},
	})
}

func TestLimitsAreReal(t *testing.T) {
	run(t, []trial{
		{"of three, a keeper dies", scenario{stoppers: "B", keepers: "AC", mortals: "A", live: true, budget: budget{stops: 1, deaths: 1}}, cannotContinue},
		{"a sole keeper costs a mere restart its counter", scenario{stoppers: "B", keepers: "A", mortals: "A", noReboots: true, live: true, budget: budget{stops: 1, deaths: 1}}, cannotContinue},
		{"of three, either keeper may not suffice", scenario{stoppers: "B", keepers: "AC", victims: "B", without: takesMajority, budget: budget{stops: 1, images: 1, restores: 1}}, twoProcesses},
		{"all reboot at once", scenario{stoppers: "BCD", keepers: "BCD", live: true, budget: budget{stops: 3}}, cannotContinue},
	})
}

// The design that lost keeps one token in the first range.
func TestTokenInTheFirstRange(t *testing.T) {
	run(t, []trial{
		{"is safe for one of its voters", scenario{stoppers: "B", keepers: "F", firstRangeVoters: "ABC", crashers: "B", mortals: "A", victims: "B", tornImages: true,
			budget: budget{stops: 2, crashes: 1, deaths: 1, images: 1, restores: 1, holds: 1}}, none},
		{"is unsafe if it is rolled back", scenario{stoppers: "B", keepers: "F", firstRangeVoters: "ACD", victims: "BF", budget: budget{stops: 1, images: 2, restores: 2}}, twoProcesses},
		{"serves a bystander through a death", scenario{stoppers: "B", keepers: "F", firstRangeVoters: "ACD", mortals: "ACD", live: true, budget: budget{stops: 2, deaths: 1}}, none},
		{"fails a bystander without a quorum", scenario{stoppers: "B", keepers: "F", firstRangeVoters: "ACD", mortals: "AC", live: true, budget: budget{stops: 1, deaths: 2}}, cannotContinue},
		{"fails one of three voters beside a dead one", scenario{stoppers: "B", keepers: "F", firstRangeVoters: "ABC", dead: "A", live: true, budget: budget{stops: 1}}, cannotContinue},
		{"serves when all restart their processes", scenario{stoppers: "ABC", keepers: "F", firstRangeVoters: "ABC", noReboots: true, live: true, budget: budget{stops: 3}}, none},
	})
}
