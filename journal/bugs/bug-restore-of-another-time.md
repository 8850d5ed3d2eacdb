# A restore opened a cluster at another time than it was asked for

**How it showed.** A restore of an earlier time was interrupted, and then run without `--at`, which means the latest. It finished the earlier time, opened the cluster and succeeded.
And `--at -10m` could not be run again, since it means another time by then. The error said that only a new cluster would do.

**The cause.** A run without `--at` took any earlier time that the cluster had begun for that of an earlier run of the same command, whose backup had gone on since. The cluster does not record what was typed.

**The fix.** The command never changes the time. If the cluster has begun another, it names that, and the `--at` that goes on with it. An interrupted run prints the same.
The test is `TestInterruptedRestoreGoesOnOnlyAtItsOwnTime`.
