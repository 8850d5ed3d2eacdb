// Package sessions is an executable model of the transaction protocol, with the plain reads, writes and
// scans that meet its locks. It is all tests, and shares no code with the store.
//
// There are three keys, of which two may share a range, and three sessions. Each range is one ideal log, so a change of leader
// can only lose an answer or leave a copy of a step on its way. A search visits every state of a scenario, and checks that
//
// - every transaction and plain write gets the answer of a store that runs it alone as it commits, and a request ID applies once;
// - every read returns what that store held at some moment of the call;
// - a key's timestamps follow that order, and nothing is written at or below a resolved timestamp;
// - an acknowledged write is in its own range, and a salvage of sound ranges would find whole transactions;
// - with no timer at all, scans and transactions do not deadlock, and a scan that keeps its fences needs one attempt.
//
// It also has add locks and their tickets (adds_test.go, tickets_test.go and journal/decisions/add-locks.md), and a design that was not chosen, a lock on a span for
// keys that hold a sequence number or the commit time (lines_test.go and journal/decisions/computed-keys.md).
//
// The long scenarios need -long. guards_test.go takes out each guard in turn,
// and "go test -v" prints the schedule that then breaks a check.
// journal/decisions/locks-in-the-ranges.md has the results and the omissions.
package sessions
