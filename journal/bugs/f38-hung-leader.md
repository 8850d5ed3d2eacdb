# F38: a leader whose disk hung was never replaced

## How it showed

In two ways, each with the other two nodes well. If one of them was still waiting for its first snapshot of the range, nobody was elected.
And if only the leader's reads of tables hung, it went on leading, and no scan was answered.

## The cause

A follower gives up on a sick leader only if its own descriptor shows that the others can do without it. A replica with no data has no
descriptor, so it went on trusting the leader, and put off every pre-vote of the third voter.

A store called itself sick if a sync, a worker or a fetch was stuck. A scan reads on none of those.

## The fix

A healthy follower answers a pre-vote if its leader's store is sick. The candidate has made the judgement, by a descriptor that it has.

Every read of the engine's files is now counted while it waits (`pagecache.Watch`), and one that waits for 4 s makes the store sick. That
covers scans, snapshots and compactions alike. The simulator leaves the watch out, since Pebble's goroutines keep no simulated time.

## The tests

`TestHungLeaderIsReplacedThoughAVoterIsEmpty`, `TestLeaderWithAFrozenLogIsReplacedAfterASplit` and `TestLeaderWhoseReadsHangGivesWay`.

## What it cost

Two atomic additions for each read of a table that may wait for the disk.

## A second reader

The rules for giving up on a sick leader were read, and the mutant `empty-voter` is caught. Nothing was found. The watch on reads was not examined.
