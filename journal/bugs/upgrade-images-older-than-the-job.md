# Images from before the first backup took over ef3e152a's backups

**Found by** the independent test of the fixes to backups.

**How it showed.** Images from before the first backup ran the new program, and backed up to the real place. That succeeded, a prune deleted the real backup, and a restore gave the images' state.

**The cause.** ef3e152a's manifests name no author, so a new job took all earlier ones for its cluster's.

**The fix.** A job writes there only if [a record names the newest of them](../decisions/copies-and-their-backups.md#manifests-that-name-no-author). Two earlier fixes went by the manifests' audit entries, and failed.

**The cost.** A step for the operator, if ef3e152a stopped the place's job.

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
