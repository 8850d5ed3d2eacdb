# A node without the mount backed up to its own disk

**Who found it.** The independent test of backups.

**How it showed.** The owner of a following job lost its mount. It made the folder again on its own disk, and `seam backup` succeeded. The shared place had a gap for good.

**The cause.** One node's word that a file was missing broke the chain, any write made the folder, and no second node ever looked at a manifest.

**The fix.** A manifest counts only once most of the live nodes see it. Before an owner breaks a chain, writes a full backup or confirms its first manifest, they must see a probe of its own. A job that follows never makes its place again by itself. See [the decision](../decisions/trusting-a-place.md).

**What it costs.** A call to each node for each manifest. A following job whose place was emptied on purpose waits for a command, which on a lone node must be `seam backup stop`. Nodes of ef3e152a cannot look, and are not counted until they are upgraded. A single backup of a one-node cluster cannot tell a missing mount from a folder that was removed.

**The tests.** `TestBackupPassesToANodeThatHasThePlace`, `TestBackupIsNotConfirmedInOneNodesCopyOfThePlace` and `TestFollowingWaitsForAMissingMountAndLeavesNoGap`.
