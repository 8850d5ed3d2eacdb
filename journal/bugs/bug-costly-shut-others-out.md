# A burst of Locks, or of large writes, shut other callers out

This is [U16](../reviews/admitted.md#unexplained-failures). It cost time, and no data (P45).

**How it showed.** `costly` failed one run of two, with 32 threads on six cores that it shared. During "listings of many locks" ranges were unavailable for 70 s.
During the next burden, two calls of the etcd API were each refused for 10 s. These were two bugs. Each burden was then played alone, while another caller's puts were timed. The scenario is unchanged.

## Small Locks

A leader refused new Locks only once those that it had *applied* took their share of memory. A burst was all admitted before that, and left one range about 4,000 records.
Every step looks at every record, so the range then applied a few hundred steps a second, and each record needs two to be recovered. Everyone else waited behind those.

| option | |
| --- | --- |
| index the records | Not built. It would cost the usual step, whose range has a handful. |
| bound only the steps under way | Not built. By estimate a thousand records still gather before the first recovery is due. |
| **bound a range at 512 records, counting the Locks in its log** | The other caller's put took 0.2 to 0.4 s. Before, its first took 5.7 and 5.6 s in two runs, of the 10 allowed. |

A step that also unlocks is never refused (R33). Records that have waited 3 s for their home no longer count, so a lost home keeps others out for no longer than that.
Real coordinators stay far below the bound: in the tests of a burst on eight accounts and of a lost home, no range had over 13. Hundreds of nodes that all lock one range's keys might reach it, and would retry. That was not tried.

## Large writes

A stream that asks for little may overdraw the budget for requests. Calls of the etcd and public APIs go through the node's own client, which never could.
A certificate has a share of its own, but without certificates, or under the same one, such a call got in only if it came at a moment when the streams had left room.

The node's own client now counts as one stream for each caller.

| beside "slow scans among large writes" | an etcd put | an etcd get |
| --- | --- | --- |
| before, one call of each | refused for all of 20 s | 8.6 s |
| after, six of each | 19 to 59 ms | 2 to 85 ms |

Before the fix it was a matter of luck: in two other runs the slowest put took 1.2 and 0.4 s.

## Memory

Under the same large writes the node came to 581 MiB, of the 640 that the scenario allows. One busy range has whole buffers packed, and Pebble keeps each such batch on the heap until it is flushed and no scan has it.
A batch of just over 16 MiB had been doubled to 32. It is now made at its size. These are the peaks of that burden alone, played two to three times as long as in the scenario, on six cores:

| | with 32 threads | with 6 |
| --- | --- | --- |
| before | 529, 609 and 576 MiB | |
| sealed buffers flushed before a large pack, which was not kept | 625 and 531 | 458 |
| **the batch made at its size** | 566 and 482 | 470 |

The runs are too few to show a gain. With more threads than cores, the collector falls behind by up to 160 MB.

## What is left

Those batches still took up to 109 MB, and are in no share of `node.memory`. A checkpoint that flushed in place of so large a pack would end that.

`seam check` shares its turns with the attacker's scans, and took up to 11 s, of the 60 that the scenario allows.

**The tests** are `TestBurstOfLocksLeavesARangeFewRecords`, `TestRecordsOfLostHomesLeaveRoomForOthers` and `TestFewRequestsFromInsideAreServedThoughStreamsHaveTheBudget`.
The mutants are `records-under-way`, `records-stranded` and `modest-inside`.
