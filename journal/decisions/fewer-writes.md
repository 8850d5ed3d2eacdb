# Fewer writes to sockets

**The problem.** The three nodes used 12 cores at 250,000 ops/s, and 16.5 at 550,000. So half of their CPU did not depend on the load.
In a profile at 70,000 ops/s, writes to sockets took 15% and Go's scheduler 13%. Each worker writes to each peer in each round, and wakes the sender of each client that it answers.

## The method

Single runs differ by more than these changes do. So a trial build drew every switch at random, each 200 ms, by the wall clock, and so alike in all four processes.
Each effect was then fitted to the ratios between neighboring periods, with outliers clipped. So it is what that change gains **by itself**, in a usual period, averaged over the others.

The machine was a quiet one of 32 cores, with three nodes of 8 cores, 1.5 million accounts in 8,000 ranges, and 550,000 ops/s. No request failed, and no answer was wrong.
The builds are "trial: turn changes to the steady path on and off at random" and "trial: turn the corks, a pause before syncs, and older tunings on and off", each on a branch.

## The first trial

There were six runs of 22 s, whose processors waited 0.7 to 9.4 s for the host. Figures are changes in per cent.

| | nodes' CPU | driver's | mean write | write p99 | current read p99 |
| --- | --: | --: | --: | --: | --: |
| a link writes at most each 100 µs | -3.2 | 0.4 | -0.7 | -2.6 | -4.1 |
| **each 250 µs** | **-9.1** | 0.7 | 1.9 | -0.6 | 5.9 |
| a client's stream is written to each 250 µs | -3.0 | -3.8 | 1.9 | -3.1 | -1.6 |
| each 600 µs | **-5.9** | **-7.2** | 7.0 | 0.4 | 1.8 |
| reads are confirmed at most each 400 µs | -1.2 | -0.5 | -0.5 | -0.1 | 4.1 |
| a worker gathers for 3 ms at most, not 1 | -1.5 | -0.5 | 3.6 | 6.1 | 1.7 |
| it gathers for 0.8 ms at least | -3.1 | -0.4 | 6.5 | 1.8 | 0.6 |
| a pause of 150 µs before each sync | -1.2 | -0.9 | 0.9 | -8.3 | -27.3 |
| six spare processors, not two | -0.9 | -0.2 | 2.3 | 3.6 | 5.3 |
| none | -0.1 | 0.9 | -2.5 | -1.9 | -0.8 |
| locks do not spin | 0.4 | 0.4 | 1.4 | -0.4 | -1.2 |
| readers run no worker's round | 0.5 | 0.4 | -1.1 | -3.3 | -3.5 |
| *a rough standard error* | 0.5 | 0.4 | 1.0 | 2.7 | 3.2 |

The runs had six workers and four in turn. An op took 29.6, 27.4 and 26.4 µs with six, and 26.2, 26.3 and 25.1 with four. The write p99 was 21, 21 and 15 ms, against 9.4, 11 and 18.
Six stay, since a larger ledger gives them more to do, and [four fell behind](steady-tail.md) on 6 million accounts. That deserves another try.

## What was built

Package `cork` holds a message that comes soon after a write, until a later one takes it along. A timer is only the backstop, since Go's can be a millisecond late.
It holds nothing unless the connection has lately had a message in most gaps, and enough in all. Links have a gap of 250 µs, and clients' streams one of 400.

The second trial had that code, in four runs of 24 s that waited 1.0 to 7.6 s. Its machine was slower, and its driver had seven cores.

| | nodes' CPU | mean write | write p99 | current read p99 | |
| --- | --: | --: | --: | --: | --- |
| links are corked | **-8.0** | -1.6 | -4.3 | 5.3 | kept |
| streams are corked | **-3.1** | 4.4 | 5.5 | 4.0 | kept: it also saves the client 5.4% |
| no spare processors | -0.7 | **-4.1** | -5.8 | -7.7 | kept, from four cores on |
| readers run no worker's round | 0.1 | **-4.2** | -7.3 | -6.2 | kept, for a loaded worker |
| locks do not spin | 0.4 | 0.6 | 2.0 | 0.4 | the spinning lock is deleted |
| a worker gathers for 0.6 ms at most | 0.9 | **-8.2** | -5.1 | -2.8 | kept |
| a pause of 150 µs after each sync | -0.3 | 5.1 | 5.0 | 4.6 | left out |
| of 300 µs | -0.4 | 7.9 | 6.2 | 3.2 | left out |
| *a rough standard error* | 0.5 | 1.3 | 3.3 | 3.0 | |

**What they cost elsewhere.** These are changes in the rate of a closed loop, on nodes of four cores with 48 ranges. Each column is one run of 14 s, and the error is 2 to 3.

