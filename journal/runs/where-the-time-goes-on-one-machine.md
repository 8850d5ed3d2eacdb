# Where the time goes on one machine

**While three nodes serve, a write mostly waits for syncs. While two do, it waits for processors, and those seconds decide the run's p99.** The target of 10 ms is missed in both.

## The method

Three nodes of 8 cores and 7 GiB shared one disk on a virtual machine of 32 cores. They served 550,000 ops/s in 8,000 ranges, with archival. Latencies are in ms. No answer was wrong, and no request failed.
A trial build timed one request in 32 at each stage, in all four processes, and every round, sync and collection. It is the commit "trial: record the stages of requests, rounds and syncs", with `scripts/stages`, which is in the history twice and was never part of the product.

| | accounts | seconds | faults | the processors waited for the host, s | stolen during the traffic |
| --- | --- | --- | --- | --- | --- |
| the first run, of 9140bf3d | 24 million | 170 | a pause and a restart | **1,160**, mostly in the load | 6.2% |
| the second, with [less garbage](../decisions/rarer-collections.md) and trials | 8 million | 225 | four pauses | **164** | 2.2% |

**Neither is at the full size of 60 million, and both waited more than the 100 s that a verdict allows.** So the shares below are worth more than the figures.
The first run's last 36 s and all of the second were also spoiled on purpose, by forced collections or by policies under trial. The second's replicas were not compared, since a drain was refused.

## A request

*Typical* is the mean of those from the 45th to the 55th percentile, and *slow* that of the slowest 1%. These are from the first run, but for the column marked.

| a write's stage | the limit | three nodes (3 to 24 s): typical | slow | second run (60 to 71 s): typical | slow | a pause and its catch-up (26 to 34 s): typical | slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in the driver, until it is sent | 0.25 | 0.54 | 1.6 | 0.39 | 2.1 | 0.38 | 1.1 |
| the client's batch, the socket, the node's reader | 0.05 | 0.52 | 2.3 | 0.49 | 2.6 | 0.73 | 16.2 |
| waiting for a worker | 0.01 | 0.51 | 3.6 | 0.53 | 3.0 | 0.99 | 13.7 |
| proposing | 0.01 | 0.10 | 1.0 | 0.09 | 0.6 | 0.28 | 4.2 |
| **the leader's sync**, and the one before it | 0.75 | **2.24** | **11.1** | **1.46** | **7.7** | 2.48 | 7.3 |
| after that, a follower's | 0.10 | 1.06 | 2.4 | 1.07 | 2.3 | 2.79 | 20.5 |
| waiting for the worker again | 0.01 | 0.42 | 2.0 | 0.40 | 1.8 | 0.72 | 6.4 |
| applying | 0.01 | 0.46 | 3.8 | 0.44 | 2.7 | 1.20 | 12.0 |
| the reply | 0.05 | 0.61 | 1.8 | 0.51 | 1.6 | 0.86 | 4.2 |
| **p50, p99** | **1.2** | **6.5** | **21.7** | **5.4** | **19.9** | **10.4** | **76** |

| a current read's stage | the limit | typical | slow | typical | slow | typical | slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in the driver | 0.25 | 0.48 | 2.9 | 0.37 | 6.3 | 0.42 | 0.7 |
| to the node | 0.05 | 0.50 | 3.9 | 0.47 | 3.5 | 0.72 | 21.9 |
| the lookup, and **a peer's confirmation** | 0.11 | **1.31** | 5.4 | **1.28** | 4.1 | 2.25 | 32.2 |
| the reply | 0.05 | 0.58 | 2.3 | 0.50 | 1.8 | 0.81 | 4.3 |
| **p50, p99** | **0.5** | **2.9** | **9.9** | **2.6** | **12.2** | **4.2** | **45** |

A follower read needs no confirmation. It spent 0.25 in its node, and had 1.5 and 7.1 with three nodes.

**The limit is counted, and not measured.** The driver wakes every 0.5 ms, which is half of that on average. A hop over the loopback with its wake-up is taken as 0.05. A write that finds the log busy waits for half of one sync and all of the next, at the 0.5 that the median sync takes.
So the typical write is at 4.5 to 5.4 times its limit. In the second run's first 39 s, between collections, the p50 was 4.5 and the p99 of the usual second 8.7.

## The machines

| a node, in the first run | three serve | two serve (107 to 120 s) | two serve, and the third catches up (31 to 52 s) |
| --- | --- | --- | --- |
| cores of 8 that compute | 4.5 | 5.7 | 7.0 with the kernel |
| in the kernel: sockets, files, scheduling | 1.2 | 1.1 | |
| idle or stolen | 2.3 | 1.2 | 1.0 |
| a worker is in a round | 46% | 54% | not kept |
| of that: taking inputs, sending, applying | 21, 26, 53% | 22, 24, 54% | |
| a worker has been woken, and has no processor | 13% | 18% | |
| a round's p50, p99, p99.9 | 0.17, 2.0, 4.7 | 0.17, 4.7, 15 | the longest of a quarter second: 22 to 77 |
| **the log is inside a sync** | **93%** | 90% | |
| a sync's p50, p99 | 0.65, 5.4 | 0.49, 6.1 | |

