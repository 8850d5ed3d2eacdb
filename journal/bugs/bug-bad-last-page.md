# A bad last page of every log passes for a torn write

This bug is open.

**Who found it.** The independent test of the fixes to stores.

**How it shows.** All three nodes are killed and lose their sync counters, as in a power cut, and the last page of each one's Raft log is damaged.
The cluster then serves without some confirmed writes, and reports no loss. That happened in 2 runs of 2, and the control passed.
It takes damage to most of a range's disks, which is [outside the fault model](../../docs/guarantees.md#outside-the-fault-model).

**The cause.** Without the sync counter, a node takes a bad last page for a write that the power cut tore, and that was therefore never confirmed. No other replica has the entries either.

**The fix.** None has been built, for lack of time.

**The test.** There is none yet.
