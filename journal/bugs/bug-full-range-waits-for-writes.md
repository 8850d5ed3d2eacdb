# A full range waits if its writes in flight pass the leeway

This bug is open.

It is fixed unless a node is also down.

**Found by** the fixer of [the case of small writes](bug-put-in-flight-stopped-a-full-range.md), who left it.

**How it showed.** The disks filled while writes were on their way to the followers. If those needed over a quarter of what was free, their range served no current read or delete until a follower had room.

**The cause.** A follower whose disk is spent takes no data beyond that leeway, and every later entry waits behind the one that it refused. A larger leeway would only move the bound.

**The fix.** Those writes are not committed, and need never be. Once nothing has committed for two seconds, the leader asks the exhausted follower with the longest log to stand (`raftgroup/shed.go`).
That is an ordinary election, so it cannot lose a committed entry, and the winner's log replaces the tail.

**The cost.** An election, after which the writes that were in flight are refused for want of room.

**What is left.** If the third node is down, the follower needs the leader's vote, and the leader's log is longer.
The range could serve its other keys only by committing entries out of order, which was not built.

**The test** is `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent`. `TestPutBeyondTheLeewayDoesNotStopARangeThatAlsoLacksANode` is expected to fail. Neither uses real processes.

**An attempt at the rest, which was taken out** (ca9f5ebe). After ten seconds the leader gave the follower its own vote, though its own log was longer. It demanded only all that it had committed, and all that it had from earlier terms.
The argument was that only a leader counts the entries of its own term. That passed the expected failure, the scripts and 200 seeds. A first version, which voted after two seconds, failed the script `full_disk_needed`.

A second reader found no flaw in the argument, and still took it out. It is an exception to Raft's rule for votes, which the models of returning disks and witnessed reads assume, and it had not run on real processes.
It also helped only until the leader restarted, since a new leader cannot tell whether the absent node had helped to commit those writes. That was too little to gain for a risk to committed data.
