# After a forfeit, a node deleted copies that may have been the last of some writes

**How it showed.** It was found by reading, while listing [what a recovery guards against and a forfeit did not](bug-range-ids-given-twice.md#what-else-goes-back-with-an-old-log).
A node deletes a remnant, a copy of a replica or a released folder once the ranges confirm that its keys are fully replicated. After `seam init --force` those ranges may have gone back to before its writes.
The operator had given them up, so no promise was broken, but the last way to read them went unasked.

**The cause.** A rebuilt range speaks for nothing that was kept, and is known by its generation. A forfeit leaves generations as they are.

**The fix.** A node whose lineage has a forfeit deletes nothing that it has kept. The test is `TestCopyOfAReplicaOutlastsAForfeit`, and the mutant is `kept-after-a-forfeit`.

**What it cost.** In such a cluster the operator deletes what is kept, as after a recovery of every range.

**The attack.** A tester who did not write the fix saw a set-aside store outlast a forfeit and a reboot of every node, twice of two.
