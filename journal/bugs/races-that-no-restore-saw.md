# A restore gave a copy's data, beside a partial or an unreadable manifest

**Found by** readers of 0.4, and then shown on real nodes by an outside test of recovery.

**How it showed.** A drill and the real cluster had both gone on from one backup. A restore of a prefix gave the drill's data if the drill had then written a partial manifest.
If both had written full backups and the later had decayed, the restore advised the other's time, and gave that with no warning.

**The cause.** A reader looked for signs of a race only among whole manifests, and the name of a full backup shows nothing of what it follows.

**The fix.** [Receipts, and one rule for every reader](../decisions/one-history-by-names.md).

**The tests** are `TestEveryRaceShowsWhateverCannotBeRead`, `TestNoRaceOfAnEarlierReleasePassesInSilence` and `TestEveryReaderRefusesARaceThatEndsInAPartialManifest`.

**What is left** is `race-before-receipts`, in places that have none. A copy's partial manifests before the other's full backup look just like those of a job that gave them up, since they name no author. The expected failure is `TestRaceWithoutReceiptsIsRefused`.
