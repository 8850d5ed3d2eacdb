# A restored cluster gave out timestamps that the old one had used

**Found by** the independent test of the operator's tools.

**How it showed.** The old cluster's time was a minute ahead. After a restore to an earlier time, a consumer resumed from its old checkpoint with no error, kept a write that was gone, and missed a new one.

**The cause.** History began after the restored time and the clocks. Later manifests in the place showed that the old cluster had got further.

**The fix.** History begins after every manifest in the place. A second reader showed that this also carried over a jump of a year, which a restore had been the only way to undo.
So it holds only up to two hours past the clocks and the restored time. Beyond that the restore warns, and the old checkpoints are refused as the future until time reaches them.

We first held that nothing shows how far a cluster whose time was ahead got after its last backup. A second reader saw that this is wrong: a manifest's timestamp, less the time of its file, is the cluster's lead.
So history now also begins after the clock plus that lead, within the same two hours.
The independent test of this fix showed that files from another time zone then set a sound cluster an hour ahead (`TestFilesFromAnotherTimeZoneSetNoClusterAhead`).
So a lead of over ten minutes counts only if the last backup is itself ahead of the clock. Otherwise the two cases leave the same files.

We then held that no fix is possible if the place's clock was as far ahead, or if a copy of the files has lost their times. That was wrong too: since 0.5 a manifest records the lead itself (`TestLeadOutlastsACopyOfThePlace`).
None is possible if the time jumped after the last backup, or every old clock was wrong. The restore then sees just what a cluster with right clocks would have left, and a bare timestamp cannot tell two clusters apart.
An operator who knows better passes `--ahead`, as to etcd's `--bump-revision`.
A consumer must start afresh after a restore, and `Config.Cluster` makes the Go client insist on it.
That holds only for a bare timestamp. A feed now resumes from [a position](../decisions/questions-and-positions.md), which names its cluster.

**The cost.** The new cluster's time may be up to two hours further ahead, also if the place's clock is behind.

**The test.** `TestRestoreGivesOutNoTimeThatTheOldClusterReached`, `TestRestoreGivesOutNoTimeThatTheOldClusterMayHaveReachedSince` and `TestRestoreUndoesAJumpOfTheClocks`.

**Later.** An independent test gave `--ahead` to a standby that was open already. The command exited with 0, and the time stayed, since the ranges take it only as they open.
It now fails and says so, unless the record has that time from a run within the last minute (`TestAheadIsRefusedOnceAStandbyHasOpenedWithoutIt`).
