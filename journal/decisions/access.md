# Who may do what, and how does trust end?

A certificate carries its holder's role and key prefixes, so no node needs a table of users. Revocation is a file of certificates beside `ca.crt`, and a change to either closes the connections that it no longer covers.
With certificates, gossip goes by TLS, because a key for UDP packets would stay with a revoked node.

## The problem

Any client certificate could read and write every key. A new authority changed neither the open connections nor the key that sealed gossip, so a node that was thrown out could go on serving, and could call others dead.

## The options

All were weighed by argument, and none was measured.

| question | chosen | passed over |
| --- | --- | --- |
| Where do rights live? | In the certificate. | In a range: the check would then need a majority, and a cache of it would need revoking too. |
| How is one revoked? | By a list in the folder, which is trusted as `ca.crt` is. It matches by public key. | A signed list: it adds nothing in a folder that is trusted already, and existing authorities may not sign one. |
| What protects gossip? | TLS. A probe to a store that has not been probed lately costs a handshake. | A key for each recipient, renewed at each revocation: a node that hears of the revocation late would pass the new keys on. |

The node's own client does not say whose certificate it met, so all its connections are closed at any change of trust. Such changes are rare, and its calls are retried.

An unlimited certificate pays one comparison for a request. A limited one's etcd calls are not started on the connection's reader, so they cost a goroutine each.

## What is left

Gossip by TLS has run on clusters of up to five nodes. What its handshakes cost in a large one was not measured.
