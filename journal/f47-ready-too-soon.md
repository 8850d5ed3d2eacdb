# F47: a node was ready too soon

## How it showed

Machines were rebooted in turn, each once `/readyz` passed on the last, and a range stopped until the second was back.

## The cause

A node is ready once every range of which it is a voter has recorded its incarnation (R19). It could believe that too soon in three ways.

- It waited only for the keys that it held when it started. If a snapshot had carried it past a split before that, it was a voter of a right
  half that it held nothing of. A kill after a reboot had the same effect, since what it waited for was kept only in memory.
- It was ready as soon as it had applied a record, before its own log said that the record was committed.
- It was ready once it had applied a merge that took an unrecorded range away, before that was durable.

## The fix

A store that has ever logged anything now starts by waiting for every key. A key is settled once its replica here is recorded, or the
directory shows that its range is not on this store. That needs nothing on disk. A record counts once the commit index is durable, and a
replica that was removed counts until its tombstone is.

## The tests

`TestRebootAfterReadyStopsNoRange`, `TestKillAfterARebootDoesNotMakeANodeReady`, `TestReadyOutlastsAKill` and `TestReadyByAMergeOutlastsAKill`.

## What it cost

A restarted node is ready only once it has the whole directory, and has been filled with every range that names it. After a reboot its
follower reads begin one sync later. If the whole cluster restarts while all three replicas of some range are away, no node can tell that
it is not one of that range's voters, and none is ready until one of them returns or the range is recovered. They serve all the same.

## A second reader

The mutants are caught. That no node is ready while a range is away is still open, and `TestNodesAreReadyAfterAWholeRestartWhileARangeIsAway` is expected to fail.
It must not be cured by a timer in `Store.Unrecorded`, since a store's high-water mark and the vetting of its disk rest on that count too. For the same reason no store is sure of its mark meanwhile.
