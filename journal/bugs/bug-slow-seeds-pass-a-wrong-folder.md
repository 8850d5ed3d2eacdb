# Slow seeds let a node run another cluster's folder

**How it showed.** `TestStartRefusesWithAClearError` failed once in 71 runs on crowded cores.

**The cause.** A node gave its `--join` nodes 500 ms to show that its folder was from another cluster, and then stopped asking. It never mixed with them, but it ran on, and said nothing.

**The fix.** The start still waits only that long, but the question stays open. If the answer comes later, the node exits with the same error.

**The test.** `TestFolderFromAnotherCluster`, which now also asks with no patience at all.

**What it cost.** Nothing.

## Changed tests

`TestStartRefusesWithAClearError` takes the same error from a node that exits just after its start, but only if that start has waited the full 500 ms.
