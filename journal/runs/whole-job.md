# The whole job, after the redesign

What did the redesigned steady path gain, and does it reach 550,000 ops/s on the whole ledger? It saves a fifth of the CPU. [A later build](#five-minutes-at-full-size) carries that rate, but **not within the limits**.

[Later runs](final-figures.md) have replaced these in the guide. The machine was a quiet one of 32 cores with one disk, on a host that had other work.
Each program was built with its compiler's profile, and each run had a new seed. Latencies are in ms. "Waited" is the seconds that the processors waited for the host.

## Against 9dd52c34

The newer program is that of 889c2605. The two took turns, each with its own driver. A turn had all five measurements, and its wait covers them all. No request failed, and no answer was wrong.

| | 9dd52c34 | 889c2605 |
| --- | --- | --- |
| waited | 1.6, 28.9, 2.9 | 12.2, 8.4, 3.1 |
| **6 million accounts, 400,000 ops/s:** nodes' µs an op | 44.5, 46.0, 45.4 | 37.0, 37.4, 37.3 |
| driver's µs an op | 16.8, 17.6, 16.7 | 13.7, 13.3, 13.4 |
| write p50 | 7.2, 10.5, 5.7 | 4.1, 4.0, 3.5 |
| write p99 | 60.1, 82.2, 52.9 | 30.6, 18.1, 12.0 |
| write p99.9 | 89, 124, 86 | 89, 42, 37 |
| current read p99 | 41, 57, 33 | 12, 8.6, 5.8 |
| follower read p99 | 33.5, 46.8, 25.7 | 5.7, 5.6, 3.9 |
| the driver's own lag, p99 | 28.6, 44.0, 20.1 | 2.6, 3.0, 2.2 |
| replicas subsumed | 45, 36, 43 | 26, 27, 26 |
| most memory of a node, MiB | 6,062, 6,221, 5,871 | 6,336, 6,504, 6,583 |
| **the peak, 1,024 in flight:** thousands of ops/s | 440, 409, 470 | 521, 535, 539 |
| nodes' µs an op | 24.0, 25.8, 22.8 | 19.7, 19.3, 19.4 |
| **6,000 in flight:** thousands of ops/s | 696, 696, 732 | 864, 918, 851 |
| nodes' µs an op | 16.1, 16.1, 15.5 | 12.7, 12.1, 13.1 |
| **1,000 ops/s for 5 s:** write p50 | 1.33, 1.27, 1.11 | 1.18, 1.19, 1.12 |
| current read p50 | 0.39, 0.38, 0.32 | 0.33, 0.34, 0.32 |
| **idle,** % of a core for each node | 7.0 6.1 6.1, 2.9 3.2 3.6, 3.0 3.4 4.1 | 5.6 3.2 3.2, 6.1 3.8 6.5, 5.2 3.8 5.9 |

**Much of the older version's tail is its driver's.** That used nearly 7 of its 8 cores, and lagged by 20 to 44 ms. So the gain in p99 is that of the client, the driver and the nodes together.

The idle nodes had their data in memory, and were watched for only 8 s. The light load, on 50,000 accounts, ran on other cores while they settled.

The newer version's tail is set by a few bad seconds. This is each second's write p99. The drain begins at 10 s.

    57 10 8 8 7 6 8 7 8 9 17 31 11 97 10 11 7 89 12 10 11 7 11 19 12 10 11 8 13 7
    30 7 7 7 7 7 10 8 13 9 11 14 11 36 8 7 7 21 10 7 11 39 26 8 8 11 11 43 14 8
    29 6 6 6 6 6 7 7 14 7 9 9 43 8 6 6 6 16 35 7 9 7 7 8 9 10 8 6 8 8

## Lower rates, and a lost node

One run each at 4b6ef556, on 6 million accounts. No request failed, and no answer was wrong.

| ops/s | fault | µs an op | write p50, p99, p99.9, longest | current, follower read p99 | subsumed | waited |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | pause | 48.1 | 3.1, 7.7, 14.4, 32 | 4.1, 3.4 | 23 | 2.2 |
| 320,000 | pause | 40.9 | 3.2, 16.5, 56.7, 86 | 5.6, 4.3 | 15 | 1.4 |
| 330,000 | kill | 40.6 | 6.3, 306, 846, 1,105 | 301, 121 | 74 | 56, with the next |
| 330,000 | freeze | 39.8 | 3.4, 417, 999, 1,147 | 540, 22 | 34 | |

The killed node was ready 8.3 s after its start, and one follower read took 6.3 s. Each second's write p99, in the same order:

    11 6 6 6 5 7 5 5 5 5 8 6 8 11 6 9 15 15 6 7 7 6 8 6 7 8 6 7 6 6
    18 7 6 8 7 6 6 6 6 7 16 17 10 8 66 7 7 16 12 35 10 9 7 8 10 9 6 6 6 6
    48 15 10 13 13 14 14 149 879 29 12 17 19 12 12 11 14 13 29 100 17
    20 6 8 6 6 6 8 844 1027 15 12 7 10 38 20 8 11 20 8 8

## Sixty million accounts

One run at b875e338, with `node.memory=7GiB`. It had 6 minutes of traffic and not 10, so as to end within 15. Loading took 376 s.

| second | what happened |
| --- | --- |
| 0 to 180 | 550,000 ops/s were carried, through a pause at 37 s. The write p99 was 156. Only 3 seconds of the whole run were within 10. |
| 147 to 171 | The second node was drained and restarted. It was ready 8.8 s after its start. |
| about 180 to 250 | The write p99 rose to 1.5 s, and then to 12 s. Some seconds served under 300,000 ops/s. |
| about 260 | The third node's drain was refused: a range would have had no majority, as the *first* node was "down or behind". That voids the run. |
| about 260 to 355 | The nodes served about 600,000 ops/s, and worked off the backlog. The last write p99 was 95. |

Of 198,002,673 requests, 2,844,827 failed. Those that were named had timed out, as "overloaded", "not answered" or "does not lead". The nodes warned that "the leader keeps callers waiting, and sends them away".
The driver's own lag reached 10 s too. There were 1,744 merges. The replicas were not compared, and subsumed replicas and staged bytes were not counted.

An op took 35.7 µs and 1,484 bytes. A node's memory peaked at 7,344 MiB. Its folder grew from 18 GiB after the load to 24.7, so the disk, which had 78 GiB free, was nearly full at the end.
When the trouble began it still had about 10 GiB, and no node warned of it.

No profile was taken. [coming-back.md](../decisions/coming-back.md) has a second run, the likely causes, and what was changed.

## Cold tables

Three nodes of one core, on a shared machine, had 580 MiB each and caches of 112 MiB. They served 12,000 ops/s. This is one run each, of 16 and 21 s.

| | write p50 | write p99 | that of the median second | current read p99 | µs an op |
| --- | --- | --- | --- | --- | --- |
| warm, just after the load | 1.52 | 7.1 | 5.0 | 3.6 | 162 |
| `--cold` | 1.73 | 8.1 | 6.7 | 4.6 | 183 |

That is 1.13 times over the run, but 1.36 in the median second. So the target of 1.25 is not shown.

## Backup, restore and salvage

One run of each script at 32268bc5, on 60 million accounts with `node.memory=8GiB`. The contents were the same after both.

| script | stages | waited |
| --- | --- | --- |
| `backup-time.sh` | restore 308.3 s; backup 138.1 s, to 9.3 GiB | 14 |
| `salvage-time.sh` | load and check 370 s; salvage 61.9 s; restore 333.6 s | 51 |

[An earlier restore](../decisions/backups.md#sixty-million-accounts) took 269 s with twice the memory. Memory was sampled each minute. The largest process had 7.2 GiB at most in the restores, but **8.1 GiB** once while the ledger was loaded.

[restore.md](../decisions/restore.md#on-32-cores) has earlier salvages. These had all the nodes on four cores:

| accounts | files | salvage, from one node | restore, to three |
| --: | --: | --: | --: |
| 1,000,000 | 144 MiB | 4.8 s | 8.6 s |
| 6,000,000 | 851 MiB | 7.2 s | 43.4 s |

## Two million accounts

These came first, before the last changes to the client and the compiler's new profile.
These runs have 2 million accounts in 8,000 ranges, and last 12 to 15 s. Each row is one run. No request failed, and no answer was wrong.

| ops/s | conditions | CPU for an op, µs | write p50 | write p99: the median second | the whole run | seconds waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 550,000 | no fault | 32.2 | 5.7 | 13.6 | 77 | 8.4 |
| 550,000 | no fault, and no archival | 31.9 | 4.5 | 12.8 | 89 | 2.0 |
| 550,000 | a node is drained, and paused for 3 s | 28.5 | 6.6 | 42 | 122 | 4.8 |
| 400,000 | the same | 34.4 | 4.8 | 12.1 | 50 | 12.8 |
| 440,000 | no fault; TLS, and a request ID on every write | 41.4 | 7.7 | 30 | 83 | 1.9 |

With 330,000 ops/s, and a node lost for 3 s:

| | target | the longest write | write p99 of the median second | of the worst, from 2 s after the loss |
| --- | --- | --- | --- | --- |
| killed | 500 | **819: missed** | 7.3 | **18: missed** |
| frozen | 1,000 | **1,246: missed** | 7.6 | **22: missed** |

## Earlier builds at full size

Each row is one run on 60 million accounts. No answer was wrong. The first is [above](#sixty-million-accounts), and [coming-back.md](../decisions/coming-back.md) follows the others.

| build | ops/s | seconds | a node is | write p99, p99.9 | current read p99 | failed | µs an op | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b875e338 | 550,000 | 360 | paused; another is restarted | over 10,000 | | 1.4% | 36 | 30 |
| ebed4e26, with cuts at leaps | 550,000 | 101 | drained and restarted | 423, 774 | 358 | 0 | 35 | 5 |
| 72d10b79 | 550,000 | 126 | refused a drain | over 10,000 | | 17% | 37 | 1,359 |
| 72d10b79 | 330,000 | 52 | killed | 21, 391 | 7.7 | 0 | 46 | 36 |
| 72d10b79 | 330,000 | 42 | drained and paused | 10.3, 29 | 6.4 | 0 | 44 | 6 |

## Five minutes at full size

This is one run of 29f6cc03, on 60 million accounts at 550,000 ops/s. **It did not collapse, and it missed the limits.**
The load took 380 s, and the traffic began 20 s later. The processors waited 86 s for the host. By the guest's own count, 11 of those were during the traffic.

All 165,008,212 requests were answered, 98 million keys were checked afterwards, and the replicas agreed. No answer was wrong.
There were 1,434 merges and 73 snapshots, which subsumed 124 replicas. Staged bytes peaked at 140 MiB, and ended at 0.
An op took 35.7 µs and 822 bytes in the nodes, and 10.4 µs in the driver. A node's memory peaked at 7,068 MiB, and the largest folder ended with 22,652.

| | p50 | p99 | p99.9 | longest | p99 of the first two minutes |
| --- | --- | --- | --- | --- | --- |
| write | 6.3 | 69.5 | 238 | 975 | 23.5 |
| current read | 1.9 | 28.2 | 74 | 398 | 12.6 |
| follower read | 1.2 | 18.6 | 66 | 357 | 7.5 |
| the driver's own lag | 0.3 | 6.1 | 58 | 74 | 3.5 |

These are some of its stretches of 10 s, with the worst among them. Leaders, syncs and free space are samples from about each one's end.

| ends at second | | write p99: median second, worst | leaders, in hundreds | nodes' cores | driver's | slowest node's syncs, ms | GiB free |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | | 14, 82 | 33, 31, 31 | 6.5, 6.5, 6.3 | 5.7 | 1 | 30.1 |
| 42 | the first is paused at 32 | 17, 38 | 0, 46, 46 | 3.7, 7.1, 6.7 | 5.4 | 2 | 26.7 |
| 52 | | 14, 85 | 26, 33, 33 | 5.3, 6.7, 6.7 | 5.5 | 2 | 26.8 |
| 83 | the best | 10, 20 | 30, 30, 31 | 6.7, 6.2, 6.5 | 5.8 | 1 | 24.0 |
| 125 | | 13, 54 | 29, 29, 30 | 6.5, 6.8, 6.8 | 5.7 | 1 | 21.0 |
| 135 | the second is restarted at 127 | 21, 131 | 45, 0, 43 | 6.6, 0, 7.0 | 5.6 | 1 | 20.2 |
| 146 | it catches up | 74, 208 | 37, 20, 31 | 7.7, 4.7, 7.3 | 5.0 | 3 | 20.0 |
| 157 | it takes 3 snapshots a second | 39, 99 | 29, 32, 26 | 7.4, 6.5, 7.4 | 6.7 | 3 | 17.0 |
| 177 | | 36, 285 | 29, 31, 27 | 6.4, 6.2, 6.5 | 5.7 | 3 | 16.5 |
| 198 | | 14, 57 | 29, 30, 26 | 6.9, 6.5, 6.9 | 5.7 | 1 | 15.5 |
| 218 | no fault | 58, 186 | 28, 30, 26 | 6.4, 6.2, 6.6 | 5.4 | 2 | 14.3 |
| 229 | the third is paused at 222 | 15, 164 | 38, 39, 8 | 6.9, 6.8, 4.6 | 5.5 | 2 | 13.7 |
| 239 | | 31, 70 | 27, 30, 26 | 7.3, 7.1, 6.7 | 6.1 | 2 | 13.4 |
| 260 | no fault | 40, 389 | 27, 29, 26 | 6.6, 6.4, 6.5 | 5.8 | **21** | 12.2 |
| 291 | | 16, 309 | 26, 29, 26 | 6.7, 6.6, 6.9 | 5.7 | 2 | 11.7 |

- **The restarted node was ready 4.8 s after its start, and led 2,000 ranges within 20 s of its drain.** In [an earlier run](../decisions/coming-back.md#a-second-run) it led nothing for 50 s.
- **Calm stretches miss the limit too.** The nodes use over four fifths of their cores with no fault. Together they wrote 350 to 620 MB/s to the one disk.
- The worst second came with slow syncs on all three nodes, so the disk is the likely cause. The stretch that ends at 218 is not explained. No profile was taken.
- The disk had 80 GiB free before the load. The last two minutes took 5.3 GiB of it, so five more would have taken about all that was left.
- During the load each node was avoided as slow at least twice, once for 173 s.
- Each node warned ten times that "some ranges are unavailable". The times and reasons were not kept, so these may be from the load.

One run does not show that the collapse is gone. The backlog never grew deep, so the slow way out of one was not tested.

## Feeds, a backup and TLS

These are runs of 29f6cc03 on 6 million accounts, each on a new cluster. The four kinds took turns. A run lasts 40 s, and a node is drained at 20 s and paused for 4.
No request failed, and no answer was wrong. A wait covers the load and the checks too.

| kind | ops/s | flags |
| --- | --- | --- |
| plain | 330,000 | |
| feeds | 330,000 | `-- --feed` |
| backup | 330,000 | `--backup DIR`, on the nodes' disk |
| TLS | 440,000 | `--systems seam-tls -- --request-ids` |

| kind | µs, bytes an op | write p50, p99, p99.9, longest | current, follower read p99 | subsumed | waited | |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 41.0, 718 | 3.3, 10.1, 17.8, 61 | 4.4, 3.3 | 26 | 15.9 | |
| plain | 40.7, 699 | 3.5, 9.2, 15.1, 47 | 4.3, 3.4 | 19 | 27.2 | |
| plain | 38.4, 703 | 2.9, 8.1, 14.8, 47 | 5.2, 4.6 | 11 | 0.5 | |
| feeds | 46.9, 1,367 | 5.3, 22.3, 49.4, 81 | 9.9, 7.3 | 27 | 121.9 | delay p99: 730 for all keys, 48 for one |
| feeds | 50.4, 1,351 | 3.4, 10.6, 30.0, 72 | 5.05, 3.6 | 22 | 3.7 | 701, 44 |
| feeds | 48.9, 1,312 | 3.3, 9.2, 20.6, 60 | 4.4, 3.2 | 25 | 1.7 | 634, 42 |
| backup | 43.1, 1,325 | 3.9, 14.4, 29.8, 86 | 6.5, 5.1 | 33 | 70.9 | full in 19.4 s, then 7.5 s behind at worst |
| backup | 44.4, 1,289 | 3.7, 11.6, 34.4, 87 | 4.9, 3.4 | 23 | 27.4 | 21.6, 8.5 |
| backup | 43.9, 1,308 | 3.2, 9.3, 23.8, 61 | 4.8, 3.8 | 26 | 1.0 | 25.7, 4.7 |
| TLS | 39.8, 1,458 | 6.5, 51.6, 107, **4,094** | 21.3, 21.5 | 30 | 53.9 | |
| TLS | 40.0, 1,369 | 5.2, 26.7, 58.4, 137 | 11.2, 6.7 | 25 | 26.9 | one node warned once of unavailable ranges |
| TLS | 40.5, 1,235 | 4.4, 17.8, 42.4, 86 | 7.7, 3.8 | 32 | 6.3 | |

By the medians, the feeds cost the nodes 20% more CPU, and a backup 8%. Each nearly doubles the garbage. In the last round, when the host was quietest, each added about 1 ms to the write p99.

**One write took 4.1 s in the first run with TLS, and that is not explained.** The longest current read took 2.3 s there, and the follower reads' p99.9 was 1.2 s.
No second's write p99 was over 150 ms, so probably only a few ranges stalled.

Each second's write p99, in the table's order:

    16 10 6 8 6 5 6 6 6 8 7 7 6 7 6 6 13 10 6 11 14 20 14 6 7 6 14 7 8 10 15 12 16 7 8 7 6 6 6 6
    13 9 7 7 8 9 8 9 9 7 6 7 7 9 7 10 12 9 9 14 10 10 7 8 7 7 17 7 8 8 7 9 7 7 8 5 6 6 8 6
    14 7 6 5 6 5 4 7 5 9 7 7 8 8 7 6 5 9 6 6 16 5 5 7 7 5 14 7 11 10 10 10 9 8 9 7 5 5 9 5
    16 9 9 13 9 10 10 11 24 11 9 8 8 8 11 12 25 25 25 20 14 14 16 51 17 13 37 12 19 49 27 15 24 30 58 12 26 19 10 16
    19 6 6 5 8 24 6 15 8 8 9 7 5 8 7 6 7 6 6 9 8 44 12 7 7 8 22 10 11 9 7 9 13 6 7 11 10 8 8 6
    13 6 5 6 5 6 6 9 7 6 12 7 6 7 7 19 6 5 7 10 10 18 10 7 8 8 18 9 8 20 23 6 6 6 8 6 6 7 6 6
    17 10 14 9 8 17 9 9 9 7 7 10 8 10 11 14 12 9 6 10 14 10 8 6 7 8 31 10 9 9 37 18 16 13 17 9 7 11 13 8
    9 7 7 6 9 8 9 9 6 8 7 9 6 11 10 10 13 16 6 7 12 10 10 7 8 9 51 10 10 21 13 8 7 6 8 6 8 6 7 8
    13 7 7 7 7 5 9 6 6 6 8 7 8 9 7 7 11 7 14 8 8 10 6 5 6 7 25 38 6 9 8 7 6 6 14 6 6 11 11 6
    33 11 11 20 42 14 53 9 16 12 16 16 21 18 19 15 18 17 39 42 32 73 17 11 11 21 63 16 14 15 14 79 150 44 18 17 14 14 24 16
    30 11 9 11 24 35 13 16 7 15 8 8 17 16 37 19 15 9 14 28 15 63 13 8 10 14 51 66 15 24 16 50 23 12 10 12 12 10 16 39
    26 11 26 9 7 7 7 9 8 16 18 7 10 9 8 7 9 10 9 18 16 13 8 9 36 42 27 11 14 10 11 12 17 14 9 10 40 50 19 12
