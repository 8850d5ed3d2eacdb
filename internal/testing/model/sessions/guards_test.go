//go:build !race

package sessions

import (
	"flag"
	"slices"
	"testing"
)

// A guard is one thing that the protocol does, and that a search can be told to leave out.
type guard string

// neededIn has a scenario that fails without each guard.
var neededIn = map[guard]string{}

func newGuard(name, scenario string) guard {
	neededIn[guard(name)] = scenario
	return guard(name)
}

var (
	homeNamesSession           = newGuard("a copy of an Open revives nothing", "a transfer with every fault")
	lockExcludes               = newGuard("a lock excludes other sessions", "a span across a merge")
	grantRaisesClosed          = newGuard("a grant raises the closed timestamp", "a transfer with every fault")
	timestampAboveAllKeys      = newGuard("a timestamp is above every key's", "a transfer with every fault")
	onlyOpenSessionsCommit     = newGuard("only an open session commits", "a transfer with every fault")
	readsCommitToo             = newGuard("a batch that only reads commits too", "an audit beside writes")
	keepUntilApplied           = newGuard("a home keeps unfinished batches", "a span in one range")
	dropOnlyEarlierBatches     = newGuard("a copy of a Commit drops no later batch", "a busy key")
	unlockAfterCommit          = newGuard("parts go out after the Commit", "a transfer with every fault")
	partNamesGrant             = newGuard("a part names its grant", "a transfer with every fault")
	readRaisesClosed           = newGuard("a part that only read raises the closed timestamp", "an audit beside writes")
	unlockRaisesClosedAnew     = newGuard("a write beneath the closed timestamp raises it", "a scan beside writes")
	answerAfterUnlocks         = newGuard("the answer follows the Unlocks", "a transfer with every fault")
	endGivesKeptParts          = newGuard("an End gives the kept parts", "a transfer with every fault")
	forgetOnceApplied          = newGuard("a home forgets only what has applied", "a transfer with every fault")
	lostSessionReleasesNothing = newGuard("a lost session releases nothing", "a transfer with every fault")
	repeatLocksAllKeys         = newGuard("a repeat locks all its keys", "a repeat in one session")
	repeatNeedsLaterGrants     = newGuard("a repeat needs grants after the record", "a repeat at another node")
	writeWaits                 = newGuard("a plain write waits", "an audit beside writes")
	readWaits                  = newGuard("a current read waits", "gets")
	spanNeedsFreeMoment        = newGuard("a span is read at a moment with no lock", "a span in one range")
	resolvedStopsAtLocks       = newGuard("the resolved timestamp stops at a grant", "a transfer with every fault")
	sealFailsOnLock            = newGuard("a seal fails on a lock", "a scan with no fence")
	fenceRefusesAtOnce         = newGuard("a fence refuses a Lock at once", "two batches and a fenced scan")
	refusedStandsBack          = newGuard("a transaction that is refused gives up its other locks", "two batches and a fenced scan")
	mergeTakesClosed           = newGuard("a merge takes the later closed timestamp", "a transfer with every fault")
	locksGoWithKeys            = newGuard("locks go with their keys", "a transfer with every fault")
)

var (
	both, audit   = [nKeys]use{writes, writes}, [nKeys]use{reads, reads}
	first, second = [nKeys]use{writes}, [nKeys]use{unused, writes}
	getFirst      = call{kind: currentRead, uses: [nKeys]use{reads}}
	getSecond     = call{kind: currentRead, uses: [nKeys]use{unused, reads}}
	apart         = [nKeys]int8{0, 3}
)

var long = flag.Bool("long", false, "search the long scenarios too")

var scenarios = slices.Concat(exclusiveScenarios, addScenarios)

var exclusiveScenarios = []scenario{
	{name: "a transfer with every fault", closed: apart, calls: []call{{uses: both}}, budget: budget{leaderChanges: 2, suspicions: 1, reshapes: 2}},
	{name: "a fenced scan", closed: apart, calls: []call{{uses: both}, {kind: fencedScan, uses: audit}}, budget: budget{leaderChanges: 1, suspicions: 1}},
	{name: "a scan with no fence", closed: apart, calls: []call{{uses: both}, {kind: sealedScan, uses: audit}}, budget: budget{suspicions: 1, reshapes: 1}},
	{name: "a scan beside writes", closed: apart, calls: []call{{uses: first}, {kind: plainWrite, uses: second}, {kind: sealedScan, uses: audit}}, budget: budget{reshapes: 1, leaps: 1}},
	{name: "a scan beside a shared range", joined: true, calls: []call{{uses: first}, {uses: second, session: 1}, {kind: sealedScan, uses: audit}}, budget: budget{reshapes: 1}},
	{name: "an audit beside writes", closed: apart, calls: []call{{uses: audit}, {kind: plainWrite, uses: first}, {kind: plainWrite, uses: second}}, budget: budget{suspicions: 1}},
	{name: "gets", closed: apart, calls: []call{{uses: both}, getFirst, getSecond}, budget: budget{reshapes: 1}},
	{name: "a span in one range", joined: true, calls: []call{{uses: first}, {uses: second}, {uses: both}, {kind: currentRead, uses: audit}}},
	{name: "a span across a merge", closed: [nKeys]int8{3, 0}, calls: []call{{uses: both}, {uses: second, session: 1}, getSecond}, budget: budget{reshapes: 1}},
	{name: "a busy key", closed: apart, calls: []call{{uses: both}, {uses: first}, {kind: plainWrite, uses: first}}, budget: budget{leaderChanges: 1, suspicions: 1}},
	{name: "a repeat in one session", closed: apart, calls: []call{{uses: both, named: true}, {uses: both, named: true}}, budget: budget{leaderChanges: 1, suspicions: 1}},
	{name: "a repeat at another node", calls: []call{{uses: both, named: true}, {uses: both, named: true, session: 1}}, budget: budget{suspicions: 1}},
	{name: "two batches and a fenced scan", calls: []call{{uses: both}, {uses: both}, {kind: fencedScan, uses: audit}}},
}

func TestEveryStateKeepsThePromises(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			if s.long && !*long {
				t.Skip("it needs -long")
			}
			t.Parallel()
			m := &model{scenario: s}
			if schedule := m.search(); schedule != "" {
				t.Fatal(schedule)
			}
			t.Logf("%d states", len(m.seen))
		})
	}
}

func TestEveryGuardIsNeeded(t *testing.T) {
	for g, name := range neededIn {
		t.Run(string(g), func(t *testing.T) {
			t.Parallel()
			s := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })]
			schedule := (&model{scenario: s, off: g}).search()
			if t.Log(schedule); schedule == "" {
				t.Error("no check fails without it")
			}
		})
	}
}
