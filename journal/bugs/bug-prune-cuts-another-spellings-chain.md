# A prune deleted the base of a backup that had just been confirmed

**Who found it.** The independent test of pruning.

**How it showed.** A symbolic link made a second job in one place. A prune kept the full backup of that job, and deleted the one to which the first had just added. The restore had 100 in place of 150.

**The cause.** Jobs were told apart by spelling, and a prune went by a listing from before its long check.

**The fix.** A command with a new spelling writes a probe, and joins the job through whose spelling that is seen. A prune lists again after its check. A command is answered only by a backup that rests on the newest full one in the place, as listed after its manifest is written. So either the prune sees the backup, or the backup sees the prune's base, even with two jobs.

**What it costs.** A command of ef3e152a that gives a second spelling of a job under way reports that its backup was ended, though it goes on.

**The tests.** `TestAPlaceHasOneJobUnderAllItsNames`, `TestACommandIsNotAnsweredBeneathANewerFullBackup` and `TestPruningSparesABackupThatEndsWhileItChecks`.
