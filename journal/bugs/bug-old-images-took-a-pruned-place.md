# Old images took over a place that had been pruned

**Found by** the independent test of the operator's tools.

**How it showed.** The real cluster was lost, and images from before the last prune were started with the place in reach. They wrote their old state as the latest backup, with no fork. The next prune deleted every real backup.

**The cause.** Their round missed its parents, and was given up before it looked for other writers. The next round took everything up to the first one's time for the job's own.

**The fix.** [Authors](bug-new-job-accepted-a-copy.md) do not depend on those times. For the sake of ef3e152a's manifests, which have none, a round also looks for other writers before it reports lost files. It costs nothing.

**The test.** `TestCopyWhoseParentsWerePrunedRecordsAFork`.
