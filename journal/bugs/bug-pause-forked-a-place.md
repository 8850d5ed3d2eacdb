# A paused owner recorded a fork where there was no copy

**Found by** the independent test of the fixes to backups. [The record of forks](bug-copy-writes-first.md) caused it, and it was never released.

**How it showed.** A following backup's owner was paused for ten seconds. Restores, prunes and `verify` then refused the place, while status showed nothing wrong.

**The cause.** The woken owner took its successor's manifests for a stranger's. That verdict had been harmless, since the job's record refused it, but the fork went to the place directly.

**The fix.** After its listing, a round reads the job, and judges only if that still names its owner and itself. It costs nothing.

**The test.** `TestOnlyTheJobsCurrentRoundRecordsAFork`.
