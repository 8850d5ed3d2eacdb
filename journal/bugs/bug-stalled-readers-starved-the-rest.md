# Readers that had stopped reading kept healthy ones from their feeds

**Found by** the independent test of the clients.

**How it showed.** 150 connections opened a stream over 60 MB, and read no more. A healthy gRPC watch then ended as overloaded, and an etcd watch that took 1.4 s was not done in 12.

**The cause.** Feeds take only spare memory, which is the first half of the pool. Stalled connections were dropped only above all of it, so they could keep it between the two for good.

**The fix.** Once someone has been refused or has waited, and the pool is over half full, connections that hold over 512 KiB and have made no progress for 4 s are dropped, until it is a quarter full. A gRPC watch waits up to 8 s for that.

Stalled calls of `RangeStream` needed [a fix of their own](bug-stalled-range-streams.md).

**The cost.** A reader that pauses for 4 s on a node that is short of memory must connect again.

**The test.** `TestStalledReadersMakeWayOnlyForOneThatGoesShort`.
