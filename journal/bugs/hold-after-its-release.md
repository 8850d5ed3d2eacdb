# A restore's hold could land after its release

**Found by** the independent test of the fixes to backups, by reading.

**How it showed.** In a unit test, one node's mount was slow, so another took the hold and released it. The first one's file then appeared, and would have kept old backups from a prune for a day.

**The cause.** No context ends a write to a folder.

**The fix.** A node deletes its own file if its caller has given up by the time it is written. The file's name has the time in nanoseconds, so it is no other node's.

**The cost.** None. If that node is killed just then, the hold lapses as before.

**The test.** `TestHoldThatLandsLateChangesNothing`.
