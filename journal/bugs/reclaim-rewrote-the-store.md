# The first archival had a node rewrite its whole store

**How it showed.** In a scale model of the main job, two of three nodes compacted all their tables into the lowest level once archived spans began to be collected. At full size, level 0 had been seen to grow to 18 sublevels and stay there.

**The cause.** `Reclaim` kept the spans in which data was deleted, and joined any that touched. A node that joins gets the first range by a snapshot, and clears that range's span, which is then every key.
Each later deletion was joined to that. Once they came to a 64th of the store, all of it was compacted by hand, in the one slot that level 0 needs too. After a restart the spans of all tables with deletions were joined likewise.

**The fix.** Each span is judged by itself, and only those that are worth compacting are then joined.

**The test** is `TestReclaimWritesOnlyWhereMuchWasDeleted`. It wrote 13 MB of a store of 14 before the fix.
