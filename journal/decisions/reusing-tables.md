# Writing new tables over old ones

> **This was removed.** It renamed and overwrote files beneath Pebble, rested on kernel leases, was not simulated, and had never met a power cut on real processes. No gain in the p99 had been shown for that risk.
> Tables are deleted a little at a time, as before it. By the figures below, that frees three times as many bytes, and loads and syncs beside compactions are slower; this was not measured again. A store still deletes the `SPARE-TABLE` files of an earlier build when it opens.

A table that is removed stays for up to 20 s as a spare, and the next is written over it. That frees a third as many bytes, and takes about 0.8 GiB of a busy node's disk.
Loads are quicker for it, and so are syncs beside compactions. **A gain in the write p99 was not shown**, since the host was starved in most of the runs that could have.

## Where the bytes go

At 550,000 ops/s a node applies 150,000 writes a second. The log's share is by calculation, and the tables' are from `BenchmarkLedger` at a fiftieth of the size, over ten minutes of its clock.

| | bytes a write | MB/s for three nodes |
| --- | --- | --- |
| the log, with the padding of its syncs | about 300 | 135 |
| flushes | 175 | 80 |
| compactions, about evenly from each of four levels | 750 | 335 |

With 60 million accounts, the write p99 of the median second was 7 to 10 ms while the nodes wrote under 400 MB/s, and 9 to 16 while they wrote over 500.

**The target of 22 GiB is the floor itself.** By calculation, this is a node after ten minutes:

| | GiB |
| --- | --- |
| the accounts | 11.2 |
| the run's journal entries | 7.8 |
| two minutes of history: replaced versions, and archived spans | 2.8 |
| **what must be kept** | **21.8** |
| older history, which waits until it is a quarter of its range, and then for compactions | 4 |
| the log, the ballast, and tables on their way out | 2.5 |

## Options that lost

The commit "trial: switches for the tree's shape, and a probe of syncs beside tables", on the branch `trial-table-shapes`, has these. Each is one run of that benchmark.

| depth of level 0, base level in memtables, ratio of levels | table bytes a write | compaction owed, MiB | tables, MiB |
| --- | --- | --- | --- |
| **6, 4, 5, as it is** | 923 | 313 | 514 |
| 12, 8, 6 | 946 | 210 | 501 |
| 14, 24, 10 | 1,020 | 184 | 484 |
| 12, 16, 16 | 1,161 | 256 | 478 |

On paper two levels write a third less than four. In ten minutes they do not, as the four are still filling. Blocks of 4 KiB cost 8.9 µs a request against 8.7, side by side.

No part of the engine's CPU is large enough to be worth a redesign of its own. A lookup that reads a block takes about 11 µs: 5 for the kernel to copy three pages, 2 in the index, and 1 each for the check and the decoding.
By calculation each of these would save 0.5 µs of an op's 35 or less: a cache that keeps history and journal entries apart, abbreviated keys in a buffer's order, and no compression. None was built.

## Asking the disk again

[Freeing a megabyte at a time](deleting-files.md) had removed the long stalls. But each such step still holds up the disk for about a millisecond, and three nodes take 400 of them a second.

In the probe, three logs each synced 48 KiB a thousand times a second, beside three writers of tables at 150 MB/s each. These are periods of 5 s on a quiet 32-core machine, with ext4 and `discard`.
The mean is weighted by time, which is how a write meets it.

| the tables are | periods | a sync's mean, ms | its p99 | a writer's share of a core |
| --- | --- | --- | --- | --- |
| not written | one of 1 s | 0.22 | 0.5 | |
| freed a megabyte at a time | 9 | 0.68 to 0.87 | 1.6 to 1.9 | 14 to 17% |
| the same, and allocated beforehand | 1 | 1.07 | 2.4 | 14% |
| never freed | 1 | 0.34 | 0.8 | 39%, for new memory |
| **written over** | 7 | 0.23 to 0.30 | 0.5 to 0.6 | 7 to 9% |

