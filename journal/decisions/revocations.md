# Where revocations live, and what an entry means

## The problem

A revocation [lapsed](../bugs/revocation-lapsed.md) on a node that started without the list. And an ordinary slip in the list [stopped the cluster](../bugs/revocation-stopped-the-cluster.md).
The two pull against each other: once revocations are permanent and spread by themselves, no restart mends a slip.

## Where they live

Only the last option was built. The others were judged by reading.

| option | against it |
| --- | --- |
| Refuse to start without a list that the node once had | A new node, or one with an empty disk, has had none. It also turns a lost file into an outage. |
| Records in the system keyspace | A node would serve callers before its first poll, or would have to refuse all of them while the first range is down. That is when an operator may need to revoke. The keyspace is also small, and the list has no bound. |
| The whole list in each hello | A certificate takes 600 bytes, and a hello has 512 KiB at most. |
| **A digest in each hello, and the lists only if those differ** | It costs one more round trip on such a connection. |

The set only grows, so two nodes need no order to agree: each takes the union. A node saves it in `revocations.pem`, beside its store.

With TLS a node already served no data until it had heard the time from a peer. That word comes by a connection that opened with the exchange. So a node that joins or returns knows its peer's revocations before it serves, with no new wait.
A later revocation ends the node's connections for news, which join all the nodes, and their next hellos spread it. To end the stores' connections instead would look like a death to the peers.

A node of release 0.4 sends no digest, and so is sent no list. It ignores the field and the file, so neither needs a cluster version. Until it is upgraded it needs `revoked.crt`, as before.
A greeting has no digest either, since it may come from another cluster.

## What an entry ends

| rule | for | against |
| --- | --- | --- |
| Every certificate of its key, as in 0.4 | A leaked key is gone at once. | Revoking the old certificate ends a renewal that kept the key. A guard on the node's own chain would not save the clients, or nodes that have a certificate each. |
| Only itself, as a CRL does | It is what operators expect. | The thief of a key can show an earlier certificate of it. |
| **Itself, and the earlier ones of its key** | Both of the above hold. | After a leak the latest certificate must be revoked. |

Certificates are compared without their signatures, since a holder can alter an ECDSA signature and keep it valid.

A holder's file has its intermediates, and people append the whole file. So an authority that directly follows a certificate which it signed is passed over.
The same bytes could mean that both are to be revoked. The node therefore warns of each authority that it passes over, and `seam certs revoke` writes such a one twice.

## The guard

The first idea was to skip only an entry that ends the node's own chain. That fails where each node has a certificate of its own and all are listed: each spares itself, and shuts out the rest for good.
So a node that finds its own chain on the list takes no new entry for any node or authority. If it alone is meant, the others shut it out all the same. Entries for clients, and all earlier ones, stay in force.

A node never takes up a certificate that it holds to be revoked. It keeps the last good one, or does not start.

What is left: nodes that have a certificate each can still be revoked one after another, since each step looks like the expulsion of one. New certificates mend that, with no restart.
