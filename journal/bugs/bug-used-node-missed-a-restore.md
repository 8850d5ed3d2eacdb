# A node of a used cluster missed a restore, and denied its keys

**Found by** the fixer of [the same bug in an empty cluster](bug-empty-node-denied-a-restore.md).

**How it showed.** A key was put and deleted in a new cluster. One node was then cut off during a restore, and said that a restored key was absent at the backup's timestamp.

**The cause.** A store that has held data must serve the past while it is cut off, and cannot tell a restore from any other partition. The restore needed only a majority.

**The fix.** Since the node cannot know, the restore waits for it.

- A store that holds data notes that in the system keyspace, before it can collect any. So the cluster remembers its use when the data, and the nodes that held it, are gone.
- If the cluster was used, the restore needs every node that is not removed. It refuses after ten seconds, with the cluster as it was.
- Once the ranges are cleared, and before any is loaded, each node saves that it has heard so. Its replicas that know of no restore then answer only while they are recent.
- A replica counts as recent for a second after it is cut off, so a very quick restore could be denied even in an empty cluster. The restore now waits that second out.

To refuse every used cluster would have been simpler, but people try a new one with a put and a delete.

**The cost.** A restore takes 1.25 s longer. In a used cluster, one node that is down stops it. A node of ef3e152a must answer, but saves nothing.

**The tests.** `TestRestoreIntoAUsedClusterNeedsEveryNode` and `TestUsedNodeThatMissedARestoreDeniesNoKey`.
