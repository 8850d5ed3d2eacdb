// Package recovery is an executable model of the rule for returning disks, and of
// the splits, merges and changes of members that go on around it. It is all tests,
// and shares no code with the store.
//
// The model has up to five nodes and two ranges, L and R. A scenario says which
// faults may happen and how often, and a search visits every state that they can
// lead to. In each state it checks that
//
//   - no term has two leaders, and no committed entry changes;
//   - no key has two holders on a store, or two ranges that can both write it;
//   - no leader could confirm a current read that misses a committed entry, and no
//     caller could by a witness (witness_test.go);
//   - left alone, the stores can again write and read every key, and can do so too
//     if they all lose power first, unless a range still counts on a store that is gone.
//
// Begin with quorum_test.go, which is the rule, and guards_test.go, which takes out
// each clause in turn. sync_test.go tells what is written from what is synced.
// "go test -v" prints the schedule that breaks each. "make model"
// runs the long searches. journal/decisions/recovery-model.md has the results and the omissions.
package recovery
