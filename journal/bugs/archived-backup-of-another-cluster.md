# An archived backup was taken for the cluster's own

**How it showed.** A second reader listed the callers of `backup.Lost`, after [a withheld file had come to count as lost](backup-on-an-archived-file.md). No release had the bug.

Before release 0.3 two clusters could back up to one place. Three guards find that by reading the older manifests, and pass over one that is lost.
So once the first cluster's manifests were archived, a prune deleted its backups, a restore of the latest time loaded the second cluster's data, and the second cluster could claim the place.
In 0.3 all three had failed at the archived file.

**The fix.** A damaged file is of no use to anybody, but an archived one is. It is passed over only if the place has a claim, since a claim is made with the oldest manifest in sight, and that claim does not name another cluster.

**What is left.** If the claim is archived too, nothing shows whose it is. It is then trusted, or a rule that takes every old file would stop all backups.
That goes wrong only if a cluster of a release before 0.3 has written to the place after it was claimed.

**The test** is `TestAnArchivedBackupMayBeAnotherClusters`. The mutants are `archived-backup-of-another-cluster` and `claim-over-an-archived-backup`.
