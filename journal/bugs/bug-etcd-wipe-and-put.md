# A `Txn` cannot put a key that it also deletes by an open span

**Found by** the independent test of the clients.

**How it showed.** A `Txn` that deleted from a key to the end of the keyspace, and then put a key there, succeeded in etcd 3.7.5. Seam refused it as a duplicate key, and changed nothing.

**The cause.** etcd means to refuse it too, and does so for any span with an end. Its check overlooks the open end. It then gives the key a deletion and a put at one revision, and in Seam a key has one version at a timestamp.

**The fix.** The two make one version, which begins the key's count anew. A version's nonce already had the place of its step, and now has that of the delete too. An etcd watch makes both events of it.
Seam's own feed gives one change, whose version is 1. The responses and the events were compared with those of etcd 3.7.5.

A put with `ignore_value` or `ignore_lease` is still refused after such a delete. The first of those made etcd 3.4.16 panic. [The other order](bug-etcd-put-and-wipe.md) was fixed later.

**The cost.** It needs cluster version 3. A random nonce passes for such a pair once in 2^45 creations of a key, and a watch would then show a deletion of the absent key just before its put.

**The tests** are `TestTxnPutsAKeyAfterDeletingToTheEnd`, `TestDeletedSpanLeavesOutTheKeysThatArePutAnew` and `TestAgainstModel`.
