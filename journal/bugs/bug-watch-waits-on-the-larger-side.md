# A watch through the larger side waits for a range on the smaller side

This bug is open.

**Found by** the fixer of [the opposite case](bug-watch-stays-on-a-cut-off-node.md), who left it.

**How it shows.** In a partition, the smaller side can have a range's majority. An etcd watch of that range through a node of the larger side gets nothing until the partition heals.

**The cause.** That node cannot tell a range that is served out of its reach from one that is lost, and keeps its streams.

**A fix.** To end the streams for every silent range would have their idle watches compacted as they resumed. Nothing else was tried.

**The test** is `TestWatchOfARangeOnTheSmallSideLeavesTheLargerSide`, which is expected to fail.
