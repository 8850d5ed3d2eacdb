# A `Txn` could not delete by an open span a key that it had just put

**Found by** the fixer of [the opposite order](bug-etcd-wipe-and-put.md).

**How it showed.** A `Txn` put a key, and then deleted from before it to the end of the keyspace. etcd 3.7.5 takes that, by an oversight in its check. Seam refused it as a duplicate key, and changed nothing.

**The cause.** etcd's watchers get the put, with its value, and then the deletion, at one revision. Seam's one version at that timestamp must be the deletion, and a deletion has no value.

**The fix.** The key's versions are just those of the delete. The put goes into a record of the key, of the kind that expires with its history, and so does its deletion if no version stands for that.
Snapshots, checks and collection already handle such records. Only an etcd watch asks for them, so reads, backups and Seam's own feed see a plain delete.

A deletion with a value was the other way. But collection and the consistency checks know a deletion by its size, and a mistake there would bring a key back.

**The cost.** It needs cluster version 3. A watch's read of the history looks for such a record at each key that it passes.

**The tests** are `TestTxnDeletesToTheEndAfterPuttingAKey`, `TestRoundHasAllOfAKeysChangesAtATimestampOrNone` and `TestAgainstModel`.
