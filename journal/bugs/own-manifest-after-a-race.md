# A job that lost a race takes its own manifest for a copy's

This bug is open.

**Found by** the independent test of the fixes to backups.

**How it showed.** Two copies wrote at once. The operator deleted the drill's manifest and the fork. The real cluster's next backup recorded the fork again.

**The cause.** A job that meets a copy forgets its round's time, even if the round had written its manifest. No fix has been tried.

**The test.** `TestOwnManifestAfterARaceIsNoCopy` is expected to fail.
