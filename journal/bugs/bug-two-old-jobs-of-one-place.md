# Two jobs in one place took each other for copies of the cluster

**Who found it.** The independent test of the fixes to backups.

**How it showed.** ef3e152a followed to a place, and made a nightly backup there under another spelling. After the upgrade one of them failed each time.

**The cause.** [The check for copies](bug-copies-back-up-to-the-real-place.md) knew only the rounds of its own job, and a name that had a job was never compared with the others.

**The fix.** A round accepts a manifest that another of the cluster's jobs in the same place may have written. Every command looks for such jobs, and joins them.

**What it costs.** A command waits up to 3 s if another job's place hangs.

**The tests.** `TestTwoJobsOfAPlaceAreJoined`.
