# One version that made no sense ended all three nodes

**How it showed.** A stored version was planted that passes its checksums and cannot be decoded, as a bug might write. A put to its key ended every node, and again at each
start, so every other range stopped too (P11, P55). No client could plant one.

**The cause.** It is found halfway through an entry, when the worker's batch holds half of that beside other ranges' changes. [Halting only the replica](../decisions/halting.md)
was thought unsafe for that reason, so the node exited.

**The fix.** The store still stops, which drops all that was half done, and its error now names the range. The node opens the store again with that replica halted from the
start. So there is no new state, and nothing to roll back. A read that meets such data does the same. Background work that meets it is given up, with an error in the log.
Nothing on disk marks the replica: after a restart it meets the entry again, and applies it if the node was upgraded.

**The test.** `TestSenselessVersionLeavesOtherRangesServing` fails without the fix, for a put and for a get.

**The cost.** Each node of the range pauses for about a second, once for each such range and each start.

**What is left.** The range itself stays stopped. A record of a range's own that cannot be decoded at start-up still ends the node, as its keys are then unknown.

**Changed tests.** `TestCommandThatNoReplicaCanApplySetsNoStoreAside` required a node to exit, against the documents. Its successor plants the same version and
still requires that no store is set aside. It also requires that no node exits, that the request is never answered, that the replicas say that they have halted, and that the other
ranges serve, through a restart.

## A second reader

A version from the future, which makes the next write out of order, halts only its replica too. It is now a case of the test. By reading, a replica that had been removed and
made anew would have been halted for its predecessor's failure, or have ended the node with its own; [both are mended](bug-writes-to-two-bad-pages.md). The changed test is stricter than the one it replaced, but for the exit
that it no longer wants.
