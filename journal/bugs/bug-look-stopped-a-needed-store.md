# A command that only looks had a needed store set aside

**Who found it.** The review of the design, and then the independent test of salvage on real processes.

**How it showed.** One node of three was down, and another had a bad page under a range's first key. `seam doubt list` stopped that store at once, and its ranges lost their majority.

**The cause.** The look gave its error to `Host.Fail`, which stops the store. Only reads went the way that lets a damaged store vote on.

**The fix.** The look is refused, and reports a failed read. The same mistake was open to every other caller of `Fail`, so the node now decides by the error: a store that a bad page has stopped is opened again, and [waits at the gate](../decisions/giving-up-a-store.md).
That gate now asks the ranges, where it went by heartbeats and so counted on a peer that was far behind or had just rebooted.

**The tests.** `TestLookForARestoreStopsNoDamagedStoreThatIsNeeded`, `TestDamagedStoreWaitsForTheWordOfItsRanges` and `TestStoreThatABadPageStopsIsOpenedAgainWhileItIsNeeded`.

**The cost.** A damaged store is replaced up to half a second later.
