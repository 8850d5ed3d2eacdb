# A node that had missed many splits took minutes to return

## How it showed

A tester of [the comparison on a replica's return](bug-copied-before-a-check.md#comparing-a-replica-on-its-return) found it on real processes. One node of three was away while a range was split 25,000 times.
Its first snapshot then took 186 s, against 3.3 s before that fix, and the node did not answer its peers. No data was wrong.

## The causes

The last two were found by reading, and the tests show them.

- The voters' answers, two for each range, were kept in a list. It was searched for each answer, and again for each range with the store stopped.
- A voter read a page for one asker at a time, and ignored the others. If many ranges had merged, all of their old replicas asked the same voter, again and again.
- If the replica had been dismissed, each answer led to an attempt to remove it, which stops the store and looks at every range that has its keys.

## The fix

The answers are kept by their first key. A voter queues one page for each replica that asks. A replica has at most one attempt to remove it waiting.

## Tests

`TestWorkForMissedSplitsGrowsOnlyWithTheirNumber`, `TestReplicasThatMissedMergesAreAnsweredTogether` and `TestRequestsToCollectAReplicaShareOneExclusiveStep` each fail without their part.
`TestSecondOpinionEndsAComparisonThatHasBegun` guards what the list already did.

## What it cost

Nothing. These are the seconds until the first snapshot, of one run each on shared cores.

| splits missed | before the comparison | with it | with this fix |
| --- | --- | --- | --- |
| 15,000 | 1.5 | 20.8 | 1.3 |
| 25,000 | 3.3 | 186 | 2.5 |

## What is still slow

If no two other voters are known to be independent, the keys really are compared, one range after another. That is so if one of them is down, or was refilled while this node was away.
With one refilled, the first snapshot took 6.6 s after 2,000 splits, against 0.9 s with no comparison, and 63 s after 10,000. That is more than in proportion, and a profile suggests why:
all the ranges that wait go on offering snapshots, which slows each round trip. The comparison also begins again if the left half splits meanwhile. Comparing several ranges at once would shorten it, and was not built.

**The attack.** A tester who did not write the fix saw the first snapshot come 5.2 s after a return from 15,000 splits, on a crowded machine, and found nothing under faults.
