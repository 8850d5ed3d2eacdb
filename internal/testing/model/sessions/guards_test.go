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
	openBeforeLock             = newGuard("a session opens before it locks", "a transfer with every fault")
	onlyAddsShare              = newGuard("only adds share a timestamp", "hot keys")
	unknownSessionCannotCommit = newGuard("a session that its home does not know cannot commit", "a transfer with every fault")
	partNeedsLock              = newGuard("a part needs a lock", "a transfer with every fault")
	writeRaisesClosed          = newGuard("a part that wrote raises the closed timestamp to its own", "a busy key")
	oneStepForKey              = newGuard("a key has one step under way", "one payment")
	stepIsAnsweredByKey        = newGuard("a step is answered key by key", "a transfer with every fault")
	endUnlocksOnlyKeysAsked    = newGuard("an End unlocks only the keys that were asked about", "a transfer with every fault")
	refusalIsUnknown           = newGuard("a refused Commit has an unknown outcome", "a transfer with every fault")
	declinesAreRecorded        = newGuard("a decline is recorded", "a decline and a deposit")
	splitCarriesLocks          = newGuard("a split carries locks", "a transfer with every fault")
	splitCarriesSessions       = newGuard("a split carries sessions", "a transfer with every fault")
	mergeCarriesLocks          = newGuard("a merge carries locks", "a transfer with every fault")
	mergeCarriesSessions       = newGuard("a merge carries sessions", "a transfer with every fault")
	snapshotCarriesLocks       = newGuard("a snapshot carries locks", "a transfer with every fault")
	snapshotCarriesSessions    = newGuard("a snapshot carries sessions", "a transfer with every fault")
)

var (
	both, audit   = [nKeys]use{writes, writes}, [nKeys]use{reads, reads}
	first, second = [nKeys]use{writes}, [nKeys]use{unused, writes}
	getFirst      = call{kind: currentRead, uses: [nKeys]use{reads}}
	getSecond     = call{kind: currentRead, uses: [nKeys]use{unused, reads}}
	apart         = [nKeys]int8{0, 3}
)

var long = flag.Bool("long", false, "search the long scenarios too")

var scenarios = slices.Concat(exclusiveScenarios, ledgerScenarios, addScenarios, orderedScenarios, lineScenarios)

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

var (
	forth, back = [nKeys]use{debits, writes}, [nKeys]use{writes, debits}
	onward      = [nKeys]use{unused, debits, writes}
	payment     = call{uses: [nKeys]use{debits, writes, writes}, named: true}
	fee         = call{uses: [nKeys]use{debits, unused, writes}, named: true}
	getThird    = call{kind: currentRead, uses: [nKeys]use{2: reads}}
)

func (c call) in(session int) call { c.session = session; return c }

// ledgerScenarios have exclusive locks too, with floors and a third key.
var ledgerScenarios = []scenario{
	{name: "one payment", opening: one, closed: apart, calls: []call{payment}, budget: budget{leaderChanges: 1, suspicions: 1, yields: 1}},
	{name: "a transfer and a write, reshaped", long: true, opening: one, closed: apart, calls: []call{{uses: forth}, {kind: plainWrite, uses: second}}, budget: budget{leaderChanges: 1, suspicions: 1, reshapes: 2}},
	{name: "an audit with faults", long: true, closed: apart, calls: []call{{uses: audit}, {kind: plainWrite, uses: first}, {kind: plainWrite, uses: second}}, budget: budget{leaderChanges: 1, suspicions: 1, yields: 1}},
	{name: "hot keys", opening: one, calls: []call{{uses: forth}, {uses: forth}, {uses: back}}, budget: budget{suspicions: 1}},
	{name: "a decline and a deposit", long: true, calls: []call{fee, fee.in(1), {kind: plainWrite, uses: first}}, budget: budget{suspicions: 2}},
	{name: "a locked house and gets", long: true, opening: one, calls: []call{{uses: forth}, {uses: onward}, getFirst, getThird}, budget: budget{suspicions: 1}},
	{name: "three gets", long: true, opening: [nKeys]int8{2}, calls: []call{{uses: forth}, {uses: forth}, getFirst, getSecond, getFirst}, budget: budget{suspicions: 1}},
	{name: "a payment with every fault", long: true, opening: one, joined: true, calls: []call{payment}, budget: budget{leaderChanges: 1, suspicions: 1, reshapes: 2, leaps: 1}},
	{name: "a house and copies", long: true, opening: one, calls: []call{{uses: forth}, {uses: onward}}, budget: budget{leaderChanges: 2, suspicions: 1, reshapes: 1}},
	{name: "a payment repeated in one session", long: true, opening: [nKeys]int8{2}, calls: []call{payment, payment}, budget: budget{leaderChanges: 1, suspicions: 1, leaps: 1}},
	{name: "rivals", long: true, opening: one, calls: inTurn(forth, back), budget: budget{leaderChanges: 1, suspicions: 2, yields: 1, reshapes: 1}},
	{name: "rivals and an audit", long: true, opening: one, calls: append(inTurn(forth, onward), call{uses: [nKeys]use{reads, unused, reads}}), budget: budget{suspicions: 2}},
	{name: "a payment repeated at another node", long: true, opening: [nKeys]int8{2}, calls: []call{payment, payment.in(1)}, budget: budget{leaderChanges: 1, suspicions: 2}},
	{name: "a fee repeated and reshaped", long: true, opening: [nKeys]int8{2}, joined: true, calls: []call{fee, fee.in(1)}, budget: budget{leaderChanges: 1, suspicions: 1, reshapes: 2}},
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
