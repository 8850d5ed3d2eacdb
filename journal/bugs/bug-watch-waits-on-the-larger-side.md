# A watch through the larger side waited for a range on the smaller side

**Found by** the fixer of [the opposite case](bug-watch-stays-on-a-cut-off-node.md).

**How it showed.** In a partition, the smaller side can have a range's majority. An etcd watch of that range through a node of the larger side got nothing until the partition healed.

**The cause.** That node cannot tell a range that is served out of its reach from one that is lost. It kept its streams, since their idle watches would have been compacted as they resumed.

**The fix.** A node now [tells idle watches where to resume](bug-watch-falsely-compacted.md) before it ends a stream. So any node can end one whose range is silent. The larger side waits 30 s, where the smaller waits 10.
A client tries its endpoints in turn, so it may need that long for each node of the larger side.

**The cost.** While a range is really lost, the streams that watch it end about every 30 s. Their clients resume and miss nothing, but must ask again for any progress that they were waiting for.

**The test** is `TestWatchOfARangeOnTheSmallSideLeavesTheLargerSide`. `TestProgressWaitsForTheWatchedRangesAndNoOthers` needed such a stream to last a minute, and now resumes it as a client does.
