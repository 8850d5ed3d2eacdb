# Tables of receipts passed for a backlog, for ever

**How it showed.** In some of the runs in which [`TestFullDiskDoesNotStayOverloaded` hung](bug-no-room-to-compact.md), there was room to compact, and Pebble wanted no compaction of level 0.
A user would see a store go on refusing writes as overloaded, however much room an operator made.

**The cause.** Each flush deletes the last one's receipt and writes its own. Once a cut has parted the receipts from the data, each such table overlaps only the next. Pebble gives each a sublevel, so
there were 33. But it compacts by the most tables over any one key, which was 2. The engine refused writes by the first count, and with no writes nothing ever changed. Large snapshots waited by the same count.

**The fix.** The engine goes by the depth, as Pebble does, for every decision. The gauge `seam_engine_l0_sublevels` still shows Pebble's count.

**The test.** `TestTablesThatOverlapOnlyTheNextAreNoBacklog` fails without the fix.

**The cost.** The bounds of level 0's tables are sorted after each flush or compaction. Such tables may now stay until Pebble has another reason to compact them.
