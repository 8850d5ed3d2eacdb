//go:build !race

package sessions

var (
	addLockExcludesExclusive       = newGuard("an add lock excludes an exclusive one", "two payers")
	exclusiveExcludesAddLock       = newGuard("an exclusive lock excludes an add lock", "two payers")
	ownLockOfOtherKindIsBusy       = newGuard("a session's own lock of the other kind is busy", "late copies of add locks")
	onlyQuietAddsShare             = newGuard("only quiet adds run under an add lock", "adds and totals")
	writeWaitsForAddLocks          = newGuard("a plain write waits for add locks", "adds beside plain calls")
	allowanceCountsOthers          = newGuard("an allowance counts those of other holders", "two payers")
	allowanceCountsDeferred        = newGuard("an allowance counts deferred adds", "floors that differ")
	allowanceKeepsOthersFloors     = newGuard("an allowance keeps the floors of other holders", "a late floor")
	allowanceMayBeNegative         = newGuard("an allowance may be negative", "an overdrawn account")
	negativeAllowanceSparesNothing = newGuard("a negative allowance spares nothing for others", "an overdrawn account")
	repeatedLockChangesNothing     = newGuard("a repeated Lock changes nothing", "a late floor")
	addsStayWithinAllowance        = newGuard("adds stay within the allowance", "two payers")
	lockHasHoldersFloor            = newGuard("an add's floor is no higher than its lock's", "floors that differ")
	shortIsNoDecline               = newGuard("a short allowance declines nothing", "two payers")
	foldWaitsForEarlierGrants      = newGuard("an add is deferred behind earlier grants", "a lost home")
	bareUnlockFolds                = newGuard("a bare Unlock makes versions too", "two payers")
	equalTimestampsShareVersion    = newGuard("adds at one timestamp share a version", "adds across a merge")
	deferredAddRaisesClosed        = newGuard("a deferred add raises the closed timestamp", "two payers")
	resolvedStopsAtAddLocks        = newGuard("the resolved timestamp stops at an add lock", "two payers")
	deferredAddsGoWithKeys         = newGuard("deferred adds go with their keys", "adds across a merge")
	salvageFoldsDeferred           = newGuard("a salvage makes versions of deferred adds", "two payers")
	getNeedsGap                    = newGuard("a get needs a moment with no lock", "a house and gets")
	repeatAsksTheRanges            = newGuard("a repeat waits for older add locks", "a repeat of adds")
	answerWhileDeferred            = newGuard("a deferred add is answered", "a lost home")
	receiptNamesGrant              = newGuard("an add is known by its grant, and not by its timestamp alone", "adds across a merge")
	versionKeepsReceipts           = newGuard("a version keeps the receipts of its adds", "two payers")
)

var (
	take, give, spend = [nKeys]use{takes}, [nKeys]use{gives}, [nKeys]use{spends}
	pay, payBack      = [nKeys]use{takes, gives}, [nKeys]use{gives, takes}
	// Beside pay, payFee makes key 1 a house account.
	payFee   = [nKeys]use{unused, gives, takes}
	payOnce  = [nKeys]use{takes, gives, writes}
	giveBoth = [nKeys]use{gives, gives}
	one      = [nKeys]int8{1}
)

// inTurn gives each transaction a session of its own.
func inTurn(uses ...[nKeys]use) (calls []call) {
	for session, u := range uses {
		calls = append(calls, call{uses: u, session: session})
	}
	return calls
}

var addScenarios = []scenario{
	{name: "two payers", opening: one, closed: apart, calls: inTurn(take, pay), budget: budget{suspicions: 1, yields: 1, exclusives: 1}},
	{name: "a lost home", opening: [nKeys]int8{1, 0, 1}, calls: inTurn(pay, payFee), budget: budget{losses: 1, leaderChanges: 1}},
	{name: "adds beside plain calls", opening: one, closed: apart, calls: append(inTurn(pay), call{kind: plainWrite, uses: first}, getFirst, getSecond), budget: budget{suspicions: 1, yields: 1, exclusives: 1}},
	{name: "floors that differ", opening: one, calls: append(inTurn(take, spend), call{uses: spend}), budget: budget{suspicions: 1, yields: 1}},
	{name: "a late floor", opening: one, closed: apart, calls: inTurn(pay, spend), budget: budget{leaderChanges: 1, suspicions: 1}},
	{name: "an overdrawn account", opening: [nKeys]int8{-1}, calls: append(inTurn(give, take), call{uses: take}), budget: budget{yields: 1, exclusives: 1}},
	{name: "three payers", opening: one, calls: inTurn(take, take, take), budget: budget{exclusives: 1}},
	{name: "two payers and a credit", closed: apart, calls: inTurn(take, giveBoth, take), budget: budget{yields: 1}},
	{name: "late copies of add locks", closed: apart, calls: inTurn(take, giveBoth), budget: budget{leaderChanges: 1, yields: 1, exclusives: 1}},
	{name: "adds and totals", opening: one, calls: append(inTurn(take, give), call{uses: [nKeys]use{debits}}), budget: budget{leaderChanges: 1, yields: 1}},
	{name: "adds across a merge", opening: one, closed: [nKeys]int8{3}, calls: inTurn(pay, [nKeys]use{unused, gives}), budget: budget{suspicions: 1, reshapes: 2}},
	{name: "a repeat of adds", opening: [nKeys]int8{2}, calls: []call{{uses: payOnce, named: true}, {uses: payOnce, named: true, session: 1}}, budget: budget{suspicions: 1}},
	{name: "a house and gets", opening: [nKeys]int8{1, 1}, closed: apart, calls: append(inTurn(pay, [nKeys]use{unused, takes, gives}), getFirst, getSecond, call{kind: plainWrite, uses: [nKeys]use{2: writes}})},
	{name: "rival payers with faults", long: true, opening: one, calls: inTurn(pay, payBack), budget: budget{leaderChanges: 1, suspicions: 1}},
	{name: "rival payers and a fast clock", opening: one, calls: inTurn(pay, payBack), budget: budget{yields: 1, leaps: 1}},
	{name: "a house and an audit", long: true, opening: [nKeys]int8{1, 0, 1}, closed: [nKeys]int8{2: 3}, calls: inTurn(pay, payFee, [nKeys]use{reads, reads, reads})},
	{name: "adds and a fenced scan", opening: one, calls: append(inTurn(pay, [nKeys]use{unused, gives}), call{kind: fencedScan, uses: audit})},
}
