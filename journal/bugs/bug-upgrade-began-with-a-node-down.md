# An upgrade began with a node down

**Who found it.** The independent test of the operator's tools, on real processes.

**How it showed.** A node died a second before `seam upgrade`. The command failed, and status gave the old version, but the old program now refused the other nodes' folders.

**The cause.** The step that cannot be undone went by gossip, which had yet to miss the node.

**The fix.** The node that begins an upgrade first calls every other, and takes its newest version from its own answer. A node can still die just after it has answered. The command then says that the upgrade has begun, and it ends when that node returns.

**The test.** `TestUpgradeDoesNotBeginJustAfterANodeHasDied`.

**The cost.** An upgrade is refused while its endpoint's own link to some node is cut.
