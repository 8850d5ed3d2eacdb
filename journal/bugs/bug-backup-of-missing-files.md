# A backup claimed success after its files were removed

**How it showed.** Files were removed from a place, as a clean-up script or a bucket's lifecycle rule would.

- With one data file removed during a full backup, `seam backup` succeeded. Its manifest named the missing file.
- With the full backup's manifest removed, a following backup went on adding changes, though nothing could be restored. It would have until its next full backup, hours later.

**The cause.** A file was looked for only just after it was written. A round of changes looked only for the manifest before its own, and only at its start.

**The fix.** `WriteManifest` requires every file that it names. A round of changes requires its full backup's manifest too, and looks again before it writes its own.
A prune may rightly remove either meanwhile, so a missing one only makes the round list the place. If its time can no longer be restored, the next backup is full.

**The tests** are `TestBackupFailsIfItsFilesAreRemovedMeanwhile`, `TestFollowingBeginsAgainOnceItsFullBackupIsGone` and `TestRoundOutlastsAPruneAndNotALoss`.

The loss of [a finished backup's data](bug-backup-on-a-lost-data-file.md), or of [a manifest in the middle](bug-restore-passes-over-a-lost-manifest.md), was fixed later.
