# A new mount never cured the backups

**Who found it.** The independent test of the operator's tools.

**How it showed.** A mount hung, and was replaced after `umount -l`. Backups failed with "it does not answer" until the nodes were restarted.

**The cause.** A node has 16 calls at most under way at a place, and those to the old mount never return.

**The fix.** A call that nobody waits for any longer is written off, one at a time and ever more seldom. Once a file has been written, they all are.

**What it costs.** Backups resume after 5 s, or a sixty-fourth of the outage. A mount that hangs for a month holds about 700 threads, in place of 16.

**The tests.** `TestPlaceThatIsMountedAnewWorksThoughItsOldCallsHang`.
