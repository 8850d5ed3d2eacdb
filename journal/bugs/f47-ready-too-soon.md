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
follower reads begin one sync later.

## A second reader

The mutants are caught, but the fix had a bug of its own.

## Never ready

If the whole cluster restarted while all three replicas of some range were away, no node could tell that it was not one of that range's voters, and none was ready, though the other ranges served.

Keys that the directory lacks no longer count against readiness, once each of the node's neighbors has passed on all the routes that it knows. No running replica can then be known for those keys, and so no reboot
can stop their range. If the range turns up with a voter on this node, the node is not ready until that is recorded. No timer is involved. The store's high-water mark and the vetting of its disk still wait for every key,
so etcd's revisions are [provisional](f04-revisions-for-other-keys.md) meanwhile, as they must be with a range away.

The tests are `TestNodesAreReadyAfterAWholeRestartWhileARangeIsAway`, and `TestNodeIsInformedOnlyOnceItHasAllOfItsNeighborsRoutes`. Six real nodes were also seen to become ready with the fix and not without. That test was not kept, since its set-up waited for the balancer to reach a certain layout, which once took too long. `TestUnheardOfRangeKeepsANodeUnreadyOnlyUntilItsNeighborsHaveSpoken` covers what `/readyz` makes of the two. While a whole cluster is starting, a node may now be ready, and then not, before all the others are up.

## Changed tests

The first of those, once an expected failure, asks the store for the count that `/readyz` now uses. It also checks that the store does not vouch for its mark.

A second reader agrees: the count alone did not show that `/readyz` uses it, which the test of the server now does.
