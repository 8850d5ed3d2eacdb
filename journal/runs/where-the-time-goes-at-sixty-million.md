# Where the time goes with sixty million accounts

**Neither of two runs kept the limits, and both waited too long for their host to be a verdict.** The first kept them for 218 s, through a pause and a restart, until the disk stalled. [The second](#after-the-changes) had a write p99 of 13.8 ms. Most slow writes wait for a sync, and most slow syncs are the host's.

## The method

    bench/job.sh full --duration 240s --fault-every 120s --timeline 10s -- --settle 10s

This is one run of bc4504f6, before the sweeps were mended, so it is no steady state. Three nodes of 8 cores and 7 GiB shared one disk, with 8,000 ranges and 550,000 ops/s. The driver still [shared a core with the disk](../decisions/the-last-milliseconds.md#the-driver-shared-a-core-with-the-disk).
One node was drained and paused at 40 s, and another drained and restarted at 160 s. No request failed, no answer was wrong, every key was read back, and the replicas agreed.

The commit "trial: record the stages of requests, rounds, syncs and background work" timed one request in 32 at each stage, and a profiler ran. **The processors waited 119 s for their host** during the traffic, which is over the 100 that a verdict allows. Times are in ms.

| | write p50, p99, p99.9 | current read p99 | follower read p99 | writes over 10 ms |
| --- | --- | --- | --- | --- |
| the first 218 s | 3.9, 9.4, 28 | 4.2 | 2.6 | 0.81% |
| three nodes, 2 to 38 s | 3.9, 8.6, 12 | 4.1 | 2.5 | 0.43% |
| the pause and its catch-up, 39 to 70 | 3.5, 8.6, 28 | 4.2 | 2.6 | 0.59% |
| three nodes, 75 to 158 | 4.0, 9.3, 18 | 4.2 | 2.6 | 0.71% |
| the restart and its catch-up, 159 to 200 | 3.9, 12.6, 42 | 4.4 | 2.7 | 1.52% |
| **the whole run** | 4.0, **508, 2,718** | **5.9** | 3.1 | 5.9% |

An op cost 25.4 µs, and the disk took 250 to 400 MB/s, with a mean of 295.

## A request, in the first 218 s

*Typical* is the mean of those from the 45th to the 55th percentile, and *slow* that of the slowest 1%.

| a write's stage | the limit | typical | slow |
| --- | --- | --- | --- |
| in the driver, until it is sent | 0.25 | 0.28 | 1.4 |
| the client's batch, the socket, the node's reader | 0.05 | 0.24 | 0.9 |
| waiting for a worker, and proposing | 0.02 | 0.42 | 1.5 |
| **the leader's two syncs**, and those before them | 0.9 | **1.33** | **6.9** |
| after that, a follower's | 0.10 | 0.68 | 1.5 |
| waiting for the worker again | 0.01 | 0.32 | 1.0 |
| applying | 0.01 | 0.19 | 1.2 |
| the reply | 0.05 | 0.41 | 1.0 |
| **in all** | **1.4** | **3.9** | **15.4** |

| a current read's stage | the limit | typical | slow |
| --- | --- | --- | --- |
| in the driver | 0.25 | 0.28 | 2.4 |
| to the node | 0.05 | 0.23 | 1.5 |
| the lookup, and a peer's confirmation | 0.11 | 1.10 | 2.5 |
| the reply | 0.05 | 0.39 | 1.3 |
| **in all** | **0.5** | **2.0** | **7.7** |

The limit is [counted as before](where-the-time-goes-on-one-machine.md#a-request), with 0.3 ms for each of a frame's two syncs. So the typical write is at 2.8 times its limit.
Most of the excess is waiting that is meant: workers and sockets gather work for about half a millisecond, which [saves CPU and does not lengthen the tail](../decisions/the-tail-by-events.md#switches).

## The machines, in the first 218 s

| a node | |
| --- | --- |
| cores of 8 that compute; that are in the kernel; that are idle or stolen | 3.6; 1.1; 3.3 |
| a worker is in a round | 29% |
| a worker has been woken, and has no processor | 10% |
| a round's p50, p99, p99.9 | 0.11, 0.8, 1.6 |
| **the log is inside a sync** | **91%** |
| a frame's two syncs: p50, p99, p99.9 | 0.64, 2.6, 4.7 |
| the collector marks | 0.2%: 72 to 126 ms, every 50 s |

While one node was away, the other two used about 5.3 cores each. So CPU no longer decides those seconds.

## Why the slowest were slowest

Each write of over 10 ms was put down to the first thing that overlapped a third of its time.

| | share |
| --- | --- |
| a sync of over 3 ms, on the leader or a follower | 63% |
| a collection on the leader | 15% |
| a late driver | 7% |
| a round of over 2.5 ms | 4% |

With no flush running on any node, 0.6% of writes were slow, and with one 1.4%. With no compaction it was 0.6%, and with one 1.6%. While files were being freed it was 1.9%. So the nodes' own use of the disk explains about a third of the slow writes.

These are all the seconds with a p99 of over 12 ms:

| second | p99 | why |
| --- | --- | --- |
| 0 | 39 | The driver goes from rest to the full rate, and rounds of up to 19 ms meet cold caches. |
| 44 | 44 | The paused node woke, and all three nodes' syncs took 27 ms. The driver was late too. |
| 106, 145, 153 | 39, 15, 20 | a collection |
| 130, 133 | 13, 19 | For five seconds the syncs took twice as long as usual, with no more bytes. The second also had a collection. |
| 141, 196 | 25, 14 | one sync of up to 23 ms, on all three nodes at once |
| 162 to 166 | 35, 14, 44, 11, 13 | The drained node stopped, and all syncs took up to 27 ms. It flushes its buffers then, and frees its deleted files at once. |
| 175, 179 | 23, 53 | a collection, on a node that led half of the ranges |
| 181 | 40 | long rounds, as the restarted node led again |
| 220 to 239 | up to 3,476 | **The disk.** All three logs waited up to 1.5 s for one sync, while it took only 27 MB/s and had 8 GiB free. Flushes then took 7 s, and the workers waited for them. |

**So the earlier run of six minutes, with a p99 of 34, was probably slower for its host, and not for its length.** Nothing here grew worse until the disk stalled, and that came at once on all nodes with no change in what they wrote.
That the stall was the host's is an inference: the guest cannot see why its disk is slow.

## After the changes

    bench/job.sh full --duration 300s --fault-every 150s --timeline 20s -- --settle 10s

This is one run of 54c9a856, with no probe, and with the driver off the disk's core. **The processors waited 178 s for their host** during the traffic. Other files took much of the machine's memory, so from 220 s on a node read up to 1,400 blocks a second from the disk.
No request failed, no answer was wrong, all 98 million keys were read back, and the replicas agreed. One more start was given up during its load, before the first run, to add the probe.

    ops/s=550014 cpu/op=27.3us driver=6.67us write=4.37/13.8/33.8/138 read=2.16/5.30/14.9/154 follower=0.87/3.34/8.27/98.3
    seconds=10.1/95.4 merges=1463 subsumed=119 rss=6987MiB disk=22223MiB load=330s restart=18.2s

One node was paused at 50 s, and another restarted at 200 s. Sizes are of the first node, in GiB.

| up to second | 20 | 40 | 60 | 80 | 101 | 121 | 141 | 161 | 181 | 201 | 221 | 242 | 262 | 282 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| write p99, median second | 9 | 8 | 11 | 13 | 7 | 8 | 11 | 9 | 9 | 12 | 10 | 11 | 10 | 16 |
| worst second | 52 | 12 | 29 | 40 | 14 | 14 | 40 | 20 | 37 | 65 | 62 | 30 | 17 | 95 |
| the host's wait, s | 23 | 4 | 24 | 21 | 2 | 10 | 17 | 6 | 19 | 13 | 2 | 4 | 6 | 25 |
| MB/s | 258 | 267 | 311 | 243 | 308 | 267 | 317 | 290 | 270 | 325 | 363 | 391 | 396 | 368 |
| history | 0.5 | 1.0 | 1.6 | 2.1 | 2.6 | 3.2 | 3.7 | 3.7 | 4.2 | 4.0 | 4.5 | 4.5 | 4.9 | 4.9 |
| dead values | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.2 | 0.2 | 0.2 | 0.4 | 0.4 |
| compactions' debt | 0.1 | 0.2 | 0.2 | 0.3 | 0.5 | 0.6 | 0.9 | 1.0 | 1.2 | 0.6 | 1.0 | 1.1 | 1.1 | 0.4 |

Each of the six stretches in which the host took over 15 s had a second of 29 ms or more. Of the other eight, three had, and two of those held the restart and its catching up. The slow seconds were not traced one by one, and the table of stages was not made again.
No collection was late, and readers kept at most 0.2 GiB of replaced tables. **The debt was level, but history and dead values were not.** Cold ranges are [first collected after ten minutes](../decisions/pacing-collections.md#what-it-does-not-do).

## What stands in the way

| target | best | what is in the way | the measurement |
| --- | --- | --- | --- |
| a write p99 of 10 ms at 60 million | 13.8; 9.4 for 218 s | A frame takes four round trips to a disk that three nodes share. Without the second sync, which a promise needs, the p99 is 3 ms less. | [the trial of the marks](../decisions/the-last-milliseconds.md#fewer-round-trips) |
| a steady state at that size | not shown | It takes over ten minutes, and more disk than the machine has. Upkeep will then cost more than it did here. | [a smaller ledger's](a-disk-for-each-node.md), where it was a third of the CPU |
| 24 µs an op | 27.3; 24.4 at 6 million | System calls are 19% of the CPU, and waits for memory 11%. No piece of 2% can go without larger rounds, or less checking. | [some twenty trials](../decisions/fewer-waits-for-memory.md) |
| 300 MB/s | 243 to 396 | Each key is written on three or four levels, and the lowest carries the loaded values. | [the bytes of each kind of upkeep](../decisions/gentle-upkeep.md) |
| 700,000 ops/s | a p99 of 16 | Probably the same syncs, with a quarter more bytes. | [three runs](figures-of-0.5.md) |
| mixtures within 10 ms | 5 to 22, and once 51 | A split holds its right half for about 11 ms, and one moving tail splits ten times a second. | [the mixtures](../decisions/mixtures.md) |
| transfers: 150,000; a p99 of 25 ms | 147,000; 28 | A transfer waits for 2.5 rounds and 1.5 Commits, each with its syncs. | [the stages](../decisions/compressed-steps.md) |
| 64 clients at 75% of 4 | 53% | Each client costs its own packets, and makes smaller rounds. | [by `perf`](../decisions/fewer-waits-for-memory.md) |
| twice PostgreSQL's peak | 1.6 times | It needs 9 µs an op on nodes that are 92% busy. They take 10.6, and are 84% busy. | the same |
