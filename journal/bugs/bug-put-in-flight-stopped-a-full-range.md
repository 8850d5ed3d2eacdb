# A put that was in flight as the disks filled stopped its range

**Found by** the independent test of the core.

**How it showed.** Other files filled three disks of 20 GB under a load of small writes. One or two of six ranges then served no current read or delete, with 70 to 130 MiB free on each disk.

**The cause.** A follower with under an eighth of its reserve took no entry that adds data, even if nothing could commit without it. Every later entry waited behind one put of 300 bytes. On the tests' small disks, the nodes soon freed that eighth.

**The fix.** Such a follower has a leeway for the entries that are pressed on it. That is a quarter of what is free, for all its ranges and until the disk has room again. Leaders take no new data meanwhile, so it is spent only on what they had logged.

**What it cost.** Deletes may have up to a quarter less room. A range still waits if its majority needs more than that, since a disk that filled to its last block would stop all its ranges.

**The test** is `TestPutInFlightDoesNotStopARangeWhoseDisksAreSpent`.
