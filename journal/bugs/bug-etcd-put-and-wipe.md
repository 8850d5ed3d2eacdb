# A `Txn` cannot delete by an open span a key that it has just put

This bug is open.

It is what is left of [the opposite order](bug-etcd-wipe-and-put.md), which was fixed.

**How it shows.** A `Txn` puts a key, and then deletes from before it to the end of the keyspace. etcd 3.7.5 takes that, by an oversight in its check. Seam refuses it as a duplicate key, and changes nothing.

**The cause.** etcd's watchers get the put, with its value, and then the deletion, at one revision. Seam's one version at that timestamp must be the deletion, and a deletion has no value.

**Why the same fix does not serve.** There the extra event had no value, and fitted in the nonce. Here it needs a new kind of version in the engine, snapshots and backups, for a value that no read can return. That was not built.
To leave the put out would turn a refusal into a watch that misses an event.

**The test** is `TestTxnDeletesToTheEndAfterPuttingAKey`, which is expected to fail.
