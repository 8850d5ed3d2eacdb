# Span deletes of hundreds of callers left no audit entries

**Found by** the independent test of the clients.

**How it showed.** 700 hosts each deleted a span at once. About 150 succeeded with no entry.

**The cause.** A node that held 96 KiB of entries dropped those of any new caller, and found that out only after the delete.

**The fix.** It decides beforehand, counting the deletes that are under way. A caller that finds no room is refused as unavailable, and the node writes its entries at once. Nothing is dropped afterwards.

**The cost.** Such a delete is repeated.

**The test.** `TestCallerThatFindsNoRoomIsRefusedUntilTheOthersAreWritten`.
