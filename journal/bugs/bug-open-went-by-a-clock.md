# A clock decided whether `seam open` looked at the place

**Found by** an outside test of the operator's tools.

**How it showed.** After a planned switch from a cluster whose time was two minutes ahead, the standby lacked the last five writes, which were backed up. Its own time was then four minutes ahead.

**The cause.** The opening skipped the place if the record said that it had been checked later than now. The follower stamped that by its client's reckoning, which runs faster than a cluster that is ahead.
The opening also added the old cluster's lead to the standby's clock, which the loads had moved ahead already.

**The fix.** `seam open` asks every node how far the place reaches, which needs no identity, and goes on until the record is there. The stamp comes from the first range's leader, and serves only the alert. The lead counts from the command's machine.
At version 5, nodes refuse an opening by the command of 0.4.

**The test.** `TestOpenLooksAtThePlaceWhateverTheClocksSay` and `TestAnOpeningCountsTheOldClustersLeadOnce`.
