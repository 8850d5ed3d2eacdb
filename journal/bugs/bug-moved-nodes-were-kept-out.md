# Nodes that came back at new addresses were kept out

**Who found it.** The independent test of replication and membership, on real processes.

**How it showed.** Nineteen of twenty machines rebooted and came back at new addresses. No range served for about 50 s.

**The cause.** A node refuses a new incarnation while the store is still heard at its old address, since it may be a copy. It went by the failure detector, which probes one store a second, and had nobody to confirm its suspicions.

**The fix.** The node calls the old address. A closed port or another store there lets the newcomer in at once. So do 4 s of calls without an answer, which is about what the detector takes for one node.

**The test.** `TestStoreThatHasMovedIsNotKeptOutByTheFailureDetector`.

**The cost.** A copy now also gets in at a node whose own link to the original is cut for 4 s, if the copy cannot reach the original either. The original then [stays](../decisions/giving-up-a-store.md) until its ranges can spare it.
