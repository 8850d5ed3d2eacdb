# A write-off could outlast its only audit entry

**Found by** the fixer of a forced removal's entries, by reading.

**How it would show.** `seam node remove --force`, or its `--cancel`, ends after its first step, on a node that is cut off. The cut heals, the node gossips the step, and its disk is lost before it has written the entry. That race was not staged.

**The cause.** [Such a node must accept the step](bug-action-without-its-entry.md), and can give the entry to no other.

**The fix.** The command carries it. Most voters of every range answer a question before the first step, and each now saves an entry when it is asked.

**The cost.** [One more line in the trail](refused-removal-looks-done.md), even if the removal is then refused. Each answer waits for a save, for up to 1 s, and `--cancel` asks once more.

**The test.** `TestNodesThatAreAskedAboutAWriteOffHaveItsEntry`.
