# A cluster's only node does not serve from a copy of its folder

This bug is open.

Its name is `lone-node-moved-waits`. It costs a salvage, and no data.

**Who found it.** It was an admitted limit, which [a runbook](../../docs/runbooks.md#the-only-node-waits) covers.

**How it shows.** The node is stopped, its folder is copied to another disk, and the machine reboots. On the copy, the node answers nothing.

**The cause.** Nothing shows that the original has taken no write since the copy was made, and there is no peer to ask. So [no fix is possible](../reviews/outages.md#no-fix-is-possible).

**The test** is `TestLoneNodeServesFromAnotherDisk`, which is expected to fail.