When the host grew busy, the second row had a mean of 2.1 and the last 1.1. Logs with `O_DIRECT`, or in smaller pages, changed nothing.
On a shared machine, steps of 2 to 32 MiB were worse than those of 1, and so were steps of 256 KiB.

## The design

- A spare is taken only if it has one name and the kernel grants a write lease on it, so nobody can be reading it. Stale pages would fail the new table's seal.
- A table's size is not known beforehand. Its first megabyte waits in memory, so that a small one takes no spare. It then takes the largest that is not much larger than its kind has lately been.
  What is left over is freed a megabyte at a time.
- The folder is synced after the rename. Pebble may think that it has done so already.
- Spares go at once if less than 2 GiB is free, and when the engine opens or closes.

## What it gains

Three nodes of 8 cores and 3 GiB served 8 million accounts at 550,000 ops/s for 36 s, with no fault. The two builds took turns, and differ only in this. No request failed, and no answer was wrong.

| | without | with |
| --- | --- | --- |
| seconds waited for the host | 141, 5, 128 | 201, 114, 10 |
| GiB freed during the traffic, of 12 to 14 written | 6.2, 5.1, 6.2 | 2.4, 1.5, 2.5 |
| seconds for the whole run, with its load | 94, 92, 87 | 84, 85, 86 |
| µs an op | 30.6, 29.2, 29.3 | 29.2, 29.9, 27.9 |
| write p99 | 314, 13.6, 39 | 1,425, 48, 28 |
| that of the median second | 41, 11.4, 23 | 110, 17.5, 9.5 |
| the nodes' wait for a sync at 600 MB/s, ms, in the quietest run | 0.7 to 1.3 | 0.6 to 0.8 |
| a node's folder, MiB | 3,388, 3,385, 3,276 | 4,096, 4,173, 4,146 |

In the last run one node was still avoided after the load, and led nothing for 20 s.

A first form kept 512 MiB for 10 s, and took the oldest spare whatever its size. One compaction removes more than that, and each table of packs wasted most of a spare.
It took turns with the build before on one ledger of 60 million accounts, whose compactions differed more from run to run than the builds did. Each run's first second had a p99 of over 130 ms.

| | ops/s | seconds | fault | µs an op | write p99; the median second's | current read p99 | share of the bytes freed | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first form, just after the load | 550,000 | 41 | | 35.5 | 59; 13.6 | 36 | 47% | 5.6 |
| without | 550,000 | 41 | | 34.7 | 35; 12.2 | 26 | 76% | 5.3 |
| first form | 400,000 | 51 | restart | 41.2 | 13.6; 8.6 | 5.2 | 62% | 1.4 |
| without | 400,000 | 51 | restart | 39.0 | 9.9; 6.7 | 4.1 | 64% | 1.4 |
| first form | 550,000 | 31 | | 33.5 | 12.7; 8.0 | 6.5 | 53% | 1.0 |
| without | 550,000 | 31 | | 35.0 | 13.2; 10.1 | 7.3 | 72% | 0.8 |

`disk-one-full` failed once with the first form, on a crowded machine (seed 157867486). All three nodes reported within 13 s that a disk did not answer, before any was full, which points at the machine's one disk.
To compare, that seed was played once on the final form and once without it, and both passed. `space`, `large-values`, `restart-ledger`, `corrupt`, `unmended`, `cold`, `disk-all-full` and `kept` passed with the first form.

## Wrong guesses

- Engines on the shared machine were cold with all their tables in memory, and I suspected `cachestat`. It counts rightly: a few pages really were gone. On the quiet machine no node made a fetch.
- An [earlier trial](tail-latency.md#resting-compactions-no-gain) dropped this design for want of a gain. It wrote far less.

## Huge pages and a tight limit

1,400 MiB is about the least `node.memory` with which the heap gets huge pages. Nodes of that size and one core, saturated in 8,000 ranges, peaked at 1,258 MiB. That run's drain was refused, since a node was behind.
Nodes of 512 MiB peaked at 459. Those of 3 GiB above peaked at 2,986 to 3,103 MiB, which is **up to 1% over**. No run had a limit that the kernel enforced.
