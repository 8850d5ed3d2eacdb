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

An entry ends every certificate of its key, as in release 0.4. A guard spares the nodes' own.

A narrower rule was built first, in ebbb3d06, and removed: an entry ended itself and the earlier certificates of its key, so that a renewal could keep its key.
An independent test showed two ways in which that let a revoked certificate write. Release 0.4 listed only one certificate for each key, so the later ones came back at the upgrade. And an authority that dates from midnight gives two certificates no order.
The price of the old rule is that a client's renewal needs a new key, if the old certificate is to be revoked. The manual says so.

A holder's file has its intermediates, and people append the whole file. So an authority that directly follows a certificate which it signed is passed over.
The same bytes could mean that both are to be revoked, and under release 0.4 they did. The first attempt only warned, and the same test saw a revoked intermediate come back at the upgrade. Now:

- A node whose store has no `revocations.pem` last ran 0.4, and takes every block as that did. From then on it keeps and spreads them like any other.
  At first only a node with TLS wrote the file, and only once its store was open. An independent test killed a new node in between, and gave TLS to one that had run with `--insecure`. Both revoked an intermediate for good, in silence.
  Now the file comes before a new store, and at any start without TLS (`TestOnlyAFolderOfRelease04LacksTheFileOfRevocations`). A node also logs what it revokes in this way.
  The file cannot show that 0.4 has run again since. [A folder that only 0.4 makes](../bugs/going-back-revived-an-authority.md) does.
- Otherwise the node warns. Unless the authority is in its own chain, it also sets `seam_certificate_unreadable` until the list is plain. That covers a new cluster which is given an old list.
- `seam certs revoke` writes such an authority twice.

The check of the list first verified a signature for each pair of a missing entry and a chain, under the lock that handshakes need. With 150 of each, new connections waited 2 s. It now compares names, and finds keys by a binary search.

## The guard

The first idea was to skip only an entry that ends the node's own chain. That fails where each node has a certificate of its own and all are listed: each spares itself, and shuts out the rest for good.
So a node that finds its own chain on the list takes no new entry for any node or authority. If it alone is meant, the others shut it out all the same. Entries for clients, and all earlier ones, stay in force.

A node never takes up a certificate that it holds to be revoked. It keeps the last good one, or does not start.

What is left: nodes that have a certificate each can still be revoked one after another, since each step looks like the expulsion of one. New certificates mend that, with no restart.
