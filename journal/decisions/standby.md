# A standby cluster

## The problem

If most zones are lost, the only way back was a restore, at an estimated seven hours for 1 TB a node. A standby must apply a following backup within seconds, and open within a minute.
The hard part is the opening. A round of changes goes to many ranges and is not atomic, and a busy standby is in the middle of one for much of the time. The disaster that calls for it may take the place too.

## How a round becomes whole

Only the last option was built. The others were argued.

| option | why not |
| --- | --- |
| Finish the round when opening. | It needs the place and the identity just when they may be lost. The standby would then have half of some transactions for good. |
| Stage each round in the ranges, and then apply it. | Every key is written twice. |
| Spool the files on the standby's disks. | That is a second way to replicate data. |
| Move every range's own time after each round. | It logs an entry in every range every two seconds, however idle. |
| **Load versions over the old ones, keep one record, and go back when opening.** | It needs the engine to delete a key's newest version, which nothing else does. |

Going back reads only the blocks with later entries, by the filter that backups use. It runs in one entry of each range's log, so its worker does nothing else meanwhile. A round is therefore limited to 128 MiB, unless one manifest is larger or it brings the whole state.

## What each guard is for

Each has a mutant under R78.

- **The aim.** A round loads only each key's newest change. If two commands chose different ends, the later one's version would shut out the earlier one's, and going back would then pass over a change. So the end is in the record before the first load, and only rises.
- **The GC threshold.** A restore sets it to the present when loading begins. A standby's starts at the backup's time, and follows the record. A cluster that has already collected past that time is refused.
- **Late loads.** A load may arrive again after its key's deletion has been collected, so versions from beneath the threshold are ignored.
- **The floor.** After a gap, the standby is compared with a full backup, and the keys that this lacks are deleted. That leaves no deletion for a key that was never there, so a late load of the abandoned round could add one. Each range first logs that it takes no earlier round.
- **Merges.** A restore lets no range merge, and at first a standby did not either. Beside an archived journal it would have gained thousands of empty ranges a day. Now the left range's leader compares the two once the right one is frozen, when neither can change its phase.
- **Vacant ranges.** A collection notes when all of a range will be garbage, and the range is then cleared unread. Going back can undo the deletions that made it so.

Request IDs are forgotten by the other cluster's thresholds, and not by the standby's clock. Those too are in the record, so that no range needs an entry for them in each round.

## The command drives

The nodes could follow by themselves, as they back up. But they would have to store the identity of an encrypted place, and the owners and takeovers of backup jobs would be needed once more.
The command has no state, so any number may run, and an alert fires if none does.

## A source whose past changes

The rounds assumed that a cluster's past never changes. A restore, an opening or a mended replica changes it, and so does following a drill's copy. Five outside cases ended in a standby that [differed in silence](../bugs/bug-standby-differs-from-its-backup.md).
Each of those breaks the chain of changes, so no manifest needs a mark: a round that cannot begin just where the last ended is whole. What such a round should do was the question. Only the last option was built.

| option | why not |
| --- | --- |
| Store the old versions too. | It mends only keys that are missing. An opening could not take them back, so `--as-it-is` would give half of a restore. |
| Replace whatever differs. | The same, and a collection that is under way could delete a version that was written again under its old timestamp. |
| Clear the standby, and load it anew. | For hours there would be nothing to open, perhaps for the sake of one key. An operator can build another beside it. |
| Have each load report what it drops. | It sees neither a request ID that only the standby has, nor a version that it stored and should not have. To tell it more changes the log's entries. |
| **Read the ranges, load what differs and is later than the record, and read them back.** | A standby whose source is restored must be made anew. |

The reads are current ones of the leader, so a difference is never a stale replica's. It counts only if the record has not moved, and stays in the record, so that a service which restarts does not read the data again and again.
We first meant to compare request IDs by a sum. Chains that overlap give a record twice, and the two sides forget at different moments, so each part keeps 24 bytes for each instead.

In the simulator, `TestStandbysOfARewrittenClusterInStorms` rewrites a made-up source in those ways. Every storm with a real workload also fails if a difference is found.
A false difference would be costly, so real clusters were tried too: ten forced gaps in 140 s beside the ledger and transfers, with request IDs that expired and spilled, splits, merges and two commands at once. None was found, and the 425,898 keys were equal at the end.

## The old cluster

[A mark in the place](replaced-cluster.md) stops it, if the operator asks for that.

## Measured

The targets were 10 s behind at 150,000 writes a second, and a minute to open. [The manual](../../docs/failures.md#most-of-a-cluster-is-lost) has the method. The last column is how long the 32 cores waited for their host.

| run | writes a second | lag: median, most | the backup's own | opened in | lost | the standby's cores | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 149,707 | 3.4, 5.3 s | 2.7, 4.5 s | 0.6 s | 2.9 s | 3.1 | 38 s |
| 2 | 149,721 | 3.4, 4.8 s | 2.8, 4.1 s | 0.5 s | 2.6 s | 2.7 | 14 s |
| 3 | 149,666 | 3.0, 5.1 s | 2.5, 4.6 s | 0.5 s | 2.0 s | 2.5 | 11 s |

In each, the opened cluster's 3.8 million keys had the checksum of the place's. The standby adds about 0.6 s to the backup's lag, so the backup's two seconds between rounds are now the limit.
The runs last 25 s, with two million accounts. S3, a long run, thousands of ranges and going back from a whole round of a large cluster were not timed.

The simulator's storms found no fault in the standby, and three in [the storm itself](../reviews/changed-fault-tests.md#the-standby-and-half-of-the-keepers). The protocol has no model of its own.
