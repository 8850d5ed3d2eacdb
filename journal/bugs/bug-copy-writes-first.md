# The backups of copies that wrote first were restored as the real ones

What is left of this bug is [outside the fault model](../../docs/guarantees.md#outside-the-fault-model): the manual forbids copies to reach the place.

What is left (`copy-writes-first`) is that the first to write keeps the place. No rule can change that.

**Who found it.** The independent test of the fixes to backups.

**How it showed.** The nodes were stopped, and their folders copied. A drill started the copies before the real nodes came back, and could reach the backups. The real job then failed, and a restore gave the drill's state with no warning. A prune would have deleted the last backups of the real state.

**The cause.** [The check for copies](bug-copies-back-up-to-the-real-place.md) lets the first writer win, and the place kept no trace of the second.

**Why no rule can choose.** Take two sets of disk images of one moment, and start one set and then the other. Which set the operator calls real changes no byte that either can read. New addresses or copied files are signs of a move as much as of a drill.

**The fix.** The job that finds the place taken leaves a file `fork-T` there, with the last time that both shared, before it fails. A restore of any later time then refuses, and names both choices: `--at T`, or `--past-fork`.
`prune` and `verify` fail, and `list` warns, until the operator deletes the file. So both histories are kept, one in the place and one in the cluster whose job says that it needs a new place, and neither is taken for the other.

The independent test of this fix found a gap. A copy that had no job yet could slip a slow first backup among the real ones, since a first round did not look for other writers.
It now fails if the place has any later manifest (`TestFirstBackupGivesWayToALaterOne`).
At first such a round recorded no fork. Another independent test copied the folders during the first backup, so that the real job was the one to fail, and a restore gave the copy's data unasked. It now records one like any other, and that test demands it.
Two more gaps were [a new job, and a race](bug-new-job-accepted-a-copy.md). There was also [a false fork](bug-slow-alias-forked-a-place.md).

Until the second copy has tried to back up, the first is all that the place can know of, just as after a move.

**The cost.** A drill that comes second, and so did no harm before, now also stops prunes and plain restores until the file is deleted.

**The test** is `TestBackupsOfCopiesThatWroteFirstAreNotRestoredUnasked`. Its forerunner required the real cluster to keep the place, which is the choice that no rule can make.
That test, `TestCopiesThatBackUpFirstLeaveThePlaceToTheRealCluster`, stayed as the expected failure `copy-writes-first`, until [it was deleted](../reviews/changed-fault-tests.md#edges-of-the-fault-model).
