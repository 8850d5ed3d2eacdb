# A drained node stopped repair

**Who found it.** The independent test of replication and membership, on real processes.

**How it showed.** Of four nodes, one was drained and another died. Half of the ranges stayed at two replicas, and a removal beside the drained node never finished.

**The cause.** A draining store was used for a better spread, but never when it was the only one left.

**The fix.** A repair that finds no open store takes a draining one. It still leads nothing.

**The test.** Two cases of `TestNext`. One of them had asserted the bug, and the rest of that case is as it was.

**The cost.** A store that is damaged or about to restart also says that it drains, and may get a replica that must soon move again.
