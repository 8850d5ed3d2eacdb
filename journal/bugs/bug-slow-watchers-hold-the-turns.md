# Slow watchers kept every turn at a large revision

This bug is open.

**Found by** the independent test of the last fixes.

**How it showed.** Four watchers read a large revision at 160 KiB a second. A healthy watcher of another prefix got nothing of its own, and ended as compacted.

**The cause.** A stream loses [its turn](bug-crowd-at-a-large-revision.md) only if it reads nothing. The turns bound the node's memory.

**What was tried.** A stream also lost its turn after each quarter of `history.keep`, if a later revision waited. The independent test of the clients then ran eight steady watchers that each needed 18 s, with a `history.keep` of 40 s.
The oldest four were ousted half done and ended as compacted, in 2 runs of 2, where all eight had been served before. A healthy watcher also still waited behind slow ones of its own revision. So that was undone.

**The tests** are `TestSlowReaderGivesWayToALaterLargeRevision` and `TestQuickReaderDoesNotWaitForASlowOneOfItsRevision`, which are expected to fail.
