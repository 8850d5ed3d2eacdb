// Package raftgroup is one replica's part in its range's Raft group, and the only code
// that touches the Raft library. It elects, replicates and commits. It does not look at
// the data, and decides no change to the range.
//
// The library is never ticked, and never sees a snapshot. Elections, heartbeats and commit
// notices are driven from here, so that an idle range can be quiescent. These are all the
// messages and errors that the library is given which no peer sent:
//
//   - a vote or an acknowledgement that was held back until it counted (count.go);
//   - an empty append, to say that an entry is committed (commit.go);
//   - a heartbeat in place of a commit notice (follow.go);
//   - a heartbeat's answer, and ErrCompacted, to pace a follower's catching up (replay.go).
//
// And these are sent in its name: heartbeats (lead.go), an append that probes the start of
// the log (snapshot.go), and the acknowledgement of a snapshot (install.go).
// To check the rule for returning disks (R19), read package quorum, and then incarnation.go,
// count.go and survey.go. phase.go has the states that a Group can be in.
//
// A Group belongs to its replica's worker, but for the methods that say otherwise.
package raftgroup
