# The packs of a busy range were in no share of a node's memory

**Who found it.** It was what [an earlier fix](bug-costly-shut-others-out.md#what-is-left) had left.

**How it showed.** Under large writes to one range, Pebble's batches took up to 109 MB of a node of 512 MiB.

**The cause.** A busy range defers nothing, so each sync packed all that it had written, up to whole buffers. Pebble keeps such a batch on the heap until it is flushed and no scan has it.

**The fix.** A sync that has more than a quarter of a buffer to pack flushes the buffer instead. That is 8 MiB on such a node. In one run of `costly`, that burden then took the node to 373 MiB, where the earlier journal has 470 to 581.

**The cost.** Under such a load, tables are flushed from buffers that are not full, and a sync waits while compactions are far behind. The data is no longer written twice.

**The test** is `TestLargeSyncIsAFlushAndNoPack`.
