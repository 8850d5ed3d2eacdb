# Large values after many small ones were never freed

**Found by** [a reviewer](../reviews/attack-on-log-7-and-value-files.md), by reading.

**How it would show.** A range has 2,049 small entries and then large values. It is deleted, moved away or replaced by a snapshot, and its value files stay for good, even on a full disk.

**The cause.** Only the count of dead bytes starts a tally. A wide clearing reads its first 2,049 entries and takes the rest to be alike, so here it counted none.

**The fix.** A clearing that has read only a part says so, in a note that outlasts a restart. While the store is quiet or its disk is nearly full, each `Reclaim` then adds an eighth of a buffer to the count, until a tally has found the truth.
So a small store looks at once, and a large one seldom.

**What was not done.** Reading the whole span would give the exact count, but would hold up a worker for every key of the range. A tally after each wide clearing would read all of a node's keys for each replica that leaves it.

**The test.** `TestClearingFreesLargeValuesThatFollowManySmallOnes`.
