# Can release 0.4's changes give a wrong answer?

A reader who wrote none of the code read the changes since 0.3 for wrong answers and lost data, and tried some on real processes. It had about twenty minutes.
"Read" below means that nothing was run.

## Found

[An archived backup was taken for the cluster's own](../bugs/archived-backup-of-another-cluster.md). It is fixed.

## What held

| change | what was tried |
| --- | --- |
| Small current reads | One writer made puts, deletes, transactions and span deletes in turn, on three keys. Four readers, two with limited certificates, made scans and gets of many keys over HTTPS. Each answer had to be a state that the writer had passed through, and no older than its last acknowledged write. In 70 s with 34 splits, 34 merges and six kills or pauses, all 17,751 were. The etcd API's timestamps were only read. |
| IDs over HTTP | Put, add, delete, transfer, commit and batch-commit each refuse a write that has none. A null is refused too. |
| A request's status | 4,000 adds to one key, with `request.max-bytes` at 64 KiB so that their IDs would spill, through nodes of both releases. Every status that was asked said applied, and after two rounds of repeats the total was 4,000. |
| A mixed cluster | That cluster began at 0.3, took this build node by node, put one node back, and was upgraded. Its checks passed, and no node logged an error. |
| Positions | A cluster that was restored from a salvage refuses the old one's position at the command line. The gRPC call was read. |
| Certificates | With TLS, these served: a one-node cluster after a restart, three nodes after all were killed, and two of three. A lone survivor gave its status and metrics, and was salvaged and restored. |
| A difference across terms | Read. `Control.difference` and `Lineage.differing` are in no log entry and no range's state, and 0.3 decodes both messages without looking for unknown fields. Its leader takes the report for a request to check. No mixed cluster was run with replicas that differ. |
| The salvage's `until`, and inherited replicas | Read. |
| `diskfile` | Read against 0.3, call by call. No sync or check is missing, but for the one that was put back. |
| The log's kept files, the index's heads, and `cell` | Read. |
| The packages | Read. Every attempt has the same bytes, ID and date, and a doubt outlasts any later "unavailable". |

## Doubts that were not shown

- After an attempt whose outcome is unknown, the packages report `INVALID` as "changed nothing". That is right while every node judges the same bytes alike.
  It would be wrong if a proxy answered with gRPC's `INVALID_ARGUMENT`, or if an older node refused a whole batch for a field in another of its transactions. No such field exists yet.
- The search for forks passes over an archived manifest, as over a deleted one. So a copy of a cluster may not notice the real one's later backups, if a rule has archived them all. The manual says that a rule must leave the newest backup alone.
- Under a leader of 0.3, a follower that holds a difference stays silent if the leader's check then finds none. That costs only its own reads, until a leader of this release hears it.
