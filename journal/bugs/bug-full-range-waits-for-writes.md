# A full range waits if its writes in flight pass the leeway

This bug is open.

It is fixed where a majority answers without the leader. What is left also takes a node that is down.

**Found by** the fixer of [the case of small writes](bug-put-in-flight-stopped-a-full-range.md), who left it.

**How it showed.** The disks filled while writes were on their way to the followers. If those needed over a quarter of what was free, their range served no current read or delete until a follower had room.

**The cause.** A follower whose disk is spent takes no data beyond that leeway, and every later entry waits behind the one that it refused. A larger leeway would only move the bound.

**The fix.** Those writes are not committed, and need never be. Once nothing has committed for two seconds, the leader asks the exhausted follower with the longest log to stand (`raftgroup/shed.go`).
That is an ordinary election, so it cannot lose a committed entry, and the winner's log replaces the tail.

**The cost.** An election, after which the writes that were in flight are refused for want of room.

**What is left.** If the follower needs the leader's vote, as when the third node is down, it cannot win. The leader would have to cut its own log, which was not tried.

**The tests** are `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent`, which was the expected failure, and `TestPutBeyondTheLeewayDoesNotStopARangeThatAlsoLacksANode`, which is now.
