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

## Why a bare timestamp cannot be refused

`bare-timestamp-after-a-restore` stays open, with the expected failure `TestFeedRefusesABareTimestampOfAnotherCluster`. No clock need be wrong, if the old cluster goes on serving.

Two readers ask the new cluster for the changes after T, which it has passed. One has T from the old cluster, and must be refused. The other has made a copy at T in the new one, and must be served.
The requests are the same, and nothing that the old cluster did after its last backup has reached the new one. These ways to make them differ were weighed, and none was built.

| option | why not |
| --- | --- |
| A restored cluster takes only positions, and the times of its own pins and cursors. | It is complete. But a feed after a scan, `--from` with a time of day, and every etcd watch would fail there for good. |
| It does so only for two hours after it opens. | That is just when readers make new copies, and the old cluster may serve for longer. |
| Each cluster's checkpoints have its mark in their low bits. | A reader may also resume from a change's timestamp or a revision, and older Go clients work out checkpoints themselves. |
| It remembers each timestamp that it has refused as the future. | It misses a reader that first comes later. |

A position is the timestamp with what it lacks, and every checkpoint comes with one. A reader with a cursor [now gets an error](cursor-began-anew-after-a-restore.md) too.
