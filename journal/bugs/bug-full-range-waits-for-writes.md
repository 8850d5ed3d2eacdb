# A full range waits if its writes in flight pass the leeway

This bug is open.

It is fixed unless a node is also down, has just rebooted or has no byte free.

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

## With every node up

The last independent check of the promises found two more cases on real processes, each in two runs. In both, reads and deletes failed until space was freed by hand. No fix was tried, and neither has an expected failure.

- **A follower reboots before the tail is shed** (`full-range-waits-after-a-reboot`). By reading, its vote counts only once its return is committed, and that entry is behind the tail. After a plain restart, a delete took under 2 s in 6 rounds of 6.
- **With five replicas, one of the full disks has no byte free.** The leader probably keeps choosing that follower, which cannot write. That was not traced.
