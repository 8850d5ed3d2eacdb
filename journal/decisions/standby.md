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
- **The floor.** After a gap, the standby is compared with a full backup, and each load deletes the keys that it lacks. That leaves no deletion for a key that was never there, so a late load of the abandoned round could add one. Each range first logs that it takes no earlier round.
- **Merges.** A restore lets no range merge, and at first a standby did not either. Beside an archived journal it would have gained thousands of empty ranges a day. Now the left range's leader compares the two once the right one is frozen, when neither can change its phase.
- **Vacant ranges.** A collection notes when all of a range will be garbage, and the range is then cleared unread. Going back can undo the deletions that made it so.

Request IDs are forgotten by the other cluster's thresholds, and not by the standby's clock. Those too are in the record, so that no range needs an entry for them in each round.

## The command drives

The nodes could follow by themselves, as they back up. But they would have to store the identity of an encrypted place, and the owners and takeovers of backup jobs would be needed once more.
The command has no state, so any number may run, and an alert fires if none does.

## The old cluster

Nothing fences it. A mark in the place could stop its backup, but not its writes. To stop those, it would have to hold a lease from the place, and would then fail whenever the place did.

**Can a program that follows the guide get a wrong answer?** Only if it reaches the old cluster after the opening. The guide used to allow that in two ways: it asked for the old nodes to be stopped or cut off, which nobody can do to a region that is out of reach, and it let the old names be moved to the new nodes.
Its steps can now always be taken: stop the clients, and restart them with new names only. No node of one cluster tells a client of the other's, since the two have different IDs and share nothing but the place.

| fence | why it was not built |
| --- | --- |
| `seam open` leaves a mark, and the old cluster ends when its job sees that | A rehearsal of the switch would end the real cluster. And a region that returns serves for seconds before its job looks, or for good if the place is lost, so the guide's steps would still be needed. |
| `seam open` refuses while the place still grows | It would catch only an old cluster that is well and reaches the place, and would refuse each rehearsal. The command warns of that. |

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
