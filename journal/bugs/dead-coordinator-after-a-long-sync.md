# After one long sync, a dead coordinator kept its locks for three times as long

It cost time and no data, and had nothing to do with add locks.

**How it showed.** In one run of `dead-coordinators` on a crowded machine, one of 300 held others up for 789 ms. All the rest took about 160. The nodes' logs were not kept, and the seed did not show it again.

**The cause.** A leader left a lock alone for 150 ms, or for three syncs of its majority if that was longer. It goes by the longest of the last three syncs, and nothing syncs while everybody waits for the lock.
So one sync of 260 ms gives 780. The simulator shows just that. It is the only cause that was found to fit, and is not proved to be that run's.

**The fix.** The first reminder goes out after 150 ms, since a coordinator that is alive answers it without a disk. The time that it has to answer, and the time to the next reminder, still allow for slow disks.

**The test.** `TestDeadCoordinatorIsFoundAsSoonAfterALongSync`. `TestSlowDisksDoNotHaveALiveTransactionEnded` is unchanged.
