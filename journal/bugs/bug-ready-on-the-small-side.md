# A node that restarted on the small side of a partition was ready

**Who found it.** The independent test of the clients gave the clue, from reading.

**How it showed.** Two of five nodes reached only each other, and were a majority of one range. One was restarted, and passed `/readyz` though it had caught up in none of its other ranges. A rollout would have gone on to the next node, and stopped those. No answer was wrong.

**The cause.** A restarted node does not wait for a range that is silent for want of a majority, so that one lost range does not keep it from the others' clients. On the small side, the ranges that go on without it look just like that.

**The fix.** It makes no such exception while it misses over half of the stores that vote.

**The cost.** If most nodes are really down, a survivor that restarts is not ready until half are back. It serves the clients that call it all the same.

**What stays as it was.** A node that has not restarted stays ready while any of its ranges serves. It sees the same whether the others are cut off or dead, and if they are dead, a balancer would be left with no node for the ranges that still work.

**The test** is `TestNodeThatRestartsOnTheSmallSideOfAPartitionIsNotReady`.

## Half of an even partition

The independent test of the fixes to stores found the same with two nodes against two (`ready-in-an-even-split`). The node missed only half of the stores, but those were most of some ranges. Half now counts too.
The cost is that a survivor that restarts while half of the nodes are really down is not ready, if one of its ranges has stopped. The test is `TestHalfOfAPartitionCountsAsOutnumbered`.

A node whose ranges all have their majorities on its own side does catch up, and is ready.
