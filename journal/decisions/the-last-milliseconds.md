# The last milliseconds of the main job

## The problem

[With 60 million accounts](../runs/where-the-time-goes-at-sixty-million.md), 0.8% of writes take over 10 ms, and the limit allows 1%. Two thirds of those wait for a sync.
A frame takes four round trips to the disk: its write, a flush, its mark and another flush. A write also waits for what is left of the frame before.

## Fewer round trips

Three nodes of 8 cores served 3 million accounts in 8,000 ranges, with no fault. Four ways took turns of half a second, in random order, for 25 s. The six runs waited 0.6 to 6.5 s for the host.
The commit "trial: mark a frame while the next is written, with one request, or not at all" has them, and "trial: remove the probe and the ways of marking" takes them out. They cannot recover a log.

| write p50; p99 of the usual turn, in ms | at 550,000 ops/s | at 700,000 |
| --- | --- | --- |
| **as it is** | 4.4, 4.0, 4.0; 11.1, 10.8, 10.5 | 4.9, 4.7, 4.7; 11.3, 13.0, 12.9 |
| the mark is written while the next frame is | 4.6, 4.4, 4.5; 11.4, 15.4, 11.2 | 5.4, 5.0, 4.9; 15.8, 16.1, 15.0 |
| the mark is one page, not two | 4.3, 3.9, 4.0; 10.7, 9.7, 8.4 | 5.1, 4.5, 4.6; 11.8, 12.9, 12.1 |
| no mark, which is unsafe | 3.3, 3.2, 3.2; 6.7, 8.2, 6.5 | 4.0, 3.6, 3.5; 9.3, 8.6, 9.2 |

- **Overlapping lost.** On paper it takes a write from six round trips to five. But the disk has one queue, which three logs already keep busy, so more requests make each slower.
- **One page** seemed to gain a little. In six more runs it had 8.3, 9.0, 9.4, 6.5, 6.3 and 6.5, against 9.7, 7.4, 9.1, 6.9, 6.9 and 6.8. That does not pay for a new format.
- **The mark costs 0.8 ms at the median, and 3 at the p99.** It [stays](two-syncs-again.md).

## The driver shared a core with the disk

In those runs half of the slow writes had been sent late, by 3 to 10 ms. And the reads' p99 changed with the way of syncing, though reads wait for no sync.
The disk has one queue, whose interrupts and worker are all on the last core. The driver had the last eight.

These took turns, with a million accounts at 550,000 ops/s for 13 s. They waited 8.1 s for the host in the first run, and under 1.3 in the rest.

| the driver's cores | 24 to 31 | 24 to 30 |
| --- | --- | --- |
| write p99 of the median second | 11.2, 8.8, 9.7 | 8.0, 7.1, 7.3 |
| write p99 | 14.7, 10.6, 11.3 | 11.6, 8.7, 10.4 |
| current read p99 | 10.8, 7.2, 8.0 | 7.5, 5.3, 4.9 |
| moments at which the driver was over 3 ms late | about 40, or more | 8, 6, 3 |

So `job.sh` now leaves that core alone. **That mends the measurement, and makes Seam no faster.** Figures of 0.4 must be taken again in this way before they are compared.
Nearly all the lateness that was left came from the driver's own collections. It now collects once before its traffic, so that the load's garbage brings none on.

## Collections

A node's marking takes 250 ms of CPU, and its write barrier 110 more, within about 100 ms. Idle processors did only a fifth of the marking, so there were few: the node's 4.7 cores, two markers and the barrier fill all eight.
The time goes in looking up each pointer's span, in tables that are never in a cache.

Collections make 0.12% of all writes slow. No source has over a sixth of the garbage, so removing the three largest would gain about 0.04%. That was not built.

**A wrong guess** was that idle markers kept the processors from ready goroutines.
