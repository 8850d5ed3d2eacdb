# A prune deleted what a running restore needed

**Found by** the independent test of prunes, as a lead.

**How it showed.** A scheduled prune ran during a restore of the oldest time. The restore failed on a missing file, and that time was gone for good.

**The cause.** A prune reads only the place, where a restore left no trace.

**The fix.** A restore leaves an empty file `restoring-T-…` in the place, and a prune keeps that time and says so. The file goes when the restore ends or is refused. It stays for a day if the restore is interrupted, so that it can be run again.

**The cost.** A restore now writes to the place. It goes on [if it may not](bug-prune-beside-a-read-only-restore.md).

**The tests.** `TestPruneSparesWhatAnUnfinishedRestoreNeeds` and `TestPruneSparesAHeldTimeForADay`.
