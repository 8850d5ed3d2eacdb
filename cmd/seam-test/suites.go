package main

import "regexp"

// A suite is the tests of one variant of the build, or else a command.
type suite struct {
	name string
	// before is a shell command that runs while the suites are compiled, and must succeed.
	before string
	// command is a shell command that is the suite's only job.
	command string

	// module is the folder of the Go module whose tests these are.
	module string
	// Those of these that are set choose among its folders and tests.
	folders, notFolders, tests *regexp.Regexp
	// tag leaves only the tests that this build tag adds.
	tag string
	// flags are for the compiler, and args for the tests.
	flags, args []string
}

// suites are compiled in this order, a few at a time. "all" names every one.
var suites = []suite{
	{name: "plain", module: ".", notFolders: simulator},
	// It leaves the longest runs of models to the plain suite.
	{name: "race", module: ".", flags: []string{"-race"}, args: []string{"-test.short"}},
	{name: "lint", before: "make -j2 lint lint-modules"},
	// It has the costly assertions, which the race detector also turns on.
	{name: "sim", module: ".", folders: simulator, flags: []string{"-tags=invariants"}},
	{name: "system", module: ".", tag: "system"},
	// The search of a payment's salvages in which two ranges lose entries.
	{name: "salvages", module: ".", folders: re(`/salvage$`), tests: re(`^TestEveryStateOfAPaymentIsSettledSafely$`), args: []string{"-lossy-ranges=2"}},
	{name: "bench", module: "bench"},
	{name: "containers", module: "deploy/containers"},
	{name: "clients", before: "make lint-clients", command: "make test-clients"},
	{name: "build", command: "make build"},
}

var simulator = re(`^internal/testing/sim(/|$)`)

func (s *suite) hasFolder(folder string) bool {
	return (s.folders == nil || s.folders.MatchString(folder)) && (s.notFolders == nil || !s.notFolders.MatchString(folder))
}

// A rule says what some tests need of the machine.
type rule struct {
	// match is tried on "SUITE FOLDER TEST", where TEST may be "TEST/CASE". For a command it is tried on "SUITE".
	match *regexp.Regexp
	size  size
	// atOnce is the most tests that a job plays side by side. It never plays more than it has cores.
	atOnce int
	// patient tests never look at the clock or wait for a disk, so they may run in the time that others leave.
	patient bool
}

// The first rule that matches a test holds. journal/decisions/length-of-ci.md has the measurements.
var rules = []rule{
	// A storm must serve enough to be judged, so it shares its cores only with fillers. Even under the race detector,
	// these leave half of a slot unused, but for the two of backups, which need not serve any amount.
	{match: re(`^race \S+/chaos TestScenarios/(backup|backup-places|dated-ids|dead-coordinators|deposed|failover|fold|fold-one-down|forgetful\S*|large-values|reboot-in-turn|restart|salvage-reboot|snapshot|span-queues|spilled-ids|wide)$`), size: slot, atOnce: 1},
	// These are the ones that need the most, and those whose overload is at its largest only from eight cores on.
	{match: re(`^race \S+/chaos Test(Storm|Progress|Scenarios|Watching)`), size: twoSlots, atOnce: 1},
	{match: re(`/chaos Test(StormOfThreeNodes|LongStorms|LongScenarios/bank|StatusTellsOfLinks)`), size: twoSlots, atOnce: 1},
	{match: re(`/chaos `), size: slot, atOnce: 1},
	// These measure what their cores can carry, and then count on it.
	{match: re(`^system \S+/clienttest `), size: twoSlots, atOnce: 1},
	// These flood a cluster, which must still answer in time, or they compile a program.
	{match: re(`^system \S+ Test(Limited|Reader|Silent|Stranger|\w+CannotFill|YCSB)|^system \S+/baselines `), size: slot, atOnce: 1},
	// These keep their cores busy, and would starve a neighbor that had no priority.
	{match: re(`^\S+ \S+/(testing/(sim|model)\S*|placement|eval|raftgroup|kv/salvage) `), size: slot, atOnce: 4, patient: true},
	{match: re(`/mvcc Test(RefusalIsNever|DiskMayFill|InstallIsAtomic|KeyAndMarkers|RemainsHave|BadPageFailsARead|DirectScanAgrees|ScansThatSkip)`), size: slot, atOnce: 4, patient: true},
	{match: re(`^\S+ \S+/(baselines|mvcc|store) `), size: slot, atOnce: 4},
	// The rest mostly wait.
	{match: re(`^(plain|race|system) `), size: halfSlot, atOnce: 4},
	// This is for the other modules, and for commands.
	{match: re(``), size: slot, atOnce: 4},
}

// divisible matches the tests whose cases are independent, so that each can be a job.
var divisible = re(`/chaos Test(Scenarios|LongScenarios|LongStorms)$`)

var re = regexp.MustCompile
