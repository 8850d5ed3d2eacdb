# Wrong replicas, full disks and stalled learners

> The rule here for replicas that differ was replaced by [one rule for disputes](one-rule-for-disputes.md).

All timings are from one machine that many others were using.

## A replica that is outvoted
Pebble's checksums catch a rotten block, but not a value that was wrong when it was
written. The replicas are exact at every timestamp up to `last`, so comparing them
needs no entry in the log and no pause: the leader names a timestamp, and each
hashes its own data when its background queue gets there.

What to do with the loser was the real choice. These were weighed, and only the last built:

- **Set its whole store aside**, as for a bad block. That path existed. But if a bug
  ever made replicas diverge, different ranges would outvote different stores, and
  two stores set aside at once is the one loss that nothing repairs.
- **Tell the replica, and have it stop.** The verdict would be lost with a restart or
  a change of leader, and a split under way would pass the wrong data on.
- **Name it in the range's layout.** That is durable, reaches every later leader, and
  lets a split or a merge be refused on all replicas alike. Placement then treats the
  replica as it would one on a leaving store.

With only three stores the replica has to be removed before its successor is added,
which is the one case in which a range goes down to two voters. It waits until all
three answer. The simulator now compares every range about once a second in every
storm, and any disagreement fails the seed: 1,000 seeds found none.

**A surprise.** To make a real replica wrong, it was enough to change one byte between
two nodes that run with `--insecure`. Snapshot chunks had checksums, but log entries on
the wire had only TCP's. Every frame now has a CRC32C, so the `corrupt` drill changes five
bytes by that checksum's own polynomial, which it cannot see.

## A full disk
At first a full store's leaders refused writes, and its followers went on until the
disk said no and the store failed. So one small disk would stop a third of the ranges, and
then take itself down. Now a full store hands over its leaders, and at half its reserve
it stops taking entries that add data. It cuts an append before the first such entry,
so deletes still commit when every disk is in that state.

Replicas leave a store only at the second level, and it takes none until it is clear
of the first. With one level, they would leave until it was not full, and balancing
would send them straight back.

The reserve is not generous. In the `disk-one-full` drill a 512 MiB disk is filled as
fast as it will go. It stops taking entries at 32 MiB free, and was then seen with 6 and 14 MiB.

## A learner in the way of a repair
A learner was dropped after 20 s of silence. One that answered, but never took its
snapshot, was waited for without end, and so was the repair behind it. Progress is now
what counts, a repair waits 4 s for it, and the next learner is drawn from other stores.
A repair also used to yield to the next split while the last was open; it no longer does.

The simulator then found an older hole (seed 1199 at the time). Of four voters that were
all leaving, the one to go could be the leader, which would hand over to no leaving store.

## New leaders are not enough
With a node's file system frozen, its ranges had new leaders after 1.75 s, yet the
ledger's longest write took 5.1 s: writes already in the old leader's log waited out
their timeout there. A leader that is sick, cut off or deposed now gives them up after
1 s, and the client replays them elsewhere. The longest write fell to 2.6 s.

With a node unable to send, it was 2.1 s, because the replay went to the same node and was
held for another second. A replica that cannot reach a majority now holds a call for
100 ms, which made it 1.1 s.
