# A salvage said that no write was missing up to a time that came after every lost one

**Found by** the independent test of salvage.

**How it showed.** Three voters were put back on old copies, and served until a fourth node returned. The salvage listed the span, but its `until` was the copies' last write, 6 to 12 s after an acknowledged write that they lacked.

**The cause.** `until` was the replica's closed timestamp, whatever the verdict. That holds for a replica that is only behind. Copies that have served have a hole in the midst of their history.

**The fix.** `planner.complete` gives 0, which is shown as "any time", unless the replica is merely behind: so not when the cluster is outdated, a majority has missed a change, the range was loading, or its replicas differ or failed a check.
The same number begins the doubt in the restored range, so repeats there are now unknown too. The time at which the copies were made would be a better bound, but no disk records it.

**What it cost.** Old copies that never served, of a range that has split or moved since, also say "any time".

**The tests** are `TestOnlyAReplicaThatIsMerelyBehindSaysUntilWhenItIsComplete` and `TestSalvageDoubtsOldCopiesThatNoNodeAloneKnowsToBeOld`. The mutant is `hole-in-the-history`.