| requests in flight | 128 | 768 | 6,000 | 6,000 through etcd's API |
| --- | --: | --: | --: | --: |
| links are corked | **-7.5** | -2.7 | 3.7 | -1.7 |
| streams are corked | -0.2 | 2.0 | 1.2 | 0.8 |
| no spare processors | 3.5 | -0.9 | 1.0 | 3.1 |
| readers run no worker's round | -1.7 | -0.9 | -0.7 | 0.9 |
| locks do not spin | 0.3 | -1.9 | -0.2 | 0.0 |
| a worker gathers for 0.6 ms at most | 6.4 | 0.0 | 1.2 | -0.7 |

For the first figure's sake, a link now counts as busy from 6 MB/s, and not from 4. That was not measured again.
Without spare processors, these nodes also used 5 to 6% less CPU. Nodes of one core used a fifth less, on a shared machine that hid their tail. They keep theirs, since one compaction would otherwise stop all requests for 10 ms.

## Smaller changes

These were measured on four shared cores.

- **A request ID's record is made in reused memory.** It was 35% of a node's garbage when every write had an ID.
- **A hot range reuses its long lists of calls.** With 150,000 adds a second to one key, an op allocated 1,062, 1,419 and 1,106 bytes, against 1,473, 1,898 and 1,594.
  The CPU showed no gain: 14.6, 15.3 and 14.3 µs, against 13.4, 15.2 and 14.0. ebed4e26 took 13.9, 13.8 and 13.5, so no fall of a third since then was found.
- **The collector's pacer no longer stops the world each second.** That was not measured.
- **The driver's schedule begins once its lanes are built.** This mends the measurement, and not the nodes. The first 400 ms are still slow.

## The result

These runs of 3c8fb815 took turns with 9dd52c34's, and include that day's other changes. No request failed, and no answer was wrong. A wait covers a whole turn.

    bench/job.sh peak --accounts 300000 --driver-cpus 12-31 --duration 5s [--systems seam-etcd] -- --concurrency 6000
    bench/job.sh large --accounts 1500000 --rates 440000 --systems seam-tls --duration 15s -- --request-ids

| | 9dd52c34 | 3c8fb815 | target |
| --- | --- | --- | --- |
| the peak, thousands of ops/s | 299, 571, 644 | 800, 1,027, 1,041 | 1.7 times: 1.80 by the medians, but **1.62** in the quietest turn |
| µs an op | 33.8, 18.9, 17.3 | 12.7, 9.8, 9.8 | |
| through etcd's API | 176, 180, 185 | 224, 225, 231 | 1.5 times: **missed**, at 1.25 |
| µs an op | 62, 61, 59 | 41, 42, 41 | |
| with TLS, request IDs and a pause: write p99 | | 26, 11, 26 | 10: **missed** |
| the longest write | | 114, 37, 121 | |
| µs, and bytes, an op | | 34, 33, 34; 1,089, 910, 1,343 | |
| seconds waited for the host | 10.7, 7.5, 0.6 | 21.8, 4.9, 3.4 | |

Through etcd's API the nodes now use 9.4 of their 12 cores, and the driver 16 of its 20. So etcd's client may be part of that limit.

**The [write of 4.1 s](../runs/whole-job.md#feeds-a-backup-and-tls) is still not explained.** It did not recur in those three pauses, nor in eleven more on four crowded cores.

**The `overload` scenario fails on four cores, before and after,** since its driver cannot offer three times the peak. It lagged by 1.3 to 1.8 s in all five runs.
317f6aee served 76 and 104% of the peak, and 80 and 88% of its writes. With these changes that was 102, 78 and 113%, and 74, **69** and 96%, where 70 is required. It was not run on more cores.

## Wrong guesses

- **The pause before a sync seemed the best change of all.** But this machine sends every interrupt of its disk to core 31, which was one of the driver's. With the driver on other cores, the gain was gone.
  The driver then lagged less often, but had less room for its own collections, and the whole runs were no better.
- Confirming reads less often was expected to save 3%, and saved 1.

## What is left of the tail

The median period had a write p99 of 7 to 10 ms in every run. These few periods decide the whole run's:

| | periods of 200 ms | their write p99 |
| --- | --- | --- |
| the start: the clients learn their routes, and every range must close a timestamp | one or two | 30 to over 100 |
| the driver collects, about each 17 s | two | 17 to 59 |
| a node collects, about each 20 s | one for each node | mostly 17 to 57 |
| a drain, or the return from a pause | up to ten | 10 to 50 |
| the driver lags, for no known reason | up to fifteen | 10 to 49 |

In a trace of one node with 8,000 ranges, marking took 310 ms of CPU. Fewer objects for each range and route would shorten it in the nodes and the clients alike.
Garbage is about 500 bytes an op with no fault, and 650 to 730 with one, so the target of 260 is missed. Followers that reuse their frames are still [not built](steady-tail.md#not-built), and nor are workers that own their sockets.
