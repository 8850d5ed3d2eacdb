# An audit entry was lost with its node's disk

**Found by** the fixer of [the trail's other gaps](bug-audit-missed-span-deletes.md).

**How it showed.** A span was deleted, and its leader was killed and wiped at once. The trail never had the delete. The same went for a split, or the removal of a node.

**The cause.** For up to five seconds an entry was only in its own node's file.

**The fix.** Before it starts a span delete, a node has one other save its unwritten entries, or two if any range has five replicas. It prefers other zones and hosts, and asks one more node every 100 ms.
If too few answer in two seconds, it refuses the delete, which is retried. A keeper writes the entries to the trail itself if their node says no more of them for ten seconds, or when it restarts.
An administrator's action waited for the same copies before it was answered, and [stood if no node answered](bug-action-without-its-entry.md).

To write the trail itself first would stop all span deletes with the first range, and allow five a second.

**The cost.** A span delete or an action waits for a round trip and another node's syncs, beside its own. An entry that a keeper writes may say "outcome unknown". A node of ef3e152a keeps nothing, so the gap closes with the upgrade.

**The test.** `TestLostDiskLosesNoEntry`.

Until a keeper had written the entry, [the trail was given without it](bug-audit-entry-comes-late.md).
