# An old copy that never served ousted the newest disk

**Who found it.** The independent test of replication and membership, on real processes.

**How it showed.** Old copies of two folders ran on other machines, and the ranges waited. The operator stopped them and started the originals, as the runbook says. Both set their stores aside, and 100 of 100 keys could not be read.
With one copy and one lost disk, the original had the only copy of 100 acknowledged writes, and a salvage lost them all.

**The cause.** A process that finds itself named by a later tenure is ousted, and its node set the store aside at once. Nothing asked whether the successor still ran, or whether any range needed the store.

**The fix.** [One gate](../decisions/giving-up-a-store.md). If the successor has stopped, the original takes over again in a new incarnation. Otherwise it stays, serving nobody, until the ranges can spare it.
A folder that is refused as a copy is also no longer told simply to be emptied, since it may be the newer.

**The tests.** `TestNewestDisksTakeOverFromCopiesThatRanElsewhere`, `TestOustedStoreWithTheLastWriteStaysUntilItsCopyStops` and `TestSalvageNamesAStoreThatWasSetAside`.

**The cost.** An original that takes over counts as rebooted, so with a lost disk beside it the range needs a salvage, which keeps every write.
