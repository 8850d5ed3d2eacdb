# A `Txn` cannot put a key that it also deletes by an open span

This bug is open.

**Found by** the independent test of the clients.

**How it shows.** A `Txn` that deletes from a key to the end of the keyspace, and then puts a key there, succeeds in etcd 3.7.5. Seam refuses it as a duplicate key, and changes nothing.

**The cause.** etcd means to refuse it too, and does so for any span with an end. Its check overlooks the open end. It then gives the key a deletion and a put at one revision, and in Seam a key has one version at a timestamp.

No fix was tried. A put that began the key's versions anew would leave the same state, but a watch would lack the deletion, and so a refusal would become a different answer.

**The test** is `TestTxnPutsAKeyAfterDeletingToTheEnd`, which is expected to fail.
