# Cursors

In a trial, a feed's reader that was away for four minutes got "timestamp too old". The remedies were a longer `history.keep` or a pin. Both keep every key's history, and a pin needs an admin's certificate.
For the reference user the accounts' old versions are most of that, and the journal that a reader wants has almost none.

Only the chosen design was built. The others were argued.

## Keeping one span

| option | verdict |
| --- | --- |
| Let readers make pins | No. A day of all history is over 2 TB for the reference user. |
| Put the cursor in each range's state | No. A cursor over 27,000 ranges would log an entry in each at every advance. |
| Collect by key, within a range | No. A range has one threshold, which reads, snapshots and the comparison of replicas all go by. |
| **A pin with a span, in the record of the pins** | Chosen. The [model of pins](pins.md) had the case already: it is safe if a merge checks the limit. |

Sharing the record makes a cursor's creation atomic with the horizon. The price is that advances compete with backups' pins, so a node makes at most 10 changes a second for each certificate.

**Cutting ranges at the bounds is not enough for safety.** A leader whose copy lacks the new cursor would still merge with a neighbor that has collected further. So the leader checks when it commits, by its own copy of any age.
It also checks before it begins, or a copy that is only a poll behind its neighbor's would freeze that range and then abort. The cuts are there so that a small cluster, whose one range has every key, keeps only the cursor's history.

A reader can thus cause splits, and could have made thousands of ranges by creating and dropping cursors. So after its first 60 it may make one in ten seconds.

## The limit

A cursor ends when its timestamp is its ttl old, and not when it has been idle for that long. A reader that advances slowly would otherwise keep history without bound.
The most is a week. So history that no copy vouches for now goes after a week and an hour, where it was 25 hours: a node that has just started knows of no cursor.

At first there was no limit in bytes, since a cursor that ends early costs its reader a new copy. But any reader's certificate could then fill every disk, with a cursor on the busy accounts.
Ranges are cut at a cursor's bounds and count their old versions, so each node can weigh a cursor by itself.

| limit | verdict |
| --- | --- |
| Bytes in the whole cluster, given with the cursor | No. It needs a sum over all nodes, and the reader would choose it. |
| A fixed share of the disk | No. An archival turns live data into history and takes no more room. It would end the very reader that is working through it. |
| **Twice what the node's disk has free, or `cursor.max-bytes`** | Chosen. It ends a cursor only if that triples the free space. |

A range's history counts against the cursor that is furthest behind there. Collection lags, so the next one would at once be blamed for what the last had kept. So a cursor must be over the limit for two minutes, or `history.keep` down to 20 s, and keep no less at the end.

## Whether it is new

"This call created it" was the first idea. But calls are repeated and hedged, and a reader can crash between the call and its copy. Each would then be told that an empty cursor is old. So `new` means that it has never been advanced, which any call can tell.

## The calls

The Go client's frames answer questions about routes in order, so a call that waits for the first range would hold up the connection. Each call about a cursor opens a gRPC connection of its own.
None needs a nonce or an entry in the audit trail, which a reader could otherwise flood. A repeated create finds the cursor, an advance only moves on, and a drop names the cursor's first timestamp.
