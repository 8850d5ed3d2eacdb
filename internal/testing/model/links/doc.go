// Package links searches every state of a small model of R40: that a number on a link means one message of plain Raft.
//
// A leader's worker sends a follower's the appends of two ranges. Each append, acknowledgement and notice is a packet of
// its own, which stays in the network for good, so it may be lost, repeated or late, however frames would group it.
// Either store may restart, the follower on an empty disk too, and each may go back to believing in a boot that has
// ended. A range may change its term and lose its tail, send a snapshot, or get a new replica, as after a move or a merge.
// The follower may refuse an append, or take only part of it.
//
// Two things must hold in every state:
//
//   - What a leader counts for a replica was on that replica's disk, in the process that it is counted for.
//   - What a follower commits is committed.
//
// Each guard is also taken out in turn, and the search must then find a violation. Elections, and what
// makes a quorum, are as in plain Raft, and package recovery searches those. It has only tests.
package links
