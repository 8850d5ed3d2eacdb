# Six minutes of the main job, with direct sweeps

    bench/job.sh full --duration 360s --timeline 20s -- --settle 10s

This is one run, after [the changes to sweeps and tallies](../decisions/steady-disk.md), on 32 cores and one disk with 79 GiB free. **The long stall is gone, no request failed and no answer was wrong. The other targets are missed.**
The processors waited 127 s for the host, which is over the 100 at which a run judges nothing. The build is the branch `trial-disk-sixty`: it recorded every sync, and had pacing on for every other 10 s. Pacing was then taken out.

The load took 372 s. The first node was paused at 63 s. The second was restarted at 253 s, and was ready 22 s after its start. Every key was read back, the replicas agreed, and nothing stayed staged.

| | [before](six-minutes-with-runs.md) | now | target |
| --- | --- | --- | --- |
| write p50, p99, p99.9, longest, in ms | 5.3, 45.6, 2,396, 3,461 | 5.4, 56.9, 200, 467 | p99 10, p99.9 50 |
| write p99 of the median second | 14.8 | 15.3 | |
| current and follower read p99 | 12.5, 8.2 | 14.2, 8.5 | 5 |
| µs an op | 34.4 | 33.7 | 24 |
| MB/s to the disk | 394 to 502 | 384 to 507 | 300 |
| the largest node's files after the check, GiB | 23.2 | 23.9 | 22 |
| the least free space, GiB | 3.0 | 3.5 | |
| merges, subsumed replicas | 1,765, 108 | 1,782, 155 | |

## The room

This is the first node. Sizes are in MiB.

| second | tables | value files | of those, known to be dead | sweeps' share of a core |
| --- | --- | --- | --- | --- |
| 0 | 16,362 | 23 | | |
| 120 | 17,352 | 2,042 | 0 | 6% |
| 180 | 17,377 | 3,064 | 36 | 11% |
| 240 | 17,113 | 4,172 | 265 | 21% |
| 300 | 16,757 | 5,261 | 527 | 23% |
| 330 | 16,917 | 5,716 | 666 | 17% |
| 360 | 17,281 | 6,407 | 640 | 13% |

**Value files still grew throughout, so this run does not show a steady state.** The nodes began their tallies at 291, 293 and 317 s, and each took 25 to 27 s. They were still copying at the end.
By calculation 5 of the 6.3 GiB must be kept: 3 are new journal entries among the accounts, 1 is accounts' present values, and 1 is history. The node then has about 1.2 times what it must keep.
The job adds 8.5 MB of such entries a second and never archives them, so **no policy would fit a much longer run on this disk**.

The first node also took a tally at 72 s, for nothing. Its pause had made it seem quiet, and it had guessed at dead values during the load. That guess is now a quarter as large.

## The disk

| three nodes | MB/s | a second |
| --- | --- | --- |
| the logs, with their copies | 279 | 3,031 syncs: p50 0.51 ms, p99 5.2, longest 202 |
| value files | 56 | |
| compactions | 57 | |
| flushes' tables, and Pebble's own log | 26, 12 | |
| deleted | | 79 cuts of 1 MiB, of 2.1 ms each |

A fifth of a log's time went in syncs of over 2.5 ms, where the short job had a twelfth or less. Near 210 s and 280 all three nodes' syncs took 10 to 20 ms at once. The first was beside a compaction by hand on two nodes, and the second beside the catch-up.
The host may have had its part in both.

Near 283 s, while the restarted node caught up, a node's workers waited at least 0.8 s for a flush. That is another way for one node to stand for seconds, and it is still there: a commit that finds the buffers full waits for a whole flush.
The flush may have been resting just before.

## What stands in the way

- **The bytes.** The logs alone take 279 of the 300 MB/s. With `log.copy-rate=0` the total would be about 300 by calculation, for 1 ms more on the median write. [Stripes](../decisions/last-write.md#the-options) would save 80, and need a new format. The floor is 195.
- **The p99** is 5.7 times its target, and the median write 4.5 times [its limit](where-the-time-goes-on-one-machine.md#a-request). The calmest stretches had 9 to 12 ms. The worst seconds were those of the catch-up, of collections, and of the slow disk above.
- Next I would run three machines with a disk each, which has still not been done. Then I would let a full buffer hold back a catch-up before it holds up the workers, and have a tally skip the tables that have no pointers: most of its 26 s go on those.

The threshold for value files was again not compared at full size.
