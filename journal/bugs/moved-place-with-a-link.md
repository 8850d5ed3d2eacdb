# A job that took a stopped job's name recorded a false fork

**Found by** the independent test of the fixes to backups.

**How it showed.** A place was moved, backed up to, and that job stopped. Its old name became a link to it. The next backup recorded a fork, though there was no copy.

**The cause.** The old name's job took the new name. The stopped job's manifest was later than any of its own, and so looked like that of a copy of a running owner.

**The fix.** At first that rule left out manifests from before the name's latest stop, which the audit trail could drop. It now goes by [the author's own times](own-manifest-after-a-race.md), and by no job's.

**The cost.** None: a new job accepts the same manifests.

**The test.** `TestJobThatTakesAStoppedJobsNameAcceptsItsManifests`.
