# Slow watchers kept every turn at a large revision

This bug is open.

**Found by** the independent test of the last fixes.

**How it showed.** Four watchers read a large revision at 160 KiB a second. A healthy watcher of another prefix got nothing of its own, and ended as compacted.

**The cause.** A stream lost [its turn](bug-crowd-at-a-large-revision.md) only if it read nothing.

**What was fixed.** It also loses it after each quarter of `history.keep`, if a later revision waits.

**The cost.** The slow watcher begins again, and may be compacted.

**What is left.** A healthy watcher still waits behind slow ones at the same revision, who would else oust each other for ever, and behind all that are in line before it. `TestQuickReaderDoesNotWaitForASlowOneOfItsRevision` shows that, and is expected to fail.

**The test** is `TestSlowReaderGivesWayToALaterLargeRevision`.
