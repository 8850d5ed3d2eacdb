# A full range waits if its writes in flight pass the leeway

This bug is open.

**Found by** the fixer of [the case of small writes](bug-put-in-flight-stopped-a-full-range.md), who left it.

**How it shows.** The disks fill while writes are on their way to the followers. If those need over a quarter of what is free, their range serves no current read or delete until a follower has room.

**The cause.** A follower whose disk is spent takes no data beyond that leeway, and every later entry waits behind the one that it refused.

**A fix.** A larger leeway only moves the bound, and a disk that filled to its last block would stop all its ranges. Nothing else was tried.

**The test** is `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent`, which is expected to fail.
