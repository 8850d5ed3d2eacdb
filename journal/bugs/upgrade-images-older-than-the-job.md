# Images from before the first backup took over ef3e152a's backups

This bug is open.

It is fixed unless the images' audit trail of admin actions is over 32 KiB, which takes some hundreds of commands.

**Found by** the independent test of the fixes to backups.

**How it showed.** Images from before the first backup ran the new program, and backed up to the real place. That succeeded, a prune deleted the real backup, and a restore gave the images' state.

**The cause.** ef3e152a's manifests name no author, so a new job took all earlier ones for its cluster's.

**The fix.** Those manifests have their cluster's audit entries, under random keys. A round records a fork if one has a backup command that its own cluster lacks. A new job also reads the newest full backup for that.

**What remains.** A long trail may have been trimmed, and then a missing entry shows nothing. To refuse there would fork the old places of every busy cluster that upgrades. The manifest's entries could be compared by their order instead, which has not been tried.

**The cost.** A job's first round reads one more manifest each time it looks.

**The test.** `TestImagesOlderThanTheJobLeaveAnEarlierReleasesBackups`. `TestImagesWithALongTrailLeaveAnEarlierReleasesBackups` shows what remains.
