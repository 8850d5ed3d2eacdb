# A forced removal took the new store

**Who found it.** The independent test of the operator's tools, on real processes.

**How it showed.** A machine had a new disk, and was down for a moment. `seam node remove --force ADDRESS`, as the runbook gives it, declared the healthy new store gone. The lost one still counted.

**The cause.** An address stood for the old store only while the new one was live. Otherwise it stood for the liveliest.

**The fix.** A name that fits two stores which are down is refused, with their IDs.

**The test.** `TestAddressOfTwoStoresThatAreDownNamesNeither`.

**The cost.** Such a store must be named by its ID. That includes a node that dies long after it got a new disk, if its old store was never removed: to the cluster that looks the same as the case above.
