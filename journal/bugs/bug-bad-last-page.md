# A bad last page of every log passes for a torn write

This bug is open.

**Who found it.** The independent test of the fixes to stores.

**How it shows.** All three nodes are killed and lose their sync counters, as in a power cut, and the last page of each one's Raft log is damaged.
The cluster then serves without 1 to 4 confirmed writes, and reports no loss. That happened in 4 runs of 6, and in 2 of 3 with two bad disks and a third node that lagged. The controls passed.
It takes damage to most of a range's disks. With two such disks and the third gone, a salvage says that nothing is missing, although writes are.

**The cause.** Without the sync counter, a node takes a bad last page for a write that the power cut tore, and that was therefore never confirmed. No other replica has the entries either.
Only a log that votes alone writes the mark that tells the two apart, and parity is up to 5 s late. This cause was found by reading the code.

**The fix.** None has been built, for lack of time. A mark on every node should detect it, at the cost of a second sync.

**The test.** There is none yet.
