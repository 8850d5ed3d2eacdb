# A backup never returned once a follower's place had been moved aside

**Who found it.** The independent test of the fixes to backups.

**How it showed.** A script moved the place aside, and ran `seam backup --follow --detach` again. It waited for good.

**The cause.** A following job [waits for an empty place](bug-backup-to-one-nodes-own-disk.md), and the command waited with it.

**The fix.** The command claims the place again, and the job begins anew once most nodes see it. A lone node has no witness, so there the command fails at once, and names `seam backup stop`.

**What it costs.** Such a script needs `seam backup stop` on a cluster of one node.

**The tests.** `TestACommandBeginsAnewWhereAFollowersPlaceWasMovedAside` and `TestFollowingWaitsForAMissingMountAndLeavesNoGap`.
