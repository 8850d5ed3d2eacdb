# A refused removal was in the audit trail as a removal

**Found by** the independent test of backups, by reading.

**How it would show.** `seam node remove --force` passes its first round of questions and is then refused, as when only the command cannot reach the node. The trail has a `remove` for it. That was not staged. A refusal in the first round leaves no entry.

**The cause.** [The entry that voters save beforehand](write-off-on-one-disk.md) had the action's name, though it records only a question.

**The fix.** That entry is now `check removal`, and only a step that a node takes is a `remove`. It is not taken back on a refusal, since no voter knows what a node that is cut off has recorded.

**The cost.** None.

**The test.** `TestNodesThatAreAskedAboutAWriteOffHaveItsEntry`.
