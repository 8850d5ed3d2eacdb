# The runbook for a mistaken delete lost writes

The independent test of everyday use found it.

## How it showed

`seam del-range` deleted 32 ranges beside live writers. The runbook exported the state just before the first delete and imported it, and 29 of 3,675 acknowledged entries stayed missing. Its last step dropped their pin.
A restore from just before the timestamp that the command printed brought back 3 keys of 8.

## The cause

Each range deletes its piece at a timestamp of its own, and takes writes until then. So no one state has all that was deleted. The command printed the last of those timestamps.

## The fix

`seam del-range` is one transaction, and so has one timestamp. It goes by pieces only with a request ID, whose records name the pieces, or above 1,000 ranges, and then it prints the first timestamp too.

Programs still delete by pieces, so the runbook no longer reads one state. `seam export --deleted-from` takes from the feed the value that each key lost, and the last one if it was deleted twice.
An export and an import for each timestamp, the latest first, would have done the same with no new flag. But that reads the span once for each range, and is a long loop to type on a bad day.

[The restore of a prefix](bug-undelete-from-a-backup.md) does the same with a backup.

## What it cost

While the command runs, the span's readers and writers wait for its locks. If one of its ranges is unavailable, it deletes nothing, where it used to delete the rest.
The delete is one revision, so an etcd watch of the span is canceled sooner for its size: at 200,000 keys on a node with 512 MiB.

## The test

`TestRunbookUndoesADeleteBesideWriters` and `TestDelRangeHasOneTimestamp`.
