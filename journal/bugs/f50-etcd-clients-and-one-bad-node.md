# One bad node cut off etcd's clients, and failed their STM

**How it showed.** A node that had started on a full disk answered `MemberList` with nobody. A client with `AutoSyncInterval` took that for its
endpoints, and never reached the cluster again. And an STM failed if its node's own replica lagged, though the other two were well, which also made
`TestSTM` fail one time in thirty (P37).

**The cause.** An empty list was given as an answer. A `serializable` read in a `Txn` asked only the node's own replica, and etcd's client repeats
no `Txn`. One at a revision did go elsewhere, but was followed by a recent read of the same key, for which the `Txn` had no use.

**The fix.** A node that knows of no cluster answers `Unavailable`. A recent read in a `Txn` begins with the node's own replica, and goes on to the
others. A `serializable` `Txn` whose reads are all at revisions makes no other read, so it is answered even while its range has no majority.

**The tests** are `TestAutoSyncOutlastsOneFullDisk`, `TestReadsInTxnPassALaggingReplica` and `TestTxnReadsThePastWithoutAMajority` in `etcdapi`.

**The cost.** If no replica can answer, such a `Txn` now waits for its deadline, and does not fail at once.

## Changed tests

The first reproducer of the read at a revision found its replica to be lagging by waiting for a `serializable` `Txn` to fail, which is the other half of this bug.
`TestReadsInTxnPassALaggingReplica` waits instead until a plain `serializable` `Range` has been refused three times, which still asks only that replica.
It fails, and is not skipped, if that does not happen. Without the fix both of its reads fail.

## A second reader

The replacement is as strict as the first reproducer. It has the same fault, and makes the same read at the latest revision through the same node. It also tries a recent read, and fails where the
other skipped. Nothing else was found.
