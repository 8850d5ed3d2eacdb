# Upkeep in a steady state

Freeing dead values now copies less, and does so a piece at a time. Files are deleted evenly. In a miniature of the main job, those changes and [the pacing of collections](pacing-collections.md) took the write p99 from 12.7 ms to 8.6.
**The bytes hardly fell.** The main job writes under 300 MB/s for its first minutes, and by the model below about 410 once the lowest level is being rewritten.

## The problem

Value files grew through every six-minute run, and the p99 rose once they were being freed. At 60 million accounts, a run of 218 s wrote 290 MB/s. Flushes took 3.4% of a node's CPU, compactions 1.9% and collections 1.7%.
0.6% of the writes took over 10 ms while no node flushed, 1.5% while one did, and 1.2% while all three did. So the harm does not follow the rate of writing, which [an earlier trial](steady-disk.md#pacing) had found too.

## Where the bytes go

Four minutes are no steady state. This is `BenchmarkLedger` at a fiftieth of the size, in stretches of six simulated minutes. The commit "trial: count the bytes of each kind of background work" has the counters.
These are single runs on crowded cores, with the files in memory.

    go test ./internal/kv/eval -run - -bench 'Ledger$' -benchtime 2161x -ledger.scale 50

| bytes for a write, up to minute | 6 | 12 | 18 | 24 | 30 | 36 |
| --- | --- | --- | --- | --- | --- | --- |
| flushes' values and tables | 197 | 204 | 207 | 205 | 205 | 211 |
| compactions | 108 | 348 | 355 | 337 | 261 | 359 |
| gathering | 0 | 7 | 27 | 58 | 0 | 72 |
| value files, MiB | 157 | 292 | 390 | 464 | 620 | 700 |
| of those, dead | 24 | 58 | 60 | 36 | 107 | 106 |
| the compactions' debt, MiB | 17 | 10 | 19 | 17 | 10 | 31 |

**What makes value files grow is live.** The job inserts entries among its accounts and never archives them, and an account's value moves out of the tables when it is first overwritten. The dead values stay between 4 and 11% of the store.
Compactions are three fifths of the bytes, and 20% of the benchmark's CPU. Flushes take 11%, gathering 8% and collections 6%.

## Dead values

A flush had one file for the newest version of each key. Its updates die, and its inserts do not, so it reached a quarter dead and had three bytes copied for each that was freed.

| over 24 minutes | gathering's bytes for a write | dead at the end, MiB |
| --- | --- | --- |
| as it was on a disk that is over half full | 43 | 77 |
| the same, with updates in files of their own | 37 | 44 |
| as it was on a roomy disk, where half of a file must be dead | 2 | 131 |
| **updates apart, and half of a file** | 23 | 36 |

The last rule now holds wherever the free space is four times the dead values, and not only on a disk that is half empty. The third row only puts the work off, since its files level out just under half dead.

All that a tally had chosen used to be copied and deleted at full speed, and the replicas of a range do that at the same time. Over 1 GiB at once is not even deleted in steps.
A busy store now moves one piece, or drops two files, every 2 s. It hurries once half of what the next tally needs has died meanwhile.

## What makes a sync slow

A small program had three logs that each made two syncs in a loop, beside three writers of tables. The ways took turns of 250 ms, for 32 s, on a disk that others were using.

| the others | their MB/s | a pair of syncs: p50, p99, ms | time in pairs of over 2.5 ms |
| --- | --- | --- | --- |
| do nothing | | 0.47, 0.89 | 2.0% |
| write, and leave the last megabyte to the file's sync, as Pebble does | 463 | 0.61, 1.64 | 2.0% |
| write it all back as they go | 463 | 0.61, 1.32 | 1.3% |
| the same, slowly | 116 | 0.47, 0.95 | 1.5% |
| free 4 MiB at a time | 343 | 0.47, 3.35 | 11.6% |
| free 1 MiB at a time | 323 | 0.48, 1.81 | 3.5% |
| the same, slowly | 100 | 0.46, 1.58 | 1.7% |
| free 256 KiB at a time | 246 | 0.49, 1.27 | 2.1% |

So writing does not make the slow syncs, and flushes stay unpaced. Freeing does. A node rested 2 ms after each megabyte, which is quicker than any of those rows. It now rests so long that all that waits would take a second, and at most 30 ms.
Space therefore comes back a few seconds later.

## The whole job

The builds took turns on a machine of 32 cores, without the compiler's profile. No request failed, and no answer was wrong. The changes were timed only together.

    bench/job.sh large --driver-cpus 24-30 --accounts 1500000 --ranges 2000 --duration 44s --faults none --set history.keep=10s --set node.memory=3GiB --timeline 10s -- --settle 2s

| | before | after |
| --- | --- | --- |
| seconds waited for the host | **105**, 4, 2 | 80, 1, 1 |
| write p99, ms | 33.3, 12.8, 12.7 | 25.3, 8.6, 8.6 |
| write p99.9 | 154, 65, 81 | 93, 20, 18 |
| write p99 of the median second | 14.6, 8.5, 7.7 | 12.5, 7.2, 6.9 |
| read p99 | 14.7, 5.9, 5.8 | 11.4, 3.9, 4.1 |
| µs an op | 27.6, 27.7, 27.6 | 28.3, 27.1, 27.3 |
| the disk's MB/s | 264, 273, 276 | 274, 274, 274 |

A few bad seconds decide those p99s, and their causes were not recorded. The median second is the safer figure.

## What did not help

| | |
| --- | --- |
| Turning off Pebble's compactions for dense deletions | They were under 3% of the bytes, and the total moved by no more than between two runs. |
| A base level twice as large, with level 0 at 12 sublevels | 511 bytes for a write over 36 minutes against 527, with more debt. Its gain of a sixth in the first 12 minutes is work put off. |
| Compressing only the blocks that samples show to shrink | Not tried again, though Snappy is a tenth of a compaction. Pebble seeds its samples at random, which is why [two tables of the same keys differed](small-savings-in-storage.md#only-what-shrinks-is-compressed). |

## Files that grew

In six minutes on three overloaded machines, a node's files other than values grew from 7.4 to between 8.5 and 11 GiB, though archival was deleting. They now and then fell by 0.6 to 1.1 GiB at once.
On two nodes the live tables' filters and indexes stayed near 90 MiB for the last four minutes. So the likely cause is replaced tables that slow readers kept, such as digests that waited for their turn. `seam_engine_replaced_bytes` was added to tell.

## What stands in the way

Each write's key is written on three or four levels, and the lowest also carries the loaded values. That is 330 bytes for a write, or 150 MB/s for three nodes, and no shape of the tree has lowered it.
A version that dies within minutes goes down the same levels, and its deletion goes all the way. Pebble cannot drop entries by a caller's rule as it compacts.
