# An etcd client stays with a slow node

No fix is possible that does not turn a delay into an outage.

**Found by** a reading of [what the journal had admitted](../decisions/slow-machines.md).

**How it shows.** Leaders leave a node that is slow but answers. An etcd client goes on sending it its share of the calls.

**The cause.** `clientv3` sends calls in turn to every endpoint that it can connect to.

**What was tried.** Each thing that a server can do was tried on `clientv3`, with stand-ins for three nodes, of which one took 50 ms over a put. One client knew all three and made 90 puts. Another knew only the slow one, and made 30.

| the slow one | the first client's puts that went there | that failed | the second's that failed |
| --- | --- | --- | --- |
| does nothing | 30 | 0 | 0 |
| sends GOAWAY every 200 ms | 32 | 0 | 0 |
| reports that it is not serving, by gRPC's health service | 30 | 0 | 0 |
| answers `Unavailable` | 30 | 30 | 30 |
| takes no connection | 0 | 0 | 30 |

Only the last moves a client, and it stops every client that has no other endpoint. A client does not say which others it has, so the node cannot tell the two apart.
A node counts as slow from a few milliseconds on, so that would be far worse than the delay.
