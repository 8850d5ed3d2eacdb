# A refused start gave up an engine's log that was only mislaid

**Found by** the independent test of the fixes for stores that cannot open.

**How it showed.** Three nodes were started once without `store/state/*.log`, and the files were then put back. The stores were refused for good. They had not yet flushed, so a salvage restored none of 9,251 keys.

**The cause.** Pebble was opened for writing before the receipts were checked. It wrote a manifest under which the missing log was obsolete.

**The fix.** An engine that its Raft log vouches for is first opened only to read, and proved.

**What it cost.** Each start reads the engine's manifest and logs twice.

**The test** is `TestEngineThatWasRefusedOpensOnceItsFileIsBack`, which mislays each file in turn.
