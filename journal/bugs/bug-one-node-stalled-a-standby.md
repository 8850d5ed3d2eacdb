# One bad node stalled a standby

**Found by** an outside test of recovery.

**How it showed.** With one node of three silent, the data was 12 to 45 s old. With one that had lost its mount, no round ended, and `seam open` advised giving up writes that the place had.

**The cause.** Each node had eight turns, and a silent one cost 11 s for each, anew every minute. A failure of the files ended a round, whichever node had it.

**The fix.** A node that is not live, or has failed, misses all its turns until it answers. Work that the files fail goes to two other nodes, and one that failed where another did not is left out for a minute. A plain restore gains the same.

**The test.** `TestANodeThatHasFailedMissesAllItsTurns` and `TestWorkThatOneNodesFilesFailGoesToAnother`.
