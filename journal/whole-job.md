# The whole job, after the redesign

What did the redesigned steady path gain, and does it reach 550,000 ops/s on the whole ledger? It saves a fifth of the CPU, and **it does not**.

These are all the runs behind [performance.md](../docs/performance.md), which has the commands. The machine was a quiet one of 32 cores with one disk, on a host that had other work.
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

No profile was taken. [coming-back.md](coming-back.md) has a second run, the likely causes, and what was changed.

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

[An earlier restore](backups.md#sixty-million-accounts) took 269 s with twice the memory. Memory was sampled each minute. The largest process had 7.2 GiB at most in the restores, but **8.1 GiB** once while the ledger was loaded.

[restore.md](restore.md#on-32-cores) has earlier salvages. These had all the nodes on four cores:

| accounts | files | salvage, from one node | restore, to three |
| --: | --: | --: | --: |
| 1,000,000 | 144 MiB | 4.8 s | 8.6 s |
| 6,000,000 | 851 MiB | 7.2 s | 43.4 s |

## Two million accounts

These came first, before the last changes to the client and the compiler's new profile. They have not been repeated, and have the only figure for TLS with request IDs.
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
