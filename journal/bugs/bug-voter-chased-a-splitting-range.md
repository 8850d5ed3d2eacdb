# A returning voter never caught up with a range that kept splitting

## How it showed

With ranges of 8 KiB under appends, a node whose folder had been restored was not ready for 12 to 35 s, at several restarts of one run (P11, P60). It installed ten snapshots a second all that time, each of a new range.
Status called no range under-replicated, since none was behind at two looks. No answer was wrong, but the end of each run of appends had only two replicas.

## The cause

A voter that has missed a split has no replica of the right half. Its leader waits 150 ms, in case it applies the split by itself, and then sends a snapshot. The range split every 120 ms.
So each snapshot was of a range that had split again, and the voter lacked the next right half. Only a lull ended that. Any absence could begin it.

## The fix

A split by size waits while a voter's snapshot is due. The voter then applies that split from the log. It waits for at most 600 ms at a time, not after a snapshot has failed, and not if the range is 8 MiB over its limit.

## The test

`TestVoterCatchesUpWithARangeThatKeepsSplitting`, in the simulator, fails without the fix.

## What it cost, and what is left

Such a split comes later. Nothing that is stored or sent has changed. A snapshot that takes over 450 ms to begin can still be overtaken, and status still does not tell of a voter that is behind in one short-lived range after another.

## A second reader

It holds with a write every 3, 8 and 30 ms, with keys that fall as well as rise, and with a restored disk: the voter had the busy range at each of 180 looks. The wait is bounded for each snapshot, and a split by hand does not wait.
By reading, a voter whose round trip is longer than the time between splits is not known to need a snapshot until too late. [A later review](../reviews/review-of-raft.md#a-slow-voter-and-a-range-that-keeps-splitting) measured that: it trails by about the time of one snapshot. No test was changed.
