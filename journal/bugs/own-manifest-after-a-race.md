# A job that lost a race takes its own manifest for a copy's

**Found by** the independent test of the fixes to backups.

**How it showed.** Two copies wrote at once. The operator deleted the drill's manifest and the fork. The real cluster's next backup recorded the fork again.

**The cause.** A job that meets a copy forgets its round's time, even if the round had written its manifest. A rule against copies of a running owner went by that time.

**The fix.** That rule is gone. An author's own record has the times of its last two rounds, so it vouches for its manifests whatever becomes of the job.

**The cost.** A few bytes for each author.

**The tests.** `TestOwnManifestAfterARaceIsNoCopy` and `TestCopyOfARunningOwnerIsSeen`.
