# A node that restarted amid transactions panicked

**Found by** an outside test of the core.

**How it showed.** It died of a nil pointer, up to 20 times in a row, while the nodes of its `--join` were silent.

**The cause.** The store runs while the start still waits for its seeds. It asked the node's own client for routes, whose answer has the system's status, and that service did not exist yet.

**The fix.** The service is made before the store opens.

**The test.** `TestSystemStatusCanBeAskedForAsSoonAsTheStoreRuns`.
