// Package guesses searches every state of a small model of R44: keys that hold a sequence number or the commit time.
// journal/decisions/computed-keys.md has the rules.
//
// An account is in one range and its statement in another. Two sessions lock any keys at all, and choose any time, so no
// guess can be worse. Each pays from the account, by number or by time. Beside them a plain write takes a line's key
// or deletes the account, a feed resolves the statement's range, and locks are given up at any moment.
//
// A payment must do what it would do alone as it commits: its line has the account's next number or its own timestamp, and it is
// declined only if that key has a value. Each key's timestamps rise, and nothing is written at or below a resolved timestamp.
//
// Each guard is also taken out in turn. It has only tests, and shares no code with the coordinator.
// Package sessions has what it leaves out: how a batch commits, and how its locks are recovered.
package guesses
