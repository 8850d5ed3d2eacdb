# Copies of a cluster added their old state to its backups

**Who found it.** The independent test of the operator's tools.

**How it showed.** A drill started copies of the nodes' folders in a network of its own. They went on with the following job, in the real place. A restore then gave 100, where 250 had been backed up.

**The cause.** The copies have the ID of the cluster, and a job looked only for its own parents.

**The fix.** A job notes the latest time of any round that it has begun. A round that finds a later manifest than that, other than its own, writes nothing and reports it. So of two writers, the one that is behind ends its job.

**What it costs.** A cluster whose folders were put back needs a new place. If the copy writes first, it is the real cluster that stops and reports, so [the place records the fork](bug-copy-writes-first.md). A copy that had no job for the place could not tell, [until manifests had authors](bug-new-job-accepted-a-copy.md).

**The tests.** `TestAnOldCopyOfAClusterAddsNothingToItsBackups` and `TestAJobThatHasMetAnotherWriterKeepsMeetingIt`.
