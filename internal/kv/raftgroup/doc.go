// Package raftgroup is one replica's part in its range's Raft group. It elects, replicates
// and commits. It does not look at the data, and decides no change to the range.
//
// It is Raft with pre-votes, learners, joint configurations and leadership transfer. This essay assumes
// the Raft paper, and the rules (R19 and so on) of docs/architecture.md. It says what the code claims, and where to check that.
//
// # The parts
//
// A [Group] holds five parts. Each has the files that begin with its name, and uses only the parts below it in this list.
//
//	Elector      the term, and who leads in it: watching the leader, campaigning and voting
//	Replicator   a leader's followers: what each is sent, and what enough of them have stored
//	Tally        whether some votes or acknowledgements are a quorum
//	Config       who the members are, and whose words count in full
//	Log          the entries, the term and the vote, and how far they are committed, synced and applied
//
// A part may read the fields of those below it, but sets only its own. Just three calls go upward: the Elector announces a new
// role, and the Replicator has the group send a frame or halt. The Group's own files are what involves several parts.
// step.go takes messages, follow.go takes a leader's entries, propose.go makes them, apply.go hands them to the replica,
// install.go takes a snapshot, and phase.go starts and stops it all. A [Link] carries the appends of many groups at once.
//
// Nothing here has a thread or does its own writing. The [Host] is a worker, which gathers the log's writes and the messages of all its
// groups, and the [Owner] is the replica. A group belongs to that worker, but for the methods that say otherwise.
//
// # One write
//
//  1. Group.Advance asks the replica for its writes, and Group.propose appends them to the Log.
//  2. Replicator.sendEntries sends the entry at once, while the leader's own disk is still syncing it.
//  3. On a follower, Group.takeAppend logs it. The host holds the answer until the log is synced.
//  4. Replicator.countAcks commits it, once the Tally finds a quorum and the leader's own log is synced.
//  5. Each replica applies it, by [Group.Next] and [Group.Take]. Followers hear of the commit with a later frame.
//  6. Log.truncate drops it, once the engine no longer needs it and no follower is owed it.
//
// # Why it is safe
//
// A term has one leader at most. Elector.answerVote grants one vote in a term, and Log.promise logs it before the answer
// can leave (R34). A candidate's own vote waits for the log like any other, in Elector.solicit. Any two quorums of Tally.enough meet.
//
// Two logs that have the same entry agree up to it. Group.takeAppend takes entries only after one that matches, and it
// skips those that it has, so a late message cuts nothing off. A sync counts only if the log was not cut meanwhile, in Log.synced.
//
// A leader has every committed entry. Elector.upToDate refuses a candidate with an earlier log. Replicator.countAcks commits an entry of
// an earlier term only with one of its own, which Group.beginLeading therefore appends.
//
// A change of members takes effect when it is applied, and not when it is logged, so no replica may count by members that are two changes old.
// [Group.ProposeChange] refuses a change until the last is applied, and an entry of the leader's own term too. Config.mayCampaign
// refuses a campaign while a committed change is unapplied. Each append saves the commit index, so both hold after a restart.
//
// An entry is applied only once it is committed and synced here, by Log.applicable (R34). So a replica may speak of its applied state at once.
//
// # Where it departs from the paper
//
// A disk may forget. Raft assumes that a node which returns has all that it synced, and an old copy of a disk does not. So each range
// logs its members' incarnations, and a word from any other counts only in a wide quorum (R19). Read package quorum, and then
// config_incarnation.go, tally.go and tally_survey.go. Tally.assertSafe states the rule again in a few lines.
// The same doubt is why no vote is granted twice, even to the same candidate, and why a leader forgets what a follower's earlier incarnation acknowledged.
//
// A follower may refuse an entry. Group.admit keeps a merge's Commit out of the log until this store can apply it (R8), and
// the leader then withholds it, or sends a snapshot.
//
// A commit may be learned from others than the leader, in elector_commit.go. A removed voter or a merged range stops as soon as
// anyone has applied that change, which could leave the rest with no majority to tell them.
//
// A replica that cannot apply an entry halts, and one that cannot read its data is paused and still votes. See phase.go and config_pause.go.
//
// Nothing is ticked. A follower trusts its leader for as long as the leader's store is healthy, and a leader whose followers have
// everything sets no timer, so an idle range costs nothing. A cut-off leader does not step down by itself, which
// is safe because it has no lease: each of its reads is confirmed by a majority (R2), through [Log.ConfirmsTerm].
//
// # What only decides when
//
// A bug in these can cost time, but cannot change what is committed: elector_campaign.go, elector_turns.go, elector_slow_disks.go, tally_health.go, tally_wait.go,
// and the Replicator's files on catching up, rationing, transfers and full disks.
//
// # How it is checked
//
// library_test.go gives the same messages to a Group and to etcd's Raft library, and requires the same votes, logs and commits. Package
// testing/model has the models of R19 and of links, and the simulator runs this code under faults. Most guards above have a
// mutant that takes them out, under "raft" or their rule's number in testing/mutants/table.txt.
package raftgroup
