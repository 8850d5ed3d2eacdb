# One node's hung mount held up a restore for good

**Found by** the independent test of the operator's tools.

**How it showed.** `seam restore` printed nothing and never ended, though two of three nodes could read the files.

**The cause.** The command waits for a node for as long as that answers pings, and no context ends a read of a hung mount.

**The fix.** A node fails its pings while reads of the run's folder wait and none has ended for 20 s. Its work then goes to the others, as a dead node's does.

**The cost.** Such a restore takes 20 s longer.

**The test.** `TestFolderHangsOnlyWhileNoReadEnds`.
