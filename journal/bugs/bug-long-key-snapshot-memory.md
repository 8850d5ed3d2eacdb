# A snapshot of a long key took more memory than the node had

**Who found it.** The independent test of the storage engine.

**How it showed.** A node of 512 MiB caught up on 60,000 versions of one key of 4 KiB, and peaked at 1,150 MiB. The excess grew with the snapshot, and a range of one key cannot split.

**The cause.** A snapshot was written to one table. No index can shorten a key between its own versions, so each block of 8 KiB cost two whole keys, and the writer keeps the index in memory. The table was also larger than the room that had been reserved for it.

**The fix.** An import makes its blocks at least 32 times as long as its keys, and begins another table once an index has 2 MiB. All are installed in one step. Snapshots with keys of up to about 240 bytes have the blocks that they had. In the case, the node then peaked at 213 MiB.

**The cost.** Reading one such key reads a block of up to 512 KiB, until a compaction rewrites the table.

**The tests** are `TestImportOfALongKeyKeepsItsIndexesSmall` and `TestImportGoesOnInAnotherTableOnceAnIndexIsFull`.
