# The runs behind the guide to performance

[performance.md](../../docs/performance.md) has the commands. The machine was a quiet one of 32 cores. Each ledger had a new seed, and no answer was wrong.
Latencies are in ms. "Waited" is the seconds that the processors waited for the host, with the load and the checks.

## Sixty million accounts

The first three are of 6ca93bb7, and the last of 1285788e. The third went on with the second's ledger.

| ops/s | µs an op | write p50, p99, p99.9, longest | current, follower read p99 | failed | subsumed | waited |
| --- | --- | --- | --- | --- | --- | --- |
| 550,000 | 34.4 | 5.5, 5,497, 6,316, 10,002 | 6,156, 5,784 | 37,983 | 87 | 10.6 |
| 400,000 | 40.4 | 3.6, 12.3, 35.6, 140 | 5.5, 3.7 | 0 | 70 | 12.4 |
| 330,000 | 42.8 | 3.4, 18.9, 46.8, 359 | 6.2, 5.03 | 0 | 65 | 3.4 |
| 250,000 | 49.0 | 3.3, 10.5, 19.5, 80 | 6.0, 4.7 | 0 | 84 | 37 |

This is the run at 550,000. Its load took 323 s.

| seconds | | write p99 of the median second, in each 20 s | of the worst | MB/s | wait for a sync | a node's cores |
| --- | --- | --- | --- | --- | --- | --- |
| to 62 | | 9, 9, 10 | 79 | 370 to 490 | 0.6 to 1.1 | 4.8 to 6.3 |
| to 83 | a pause | 22 | 98 | 530 | 0.7 to 0.9 | 5.2 to 6.7 |
| to 248 | | 10, 10, 11, 20, 14, 19, 12, 14 | 334 | 510 to 640 | 0.8 to 1.9 | 6.0 to 6.7 |
| to 270 | a restart | 15 | 170 | 550 | **8 to 12** | 6.8 and 6.9, on the others |
| to 332 | | **1,875, 5,358, 3,199** | 10,002 | 560 to 590 | 1.5 to 12 | 5.9 to 6.8 |
| to 353 | | 21 | 115 | 590 | 3.4 to 4.7 | 6.4 to 6.6 |

**The overload is not explained.** Syncs grew slow on all three nodes around the restart. At 291 s the *first* node led nothing, so the restarted one led half of the ranges while it still took snapshots.
The one [earlier run](whole-job.md#five-minutes-at-full-size) that had no overload was restarted at 127 s, and not 253. So it is not known whether this build is worse.
A node that stops now frees up to 1 GiB of [spare tables](../decisions/reusing-tables.md) at once, on the disk that the others share. That is not ruled out as the trigger. The restarts at the three lower rates did no such harm.

The median second's p99 hardly falls with the rate. At 400,000 it was 5 to 8 ms in [short runs](../decisions/reusing-tables.md#what-it-gains) before [the writes were spaced out](../decisions/fewer-writes.md), and is 7 to 10 here. The two were not compared in turns at this size.

## Six million accounts

These are of 1285788e, but for the first three. Time ran out for the third run of most kinds. No request failed. The waits are the guest's own count.

| kind | µs an op | write p50, p99, p99.9, longest | p99 of the median second, of the worst | current, follower read p99 | subsumed | waited |
| --- | --- | --- | --- | --- | --- | --- |
| 9dd52c34, 400,000 | 42.9 | 4.9, 65.9, 89, 169 | 28, 93 | 58, 52 | 30 | 2 |
| | 44.2 | 5.0, 34.7, 89, 196 | 22, 96 | 20, 13 | 41 | 0 |
| | 44.9 | 5.6, 52.4, 87, 172 | 27, 88 | 21, 13 | 46 | 1 |
| 400,000 | 30.5 | 3.1, 9.0, 52, 99 | 7.1, 62 | 4.9, 3.6 | 23 | 1 |
| | 29.1 | 3.1, 10.4, 20, 46 | 8.2, 20 | 6.1, 4.5 | 23 | 0 |
| | 32.5 | 3.3, 26.3, 80, 187 | 7.3, 97 | 7.3, 4.7 | 42 | 6 |
| 550,000 | 27.3 | 3.5, 23.3, 104, 237 | 9.1, 121 | 12.8, 9.0 | 25 | 1 |
| | 26.2 | 3.5, 14.4, 35, 55 | 8.9, 39 | 8.6, 6.9 | 25 | 2 |
| kill | 29.5 | 3.0, 12.4, 178, 297 | 6.9, 10.8 | 6.8, 4.8 | 23 | 1 |
| | 30.9 | 3.1, 11.7, 137, 218 | 8.1, 13.7 | 6.9, 5.6 | 26 | 0 |
| freeze | 29.7 | 3.0, 397, 792, 931 | 6.9, 11.8 | 414, 92 | 40 | 0 |
| | 30.7 | 3.1, 297, 737, 831 | 7.9, 15.0 | 299, 62 | 15 | 1 |
| TLS and IDs | 32.6 | 3.4, 13.1, 42, 97 | 8.8, 48 | 6.4, 3.9 | 15 | 1 |
| | 33.4 | 3.8, 38.6, 238, **1,851** | 11.4, 265 | 20, 18 | 25 | 3 |
| feeds | 42.9 | 3.1, 7.9, 17, 41 | 6.7, 19 | 5.4, 4.1 | 16 | 1 |
| | 43.3 | 3.5, 12.7, 28, 76 | 10.6, 27 | 7.0, 4.8 | 30 | 3 |
| void, 330,000 | 32.5 | 3.0, 9.1, 22, 47 | 6.7, 35 | 5.2, 4.2 | | 1 |
| | 33.1 | 3.2, 9.5, 15, 34 | 7.3, 15 | 5.3, 4.2 | | 1 |

The void runs were to have a backup, but its folder had not been made. The write of 1.9 s with TLS is not explained, like [an earlier one](whole-job.md#feeds-a-backup-and-tls).

The guide has every run of cold data and of transfers. Their turns waited under 6 s each. A cold op took 124 to 134 µs against 97 to 100, and a transfer at the peak 54 to 81.
Three nodes of two cores carried 66,300 transfers a second, and twelve 69,900.

## What to try next

1. Keep a node from shedding its leaders for a slow disk while another is catching up, and free its spare tables gradually before it stops.
2. Give each node a disk, which the 10 minutes need anyway.
3. Keep values apart from keys, the only design that was seen to halve the compactions' bytes.
4. Trace the current reads at a modest rate. Their p99 misses 5 ms even where the writes hold.
