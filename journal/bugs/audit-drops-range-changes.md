# After thousands of splits, a merge left no audit entry

**Found by** the independent test of the clients.

**How it showed.** `seam range split` was given 3,000 keys. A `seam range merge` just afterwards succeeded, and was never in the trail.

**The cause.** A node that held 32 KiB of a trail's entries dropped each new one, and the action went ahead.
Two more things would have lost it. Other nodes wrote their older splits seconds later, and the trail drops entries in the order of their writing. And a trim spares its own update's entries, which were more than the trail has room for.

**The fix.** A node makes room as the trail does, and never by the new entry. Changes to ranges are grouped by their caller and their kind, and the largest group loses its oldest first.
A write has at most a quarter of its trail's room, and a node writes at once when it holds 2 KiB of such entries.

**The cost.** During a flood of splits, each node writes the trail up to ten times a second, and not once in five seconds.

**The test.** `TestFloodOfSplitsPushesOutOnlyItsOldest`.
