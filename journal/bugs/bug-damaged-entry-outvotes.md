# A damaged entry of the log outvoted the only right replica

Such an entry is [no longer applied](bug-damaged-entry-was-applied.md), which has replaced this fix.

## How it showed

One bit of a write was flipped in a follower's memory, before its log took a checksum. That follower came to lead, and caught the third replica up from its log.
The next check named the one right replica as diverged, and the range went on to serve the wrong value. A review of [F8](f08-right-replica-overwritten.md) found it.

## The cause

Only a snapshot made one replica a source of another. A log passes on a fault just as well, and the network and the log each take their checksums anew.

## The fix

An entry of writes carries its proposer's checksum. A replica that applies one which fails it logs that, and notes a source which all such replicas share,
in the same batch. Two of them are then one opinion, and the range is disputed. One alone is found and rebuilt as before.

To count every leader that passes on another's entries as a source was rejected: after any failover, a replica that had really gone wrong would have left its range disputed.

## The test

`TestCopyOfADamagedEntryOutvotesNobody`, with the mutant `R22 damaged-entry`.

## What it cost, and what is left

Five bytes in each entry of writes, which is a change of format, and a CRC on each replica. It was not measured.

The replica still applies the entry, and serves until the next check. It would be better to drop such an entry as it arrives, so that it is sent again; the tests of checks
would then need another way to make a replica go wrong. Entries that change a range have no such checksum.

## A second reader

Nothing was found, by reading. Every entry of writes is encoded in one place. The shared source goes with splits, merges and snapshots, and is dropped only once all three replicas agree.
It can only turn a verdict into a dispute. No existing test was changed.
