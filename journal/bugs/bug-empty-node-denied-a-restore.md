# A node that had missed a restore said that its keys had not existed

**Found by** the independent test of the operator's tools.

**How it showed.** One new node was cut off, or down, during a restore. A read at the backup's timestamp got "too old" elsewhere, but no key and an empty scan there.

**The cause.** A restore loads data beneath the closed timestamp, and needs only a majority. The replica that missed it was exact, by R1, at every time up to its closed timestamp.

**The fix.** A store that has never held data answers a read of the past only if its replica is recent, as for a recent read. To refuse all times before the founding would have broken reads of a few seconds ago in a new cluster,
and to wait for every node would let one stop a restore. A cluster that held data before its restore [does wait for them](bug-used-node-missed-a-restore.md).

**The cost.** In a cluster that has never been written to, a node that is cut off refuses reads of the past.

**The test.** The script `empty_store_may_have_missed_a_restore`.
