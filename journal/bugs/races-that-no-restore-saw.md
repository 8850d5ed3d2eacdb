# A restore gave a copy's data, beside a partial or an unreadable manifest

**Found by** readers of 0.4, and then shown on real nodes by an outside test of recovery.

**How it showed.** A drill and the real cluster had both gone on from one backup. A restore of a prefix gave the drill's data if the drill had then written a partial manifest.
If both had written full backups and the later had decayed, the restore advised the other's time, and gave that with no warning.

**The cause.** A reader looked for signs of a race only among whole manifests, and the name of a full backup shows nothing of what it follows.

**The fix.** [Receipts, and one rule for every reader](../decisions/one-history-by-names.md).

**The tests** are `TestEveryRaceShowsWhateverCannotBeRead`, `TestNoRaceOfAnEarlierReleasePassesInSilence` and `TestEveryReaderRefusesARaceThatEndsInAPartialManifest`.

## Places without receipts

A partial manifest of release 0.4 names no author. So one that came just before a full backup was taken for a round that its job had given up, even if a drill had written that full backup.
But a cluster records the time of each round before it writes, and a full backup carries that record. A reader now refuses if none of those authors can have had a round at the partial manifest's time.
That takes one more read for such a full backup. The test is `TestFullBackupAfterAnotherCopysPartialManifestIsRefused`.

**What is left** is `race-before-receipts`. In each case a sound cluster can leave the very same files, and those must restore.

| the race | the sound place that looks the same |
| --- | --- |
| The full backup's author had other rounds since the partial manifest, or a job for another place had. A record keeps only an author's last two times. | The partial manifest was an earlier round of that author. |
| The other copy's full backup cannot be read. This gets a warning. | One manifest of the cluster's own has decayed. |

The files are written, so no later release can add what they lack. The expected failure is `TestRaceWithoutReceiptsIsRefused`.
