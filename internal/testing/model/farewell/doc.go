// Package farewell is an executable model of R46: a store
// that stops cleanly leaves tokens with its peers, and the one start that takes them
// goes on in the old incarnation. It is all tests, and shares no code with the store.
//
// It has no Raft. A search visits every state that a scenario's faults can lead to, and
// checks what R19 needs of an incarnation: that one process at a time runs in it, on a
// disk that holds all that was ever said in it. To package recovery, such a process is
// one that was paused.
//
// Begin with protocol_test.go. "go test -v" prints the schedule that catches each planted
// mistake. journal/decisions/farewells.md has the rules, the results and the omissions.
package farewell
