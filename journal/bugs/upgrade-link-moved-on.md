# A backup that ef3e152a wrote through a link can pass for a copy's

This bug is open.

**Found by** the independent test of the fixes to backups.

**How it showed.** ef3e152a backed up to a folder, and then through a link, whose job was stopped. The link was pointed elsewhere. After the upgrade, a backup to the folder recorded a false fork.

**The cause.** Those manifests name no author, and a round asks where the link points today. No fix has been tried.

**The test.** `TestBackupThroughALinkThatHasMovedIsNoCopy` is expected to fail.
