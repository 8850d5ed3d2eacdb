# Revisions did not survive a double

What is left of this bug is [a limit of the etcd API](../../docs/etcd.md), in callers that compute with doubles. Its expected failure has been deleted.

The review of the manual's limits found it.

## How it showed

Node's `etcd3` made 2,000 puts at once. Of their revisions, 1,892 changed when they were converted to a double and back, as that library does with the start of a watch. All 2,000 stayed the same when 1 was added. etcd's are small, and had neither fault.

## The cause

Doubles are 256 apart at today's timestamps. After 16 writes in a burst, a range took whole microseconds, of which a double holds one in 32.

## The fix

A range that is ahead of the clock takes steps of 6.4 µs. No shorter step is both held and printed by a double. So that it does not run away from the clock, its leader proposes at most 150,000 writes a second, after a burst of 100 ms.
A limited certificate's flood waits for that among its turns. At first it waited in the range's own queue, ahead of everyone else.
The limit counts writes, and not the range's lead, or a reader of the future could hold the writers back. This changes an entry's result, so it applies only to entries of version 3.

A first fix went back to microseconds once a range was 25.6 ms ahead. A high rate could put it there, and so could one read of the future.

## What has no fix

One part is left, `revision-in-a-double`: in a double, a revision plus 1 is the same revision.

Let R be a revision of 2⁵⁴ or more, and D the double nearest to it. Doubles are at least 4 apart there, so D + 1 is D. A script that watches from R, and one that watches from R + 1, therefore send the same request.
The first must get the events of R, and the second must not. No choice of R, and nothing that a node does with the request, serves both.

So revisions would have to be under 2⁵⁴. But both releases promise that a revision is a Seam timestamp, near Unix nanoseconds, which is a hundred times that. Programs pass them between the APIs, and have them stored.
If new ones were smaller, a key's revisions would fall, and a program that keeps the highest that it has seen would drop every later event.

## What it cost

One range takes at most 150,000 writes a second, where one key took 228,000 adds. A range of many keys splits under such a load. A step of a batch of transactions counts as one write.
A flooded range is ahead of the clock by 100 ms and the writes that wait, which is at most 210 ms.

## The tests

`TestTimestampsAreAsRoundAsTheirRateAllows`, `TestOnlyAStrictEntryGivesABurstTimestampsThatADoubleHolds` and `TestFloodedRangeGivesOutTimestampsThatADoubleHolds`. `TestOneCanBeAddedToARevisionInADouble` is expected to fail.
