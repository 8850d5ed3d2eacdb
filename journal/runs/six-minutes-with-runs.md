# Six minutes of the main job, with runs

> [A later entry](../decisions/steady-disk.md) has the causes of the growth and the likely one of the stall, and corrects the shares of the value files.

    bench/job.sh full --duration 360s --timeline 20s -- --settle 15s

This is one run of the commit "journal, docs: rarer collections", on 32 cores and one disk with 79 GiB free. **No request failed and no answer was wrong, but the disk was nearly full at the end, and the other targets are missed.**
The load took 379 s. The first node was paused at 63 s. The second was restarted at 253 s, and was ready 11 s after its start. Every key was read back, and the replicas agreed.
The processors waited 96 s for the host, most of it in the first four minutes of traffic. That is just under the 100 at which a run judges nothing.

| | [before](one-sync-and-value-files.md) | now | target |
| --- | --- | --- | --- |
| failed requests | 5.5% | 0 | 0 |
| write p50, p99, p99.9, longest, in ms | 7.4, 13,484, 14,369, 14,852 | 5.3, 45.6, 2,396, 3,461 | p99 10, p99.9 50 |
| write p99 of the median second | 21.2 | 14.8 | |
| seconds with a write p99 within 10 | 73 of 363 | 48 of 360 | |
| current and follower read p99 | 10,002 | 12.5, 8.2 | 5 |
| µs an op, on the nodes and on the driver | 36.5, 11.5 | 34.4, 9.0 | 24 |
| a node's files after the check, GiB | 25.5 | 23.2 | 22 |
| merges, subsumed replicas | 1,754, 155 | 1,765, 108 | |

## The timeline

Files are those of the third node, in GiB, at the end of each stretch. Its log had 0.6 to 0.9 throughout, its ballast 0.8, and all else 0.1 at most.

| to second | write p99 of the median second, of the worst | MB/s | level 0 | tables | value files | free |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | | | | 16.0 | 0 | 26.1 |
| 20 | 11, 114 | 394 | 3, 4, 3 | 16.2 | 0.3 | 24.4 |
| 40 | 11, 21 | 400 | 8, 8, 8 | 16.3 | 0.6 | 22.9 |
| 60 | 10, 36 | 425 | 6, 8, 6 | 16.5 | 1.0 | 21.1 |
| 80 | 16, 75 | 418 | 8, 8, 9 | 16.7 | 1.3 | 18.9 |
| 100 | 13, 58 | 413 | 10, 9, 10 | 16.9 | 1.7 | 17.5 |
| 120 | 14, 75 | 456 | 7, 6, 8 | 17.0 | 2.0 | 16.3 |
| 140 | 13, 35 | 409 | 10, 8, 10 | 17.3 | 2.3 | 14.6 |
| 160 | 16, 55 | 451 | 11, 7, 9 | 17.3 | 2.8 | 13.0 |
| 180 | 13, 88 | 433 | 10, 9, 10 | 17.3 | 3.0 | 12.4 |
| 200 | 17, 64 | 456 | 7, 12, 8 | 16.9 | 3.4 | 11.1 |
| 220 | 17, 168 | 465 | 10, 6, 10 | 17.2 | 3.7 | 10.6 |
| 240 | 17, 34 | 459 | 11, 8, 9 | 16.8 | 4.1 | 10.2 |
| 260 | 16, 43 | 470 | 11, away, 9 | 17.0 | 4.5 | 8.6 |
| 280 | 20, 90 | 451 | 7, 13, 8 | 16.7 | 4.8 | 7.8 |
| 300 | 18, 43 | 502 | 10, 16, 11 | 17.1 | 5.1 | 6.0 |
| 320 | 20, 123 | 477 | 9, 9, 9 | 16.6 | 5.5 | 4.9 |
| 340 | 15, **3,244** | 502 | 6, 7, 10 | 16.9 | 5.8 | 3.0 |
| 360 | | | | 16.4 | 6.2 | 4.3 |

Level 0 now stays near ten, where Pebble compacts it, and comes back after the restart. The restarted node had the most files, 26.5 GiB at 340 s.

**Writes stalled for about 3 s near 333 s, and that sets the p99.9. It is not explained.** The host was quiet, and no node warned of its disk. Free space was at its least, near the 3 GiB below which the engine lets go of replaced tables at once.
The only warnings were seven of "some ranges are unavailable". The first came during the load, and the others' times were not kept.

## Where the room is

The totals are measured, and their parts are by calculation. The third node's 16.4 GiB of tables are 11.8 of accounts, 2.1 of the new tail, about 1.8 of the backlog, which is mostly history by then, and 0.7 of scattered keys and pointers.
Its 6.2 GiB of value files are 1.9 of new journal entries, and 4.3 of accounts' new values, most of them replaced since.

Archived spans come back: the tables stop growing once history begins to expire. **Value files did not shrink at all.** A range is swept once a quarter of it is garbage or after ten minutes, and a tally waits for an eighth of the store to be dead.
A longer run would fill this disk. Freeing them sooner takes a sweep of every range and a tally, which read all keys twice. Counting dead bytes for each file as sweeps meet the pointers would spare the second.

## Where the time is

The third node was profiled from 200 s to 220. These are µs for an op, scaled to three nodes, of 33 in all.

| lookups that miss the cache | sweeps | compactions | flushes | prefetching | the log's writes | ordering the buffer | tallies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5.7 | 1.9 | 1.5 | 1.1 | 1.0 | 0.9 | 0.7 | under 0.3 |

Of the lookups, 2.3 is reading blocks, 1.0 is waiting for filters, and 0.4 is following pointers. Sweeps go through Pebble's iterator and its cache of blocks, where scans have a cheaper reader.
Pebble's block encoders are no longer among the 25 largest makers of garbage. Its block iterator makes 11%, with one allocation for each block that a lookup reads.

## The disk's bytes

By calculation the log and its copies are 270 to 290 MB/s, so 300 in all cannot be had with [one sync](../decisions/last-write.md).

**Pacing was not built.** A small program had three logs beside writers and deleters, at several paces, on a shared disk. A sync's p99 was 4.7 ms with none of them, and 4.0 to 6.4 with any, so it showed nothing. It was not run on a quiet disk.
