# The audit trail was given without its latest entries

**Found by** the fixer of [entries that were lost with a disk](bug-audit-entry-lost-with-a-disk.md).

**How it showed.** A span was deleted, and its leader was killed and wiped. For about 15 s `seam audit` lacked the delete, and did not say so. With no fault, it could lack another node's entries for 5 s.

**The cause.** A read wrote only its own node's waiting entries first.

**The fix.** It now asks every node to write its own, and to hand over the copies that it keeps. It writes those whose process has not answered. The response names the silent nodes, and `seam audit` warns of them.
It warns of even one, since that may be the keeper of a node that was lost and replaced.

**The cost.** A read makes a call to each node, and waits up to 5 s for one that hangs. A node of ef3e152a counts as silent.

**The tests.** `TestFirstTrailAfterALostDiskHasItsEntries`, which was the expected failure, and `TestTrailHasWhatOtherNodesHaveJustAnsweredOrNamesThem`.
