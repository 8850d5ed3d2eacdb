# A restore passed over a lost manifest

**Who found it.** The independent test of backups.

**How it showed.** With a manifest in the middle of a following backup removed, the status said "0s old", and a restore opened with a balance of 100 in place of 150.

**The cause.** The timeline dropped the manifests that were cut off, and "the latest" was the latest of the rest. The job looked only at the first and the last of its chain.

**The fix.** A restore without `--at` refuses unless the newest manifest can be restored, and names the time that can. `list` warns, and `prune` refuses. A following job checks its whole chain again and again. On a loss it reports that, forgets its latest time, and writes a full backup.

**What it costs.** The checks list the place, for about a twentieth of the time. If the very last manifests are lost and the cluster too, nothing tells that from a backup that had not finished.

**The tests.** `TestTheLatestTimeIsNeverAnEarlierOne`, `TestRestoreNamesTheTimeBeforeALostManifest` and `TestFollowingBeginsAgainOnceAManifestWithinItsChainIsGone`.
