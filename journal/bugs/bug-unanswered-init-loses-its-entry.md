# An `init` that got no answer could lose its audit entry

**Found by** the fixer of [actions without entries](bug-action-without-its-entry.md), by reasoning.

**How it showed.** In a test, the founder stopped just after it had made the first range, and lost its file `AUDIT`. The cluster then served, and its trail had no `init`.
Other nodes that get the range before the founder's first write, and outlive its disk, have the same. That race itself was not staged.

**The cause.** No other node is in the cluster before `seam init`, so only the founder can save the entry beforehand. It reached the range by a later write.

**The fix.** The first range is made with the entry, which it takes from the founder's file. So no replica can lack it, and that write is gone.

**The cost.** None.

**The test.** `TestFirstRangeBeginsWithTheEntryForInit`.
