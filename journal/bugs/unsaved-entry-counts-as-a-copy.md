# An audit entry that no disk had saved passed for safe

**Found by** the independent test of the fixes to backups, by reading.

**How it showed.** In a test, no node could write its file `AUDIT`, as the write hung or found no room. A span delete was acknowledged, and after a crash of all nodes the trail lacked it.

**The cause.** `Keep` answered OK after a second, or after a failed save, so that a full disk would not stop the delete that frees it.

**The fix.** Only a finished save counts, on a keeper and on a cluster's only node. If too few succeed, the entry is written to the trail itself, which needs no new file. If that fails too, the request is refused.

**The cost.** While the files cannot be saved, each span delete needs the first range, and a write there. A node that is cut off takes up to 4 s to refuse a span delete, and not 2.

**The test.** `TestNodeThatCannotSaveAnEntryIsNoCopyOfIt`.
