// Package raftgroup is one replica's part in its range's Raft group. It elects, replicates
// and commits. It does not look at the data, and decides no change to the range.
//
// It is Raft with pre-votes, learners, joint configurations and leadership transfer. A change
// of members takes effect when it is applied, and only one is in the log at a time. Nothing
// is ticked, so an idle range is quiescent. The rules that keep Raft safe are in five files:
//
//   - term.go: terms, and who leads in one;
//   - vote.go: who may vote for whom, and who wins;
//   - append.go: what a follower takes into its log, and when that is durable;
//   - commit.go: what is committed;
//   - entry.go: what a leader may propose.
//
// The rest decides only when things happen: election.go and patience.go when to campaign,
// replicate.go and lead.go what a leader sends, snapshot.go and install.go when the log is not enough.
// To check the rule for returning disks (R19), read package quorum, and then incarnation.go,
// count.go and survey.go. phase.go has the states that a Group can be in.
//
// A Group belongs to its replica's worker, but for the methods that say otherwise.
package raftgroup
