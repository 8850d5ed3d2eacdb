# On slow disks, a reader's fences stopped the writers

This is fixed. It came in with [the longer fences for slow disks](bug-scans-on-slow-disks.md), and cost time and no data (P45).

**How it showed.** In the simulator, a reader asked for a fence every 900 ms, and lied about its scan's age. One writer put a key over and over for four minutes.

| syncs | puts with no reader | beside the reader | longest gap | with the fix | longest gap |
| --- | --- | --- | --- | --- | --- |
| 1 s | 226 | 34 | 47 s | 107 | 14 s |
| 2 s | 92 | 2 | 193 s | 46 | 29 s |

**The cause.** The writers are owed as long as they waited, up to the longest that a fence may last. Each new fence worked that bound out afresh. A disk forgets its syncs after ten seconds,
so a fence that kept it idle for so long made it pass for quick. The wait then ended with one second owed, which was less than the next write needed, and that write showed the disk to be slow again.

**The fix.** The bound that a wait has been given stands until it ends (`replica/fence.go`).

**The test** is `TestFencesLeaveWritersHalfTheTimeOnSlowDisks`, which failed without the fix. It later stopped catching the mutant `slow-fences-owed`, so `TestWritersAreOwedALongWaitThoughTheDisksWereIdle` tests the rule by itself.

**The cost.** If the disks mend during such a wait, it still runs to its end.
