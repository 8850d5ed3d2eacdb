# The tail of the steady path

**The problem.** On 6 million accounts the median second kept the limit at 400,000 ops/s, and the whole run did not. We blamed the collector.

## What slow writes overlapped

A throwaway build recorded every part of a round, wait, sync, flush, compaction and collection of over 2 ms, in all four processes, and one write in eight.
It also noted whether a long round had been computing, blocked, preempted or taking page faults.

All runs are from a quiet 32-core machine: three nodes of 8 cores, 6 million accounts in 8,000 ranges, 24 s, one node drained at 10 s and paused for 4.
Each row is one run of that build. No request failed, and no answer was wrong. Latencies are in ms, and "waited" is the seconds that the processors waited for the host.

At 400,000 ops/s the slowest 2% of writes spent these shares of their time beside each thing. The shares overlap.

| | slow writes | the whole run |
| --- | --- | --- |
| a worker's inbox waited over 2.5 ms | 100% | 16% |
| a commit to the engine's buffer | 69% | 2.7% |
| a slow sync | 54% | 29% |
| proposing, and sending to peers | 53% | 2.7% |
| a round that was mostly page faults | 35% | 1.4% |
| a node's collector was marking | 11% | 1.5% |

Nine in ten fell in two moments: the start, and the pause, when a flush also began. **The common cause is new memory.** On the development machine, which is the same kind of virtual one,
touching a page cost 2 µs, and 10 µs for each 4 KiB of huge pages, the longest of which took 6.7 ms. The host seems to give the guest its memory only on first use.

## What was changed

1. **The next buffer is made ready beforehand.** A new one faulted in its hash table, of 28 MiB, at random and under the commit lock. The longest commit took 87 ms.
2. **A socket's backlog is a list of pieces.** It was one slice, which grew to 16 MiB for a paused peer, and was copied to new memory each time while the workers waited.
3. **Go's heap has huge pages, which are faulted in ahead of need,** and so have the engine's hash tables. The heap's addresses are mapped at once, so it need not wait behind a prefault to grow.
   That costs an idle node 11 MiB. A heap limit under about 600 MiB goes without.
4. **The busiest locks spin for 40 µs.** Waking a goroutine from a busy one takes about 150.
5. **Eight cores get six workers, and not four.** While a peer is away a node leads half as much again, and four could not keep up.
6. **Less garbage.** Each write's evaluation had escaped to the heap, which was an eighth of it all. Confirmations, late followers and the log's index reuse their memory.

| | ops/s | µs an op | write p50, p99, p99.9 | p99 of the median second | waited |
| --- | --- | --- | --- | --- | --- |
| before | 400,000 | 37.9 | 4.4, 66, 148 | 9.1 | 32 |
| before, with two workers | 400,000 | 33.4 | 5.3, 115, 175 | 23 | 4.5 |
| before, under a profiler | 550,000 | 26.6 | 7.8, 321, 798 | 36 | 1.3 |
| 1 to 4, under a profiler | 550,000 | 29.5 | 4.3, 48, 184 | 18 | 2.3 |
| 1 to 5 | 550,000 | 31.3 | 4.4, 17.5, 97 | 10.0 | 3.6 |
| 1 to 4, with no spare processors | 550,000 | 30.2 | 4.3, 16.4, 35 | 10.7 | 1.1 |

The first and fourth rows were the first runs on their machines, and so touched the most new memory. That, and the profiler, overstate what the last two rows gain.
The clearer sign for six workers is the seconds just after the pause: 7 or 8 ms, against 7 to 26 and 19 to 46 with four. A node that is behind takes larger batches, which is why the worst run has the least CPU.

Of the first four, only the heap's huge pages were measured by themselves. Two clusters ran at once on the same four cores, at 50,000 ops/s in 6,000 ranges. An op cost 30.4 µs without and 25.7 with, and prefetching 1.11 s against 0.63.

Memory that is made ready costs its CPU sooner, and some is never used. In the first 4 s of a new cluster on three crowded cores, an op cost 11.6 and 12.7 µs, against 9.9 and 11.7 before. Without spinning it was 11.8 and 12.2.

## The result

**The limit is still missed.** These are from 67a7fdf7, with no probe, a new profile for the compiler, and the other changes of that time. No request failed, and no answer was wrong.

| ops/s | µs an op | bytes an op | write p50, p99, p99.9 | each second's write p99 |
| --- | --- | --- | --- | --- |
| 550,000 | 30.5 | 861 | 4.9, 36, 82 | 152 7 10 17 10 8 12 8 15 14 24 78 55 14 11 36 41 36 29 38 10 9 13 10 |
| 400,000 | 36.8 | 733 | 3.7, 21, 76 | 89 7 7 7 5 6 8 7 6 8 8 10 13 26 7 7 29 13 9 9 9 9 7 8 |
| 550,000 | 29.7 | 697 | 3.8, 17.6, 32 | 27 7 7 7 9 7 6 12 7 22 10 9 10 6 6 9 32 13 13 11 10 7 8 34 |

At 400,000 that is no better than [the earlier runs](../runs/whole-job.md#against-9dd52c34). The first second is still bad, though a buffer now keeps a sixteenth of itself ready, and the cause was not found.
Before each of those runs, the two versions took turns at these, for 3 to 5 s each on nodes of four cores. A wait covers the whole turn.

| | 9dd52c34 | 67a7fdf7 |
| --- | --- | --- |
| the peak, thousands of ops/s | 346, 563, 588 | 810, 992, 931 |
| µs an op | 29.0, 19.4, 18.7 | 13.2, 11.0, 11.6 |
| through etcd's API, thousands of ops/s | 122, 132, 135 | 191, 168, 195 |
| µs an op | 86, 81, 80 | 53, 58, 52 |
| write p50 at 1,000 ops/s | 1.27, 1.30, 1.28 | 1.13, 1.38, 1.13 |
| waited | 5.9, 7.7, 0.6 | 12.7, 21.7, 5.0 |

## Trials that showed no gain

These were turned on and off at random, every 50 ms, in one run of 80,000 ops/s with all four processes on four cores. Each figure is the median ratio between neighboring periods. Two switches that did nothing gave 0.996 and 1.002, and 0.98 and 1.04.

| with, against without | CPU | a write's mean latency | |
| --- | --- | --- | --- |
| each worker keeps its thread, so as to keep its core's cache | 1.048 | 1.30 | left out |
| prefetching a request where another core takes it over | 1.002 | 1.01 | "kv: prefetch a request where another core takes it over", removed by "kv: drop the prefetch of requests, which gained nothing" |
| spinning locks | 1.005 | 1.00 | kept |

So spinning does no harm where cores are crowded, which was the fear. Its gain on cores of a node's own was not measured by itself.

## Wrong guesses

- The collector was a ninth of the tail. Only once the rest was mended did it become a fifth, and the driver's another tenth.
- [An earlier trial](tail-latency.md) of huge pages showed nothing in the p99. Without the prefault each new one would stop a worker for milliseconds.
- Fewer workers do save CPU, 4.5 µs an op, but leave nothing for a bad second.

## Not built

- **Followers that reuse their frames.** Those and the leaders' entries are two fifths of the garbage. But decoded writes point into entries, so each thing that keeps a key would have to be shown to copy it.
- **Spacing out the rounds that confirm reads.** Their writes to sockets are about 3% of a profile, and only a timer finer than Go's would keep callers that wait for each other from stalling.
- **Fewer objects for a range.** There are still about 50, and marking takes 80 ms, through which the workers fall behind by up to 70.
