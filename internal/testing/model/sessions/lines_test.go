//go:build !race

package sessions

import "slices"

// A line is a put whose key holds a sequence number or the commit time. Key 0 is the account. Keys 1 and 2 are its
// statement, in two ranges, and to lock both is to lock a span.

// turnOfPage is the last commit time that falls in key 1.
const turnOfPage = 5

// lineFor returns the key of a call's line, or 0 if it has none.
func (c call) lineFor(account value, at int8) int8 {
	switch {
	case !slices.Contains(c.uses[:], line):
		return 0
	case c.byTime && at <= turnOfPage, !c.byTime && account == value{}:
		return 1
	}
	return 2
}

// choosing returns a call's uses once its line is known.
func (c call) choosing(chosen int8) [nKeys]use {
	for k, u := range c.uses {
		if u == line && k == int(chosen) {
			c.uses[k] = writes
		} else if u == line {
			c.uses[k] = unused
		}
	}
	return c.uses
}

// leavesOut reports whether a key lies beneath the part of the statement that a call locks.
func (m *model) leavesOut(co *coordinator, c call, k int) bool {
	return c.uses[k] == line && (m.off == lineIsLocked || c.guesses && k == 1 && !co.exact[k])
}

var (
	lineIsLocked        = newGuard("a line needs a lock of its own", "lines by number")
	timestampAboveLines = newGuard("a timestamp is above the statement's grants", "lines by time")
	wrongGuessWidens    = newGuard("a line outside the locked span waits for a wider one", "a wrong guess")
)

var statement = [nKeys]use{writes, line, line}

var lineScenarios = []scenario{
	{name: "lines by number", closed: apart, calls: []call{{uses: statement}, {uses: statement}, {kind: sealedScan, uses: audit}}},
	{name: "lines by time", closed: [nKeys]int8{0, 2}, calls: []call{{uses: statement, byTime: true}, {uses: statement, byTime: true}, getThird}, budget: budget{leaps: 1}},
	{name: "a wrong guess", closed: apart, calls: []call{{uses: statement, guesses: true}, {kind: plainWrite, uses: second}}, budget: budget{leaderChanges: 1, suspicions: 1, reshapes: 1}},
	{name: "lines from two sessions", long: true, calls: []call{{uses: statement}, {uses: statement, guesses: true, session: 1}}, budget: budget{suspicions: 1}},
}
