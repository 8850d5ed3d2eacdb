# The audit trail could miss or misstate a span delete

The independent test of limits saw the first two by reading, and the manual admitted the rest.

## How it showed

A client that claimed a wide `part_of` had the trail show that span, and many deletes as one. A thousand empty spans ahead of a real one kept it out of the trail and the log.
A killed or flooded node lost its last entries. Branches that never ran were recorded.

## The cause

An entry was made from the request, and not from its answer. It was then held in memory for up to five seconds, in a list that dropped what did not fit.

## The fix

An entry has what the answer says was deleted, at its timestamp. The pieces of one call are joined when the trail is read, if they adjoin. A list that is full folds a caller's entries into one that covers and counts them, and so does the log.

A node saves the entry in `AUDIT`, with an unknown outcome, before it starts the delete. It writes that file's entries to the trail at its next start.

| other ways | why not |
| --- | --- |
| Write to the trail before the delete. | Every write saves the whole system keyspace, so the cluster allows five a second. And deletes would stop with the first range. |
| Put the caller in the range's log entry. | That is a new format for writes and for transactions' parts, and every replica would write to the trail. |

## What it cost

A span delete waits for two more syncs, which concurrent ones share, and for a second on a disk that hangs. It goes ahead if the file cannot be written.
An entry that is not yet in the trail is [kept by other nodes too](bug-audit-entry-lost-with-a-disk.md).
The trail is still bounded, so a caller can push out its own older entries, which then remain in the nodes' logs.

## The test

`TestTrailHasWhatWasDeletedAndNotWhatWasClaimed`, `TestKilledNodeLosesNoEntry`, `TestFloodOfDeletesIsCountedAndCovered`, `TestNoFloodHidesADelete` and `TestPiecesOfOneCallAreJoined`.
