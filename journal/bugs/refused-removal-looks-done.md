# A refused removal was in the audit trail as a removal

**Found by** the independent test of backups, by reading.

**How it showed.** `seam node remove --force` of a running node was refused, and the trail had a `remove` for it.

**The cause.** [The entry that voters save beforehand](write-off-on-one-disk.md) had the action's name, though it records only a question.

**The fix.** That entry is now `check removal`, and only a step that a node takes is a `remove`. It is not taken back on a refusal, since no voter knows what a node that is cut off has recorded.

**The cost.** None.

**The test.** `TestNodesThatAreAskedAboutAWriteOffHaveItsEntry`.
