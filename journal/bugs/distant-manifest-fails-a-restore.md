# A manifest that a restore does not need could fail it

**Found by** a second reader of the fixes to backups.

**How it showed.** In a unit test, an old manifest could not be read for lack of rights. A restore of the latest time failed, and so did a prune.

**The cause.** The search for rivals passed over a manifest that was damaged or missing, but not one that the place refused.

**The fix.** It passes over those too, unless the manifest is next to the one in question, or the trouble may pass.
Two refusals stay, since such a file may be another cluster's. A restore needs `--at` if it cannot read the place's oldest manifest, and now says so. A prune deletes no full backup that it cannot read.

**The cost.** A rival goes unseen if none of its manifests can be read.

**The test.** `TestDistantManifestThatCannotBeReadCountsAsLost`.
