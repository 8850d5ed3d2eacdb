# Images from before the first backup took over ef3e152a's backups

**Found by** the independent test of the fixes to backups.

**How it showed.** Images from before the first backup ran the new program, and backed up to the real place. That succeeded, a prune deleted the real backup, and a restore gave the images' state.

**The cause.** ef3e152a's manifests name no author, so a new job took all earlier ones for its cluster's.

**The fix.** Those manifests have their cluster's audit entries, under random keys. A round accepts one only if its own trail has the latest backup command in that manifest's chain.

The first fix forked only where it could show that the entry had not been trimmed, which meant a trail of under 32 KiB. The burden is now [the other way round](../copies-and-their-backups.md).

**The cost.** If the trail has dropped that command, after about 400 others, and the place's job is gone too, the next backup there records a fork and needs a new place.
A new job's first round reads the chain back to that command, once.

**The tests.** `TestImagesOlderThanTheJobLeaveAnEarlierReleasesBackups` and `TestUnsignedManifestNeedsTheClustersCommandAndTime`.
