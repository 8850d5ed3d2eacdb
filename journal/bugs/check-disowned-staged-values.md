# `seam check` reported a sound snapshot's value files

**Found by** [a reviewer](../reviews/attack-on-log-7-and-value-files.md), by reading.

**How it would show.** While a store received a snapshot of more than a few megabytes, its audit said "staged file VALUES-… has no owner".

**The cause.** A staged file's owner is told from the start of its name. A value file's seal depends on its name, so it has its final one from the first.

**The fix.** A value file counts as owned while any snapshot is staged. One that is left behind shows once there is none.

**The test.** `TestValueFilesOfASnapshotHaveAnOwnerUntilItEnds`.
