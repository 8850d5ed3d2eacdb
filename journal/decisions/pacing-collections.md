# Pacing collections by their delay

A collection that would free much yields to requests only while it has time to spare. The later it is, the more cores it takes, and in the end its range's writers are slowed.

## The problem

At the peak [history rose in a line](../bugs/history-outgrew-its-collections.md), since collections worked for a 16th of one core. But they must not come in bursts either, which lengthen the write p99.

## The options

| | |
| --- | --- |
| Rest less: 2 parts in place of 16 | Level on two cores, in the outside test. A node with more cores takes more writes, and has the same one slot. |
| Pace by the store's garbage, in bytes | Not built. In a store of a terabyte, a few hot ranges could grow for hours before the sum showed it. |
| Hurry every collection that is late | Not built. A terabyte with a thousand scattered writes a second has all its ranges overdue all the time. It would spend its cores on freeing next to nothing. |
| **Hurry those that free a worthwhile share** | Chosen. They read at most a few entries for each that was written, so their cost follows the writes. The others stay idle work, and move up once their garbage is a quarter of the live data. |

Old versions and request IDs have a queue each, since `request.keep` may be a thousand times `history.keep`. A queue's *patience* is half of its setting.
If its oldest job has waited for a part p of that, the queue is owed 4p² cores, up to one more than the workers. So it leaves the idle pace at an eighth, has a whole core at a half, and four at the end.
There is no step in that curve, and a queue settles where it just keeps up. The queues for deleted data and for splits follow it too.

## Slowing the writers

With as many cores as the workers, collections outrun any writes that processors limit. A slow disk can still hold them up.

| | |
| --- | --- |
| Refuse writes while collections are late | Not built. The end of a pin makes them late for minutes, while the garbage is falling. |
| Give writers a share of what the store frees | Not built. It needs a fair division among ranges. |
| **A ration from the range's own garbage** | Chosen. After a grace g of four patiences, a range with garbage G that has waited for t takes G·g/t² bytes a second. That has a finite sum, and a great backlog gives a great ration. |

It uses the ration that a snapshot has, so no write waits for more than 3 s, and transactions are slowed too.
Only the leader's own collection counts. A follower whose collections are slow gives them its cores, and so falls behind with its log, which is bounded.

## What it gains

The outside test had one node with `node.memory=1GiB`, 300,000 keys, and both settings at 10 s. One client kept 2,000 writes with request IDs in flight. The cores were shared, so the rates differ.

| | writes a second | what the ranges store, over what the sizing guide gives |
| --- | --- | --- |
| before, for 300 s | 58,000 | rising in a line, with 1,369 MiB of history at the end |
| after, for 120 s | 85,000 to 117,000 | 1.05, 1.23, 1.25, 1.18, 1.31, 1.27 |
| after, for 600 s, on very crowded cores | 21,000 to 63,000 | 1.14 to 1.45 from the first minute on, and 1.72 once before |

The engine's files were level too, but at 0.8 to 1.4 GiB. Half of that was tables that awaited compaction, and a quarter dead values.
The ration has been seen only in its test, where the collections are made to stand still. The main job's write p99 [did not suffer](gentle-upkeep.md#the-whole-job).

## What it does not do

The main job's cold ranges gain a quarter of their size only after many minutes, so most are first collected after five times `history.keep`. **By that rule its history rises for up to ten minutes**, and only then levels.
Collecting them every two minutes would take half a core of each node, by calculation.