The driver used 5.3 of its 8 cores. The disk took 330 to 450 MB/s, of which the logs were 126.
An op cost the nodes 32 µs. An earlier estimate puts the floor of this design at 15, which would leave two nodes half idle.

A second's trace of one of two serving nodes had 8.7 s of goroutines that were ready and not running: most were the streams' senders and the readers' helpers, and 1.0 s the workers.
The workers were blocked for 0.23 s, and 0.18 of that was for a shard of the cache of newest versions.

## Why the slowest were slowest

Each of the slowest 1% was put down to the first thing that overlapped a third of its time.

| | why |
| --- | --- |
| three nodes | **A sync of over 3 ms: 58%** in the first run, and 78% in the second. A collection on the leader: 37%. The second run's stretch had almost none. |
| their current reads | A collection on the node 31%, a late driver 21%, its collection 7%. In the second run the driver's collection was 31%. |
| a node is away or catching up | Every stage is five to ten times as long, so it is a queue for the processors. A collection then gives its second a p99 of 85 to 230. |
| the first second | The driver, for 91% of them: it sent them 25 ms late. It goes from rest to the full rate at once. What it waits for was not traced. |
| exclusive steps | They do not matter while rounds are short: five a second, of 0.8 ms, and 4.8 at most. But one waits for the longest round, and stops all the workers meanwhile. |

**A pause of 5 s cost 25 s.** The paused node led again only after 20 s. Its leaders send old entries only as far as their requests allow, and had nothing to spare. The median second's p99 was then 90 to 115.
The restarted node served about 25 s after it had begun to stop, and was ready 57 s after its start, under the forced collections.

## Trials on the catch-up

Each is one pause in the second run, of another node. The second row came first, and the third last.

| | the write p99 of the catch-up's seconds | of those 30 s | it led again after |
| --- | --- | --- | --- |
| as it is | 55 to 156 | 107 | 13 s |
| two old entries for each new call, at least; and leaders go to a lagging store whose waits are 2 ms shorter | 182, 425, 515, 301, 72 | 237 | 3 s |
| only the second of those | 133 to 1,051 | 326 | 2 s, and it then lost them |

Both are reverted. **The third store never recovered**, in two minutes, though the policy was put back. It had rounds of 130 to 600 ms, nearly all in applying, and collected every 3 to 7 s. The next drain was refused, since it was behind.
One cause of such rounds was found afterwards: a follower with a waiting read applied its whole backlog at once, and reads wait in every range that is behind. In a test, 4,800 entries went in one round.
Only a round's worth now goes ahead of the line. **That was not tried at the full rate**, and what made the garbage was not found.

The client also measured each node against the quickest, which is an idle one that is catching up. So that got the follower reads at its return, and kept each until it could refuse it.
On small nodes, their p99 was once 1,081 and 1,213 in the two seconds after a restart; the next run did not repeat that. A node that says it is slow no longer counts as the quickest. That has a unit test, and was not timed alone.
Refusing those reads at once on the node was built first, and reverted: a node counts as lagging after every start or snapshot, when most of its replicas could answer.

## A node that is killed or frozen

This was not run at 60% of the rate. Three nodes and the driver shared four cores of a crowded machine, and each node in turn was frozen for 3 s, 13 times in all, at 25,000 ops/s in 3,000 ranges. No answer was wrong.

| | the longest write, at each node's first freeze | at the later ones | failed requests |
| --- | --- | --- | --- |
| the first run | 769, 818, 758 | 1,345 at the fourth | 71,837, when another program used up the machine's memory and the driver stood still too; nothing after the fourth is judged |
| the second, with a load average near 90 | 847, 1,013, 1,326 | 1,093 to 2,388; 1,475 at a node's fifth | 0 |

**So the limit of a second was missed.** The likely cause is that [timeouts stretch](../decisions/stalls.md#the-stretched-timeouts) by eight times a store's delays, which were long there. That was not shown, and the first run's fourth freeze came while the machine seemed calm.
In a third run, with poisoned memory, large values, request IDs and ten splits and merges a second, a kill cost 159 ms and a freeze 779. Nothing failed, and the replicas agreed.

## What stands in the way

1. **Two nodes need 7 of their 8 cores.** No policy that was tried hides that: the work of a catch-up must go somewhere. An op that costs a fifth less would leave the room.
2. **An old entry costs about 4 µs**, mostly in its system call. Reading the log's files through a mapping should cost a fifth of that. It was not built, as the mapped pages count towards a node's memory.
3. **Each log is always inside a sync**, so a slow one delays two batches. Two syncs in flight, or a disk for each node, are untried here.
4. **A collection still takes 80 ms**, and slows about 7,000 writes.
