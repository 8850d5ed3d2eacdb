# A full range waits if its writes in flight pass the leeway

This bug is open.

It is fixed wherever those writes are known not to be committed. What is left takes a node that is down, and may have helped to commit them.

**Found by** the fixer of [the case of small writes](bug-put-in-flight-stopped-a-full-range.md), who left it.

**How it showed.** The disks filled while writes were on their way to the followers. If those needed over a quarter of what was free, their range served no current read or delete until a follower had room.

**The cause.** A follower whose disk is spent takes no data beyond that leeway, and every later entry waits behind the one that it refused. A larger leeway would only move the bound.

**The fix.** Those writes are not committed, and need never be. Once nothing has committed for two seconds, the leader asks the exhausted follower with the longest log to stand (`raftgroup/shed.go`).
That is an ordinary election, so it cannot lose a committed entry, and the winner's log replaces the tail.

**If the third node is down,** the follower needs the leader's vote. After about ten seconds the leader gives it, though its own log is longer.
Raft's rule for votes protects the entries for which the voter may have been counted. Only the leader counts those of its own term, and it ends that term as it votes.
So it demands all that it has committed, and all that it has from earlier terms. It cuts no log and stores nothing new, and once it has stopped leading the usual rule holds.

A first version voted after two seconds. The script `full_disk_needed` failed, since a put was dropped for which the follower had room five seconds later. The script is as it was, and the vote became the last resort.

**The cost.** An election, after which the writes that were in flight are refused for want of room.

**What is left.** The leader may have committed the writes with the node that is down. After a restart or an election it cannot tell that from having only logged them. They may then have been acknowledged, so no fix may drop them.
The range could serve its other keys only by committing entries out of order, which was not built.

**The tests** are `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent` and `TestPutBeyondTheLeewayDoesNotStopARangeThatAlsoLacksANode`, which were expected failures, and `TestLeaderVotesAwayOnlyWhatCannotBeCommitted`.
`TestPutBeyondTheLeewayDoesNotStopARangeThatLacksANodeAndRestarts` is expected to fail. None of them uses real processes.

**An attempt at the rest, which was taken out** (ca9f5ebe). After ten seconds the leader gave the follower its own vote, though its own log was longer. It demanded only all that it had committed, and all that it had from earlier terms.
The argument was that only a leader counts the entries of its own term. That passed the expected failure, the scripts and 200 seeds. A first version, which voted after two seconds, failed the script `full_disk_needed`.

A second reader found no flaw in the argument, and still took it out. It is an exception to Raft's rule for votes, which the models of returning disks and witnessed reads assume, and it had not run on real processes.
It also helped only until the leader restarted, since a new leader cannot tell whether the absent node had helped to commit those writes. That was too little to gain for a risk to committed data.
