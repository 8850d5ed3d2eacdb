# A cluster's only node exited on damage, so it could not be salvaged

**Found by** an independent test of the fixes.

**How it showed.** A lone node with a lost log exited at each start, though its engine had every key. With a bad page of a table it exited 3 s after meeting that. A salvage needs a running node.

**The cause.** The node gave up, for want of peers, before it came to the gate at which other broken stores are held.

**The fix.** It holds the store there for good, serves nobody, is not ready, and logs what to do. A store that fails while it runs is first opened once more, since its parity may have mended it.
The node still exits if nothing shows that the store was ever in a cluster.

**What it cost.** A supervisor no longer sees such a node exit, so it no longer restarts one with a bad page to serve for a few more seconds.

**The test** is `TestOnlyNodeIsSalvagedThoughItsStoreCannotRun`.

**Changed tests.** `TestOnlyCopyIsNeverSetAside` and the three tests of a lone node's unreadable sectors demanded that the start fail with "no other nodes".
They now demand those words in the log, and that the node is not ready, runs no store and sets none aside. Their faults and other demands are as they were.
