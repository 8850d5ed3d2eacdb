# Small savings in the log and the engine

## The problem

At the main job's rate the shared disk is what delays writes, and lookups that miss the cache are the engine's largest cost. Prototypes had suggested four small changes.
A profile of allocations suggested two more. Each was built, and measured by itself with [switches that take turns](scheduling-rounds.md#how-they-were-measured), on the same cluster and load.

## Log files are kept

A busy log is truncated in bursts, whenever the engine has flushed. It kept three times its reserve of the files that a burst freed, and deleted the rest. Seconds later it filled new ones with zeros.

It now keeps as many as it has lately had in use, up to half of `log.max-bytes`. That figure fades over about four minutes, and a log that goes quiet forgets it at once.

| six runs in turn | zeros written by three nodes, MB/s | waited |
| --- | --- | --- |
| before | 45, 50, 44 | 11, 6, 2 |
| kept | 17, 23, 24 | 23, 1, 2 |

The rest is probably the log's first growth, since each run began with a start, and a start still deletes its spares. That was not measured apart.
A prototype kept every file up to `log.max-bytes`. But a start reads every file to its end, so one long outage would have slowed all later restarts.

## Lookups

The figures are the µs for each op that were spent in routing and answering reads, and then in rounds.

| waited 11, 23, 6, 1, 2, 2 | reads | rounds |
| --- | --- | --- |
| with heads and with a group's filters prefetched | 4.33, 4.49, 4.56, 4.86, 4.58, 5.19 | 13.71, 14.26, 14.29, 14.56, 14.15, 15.27 |
| without heads | 4.60, 4.62, 4.64, 4.94, 4.70, 5.27 | 14.53, 14.38, 14.25, 14.37, 14.30, 15.17 |
| without the group's prefetch | 4.30, 4.40, 4.44, 4.64, 4.55, 5.15 | 14.00, 14.01, 14.17, 14.29, 14.15, 15.15 |

- **Heads stay.** An index keeps eight bytes of each run's first key side by side, so that a search waits for memory once, and not at each step. That saves about 0.1 µs in reads, for a quarter of a byte a block.
  The prototype had a head for every block. That takes 16 bytes a block where the whole index takes 10, and needs the old search too for ties, so it was not built.
- **Prefetching a group's filters lost** about 0.1 µs in reads, in every run. It finds each key's tables twice. "pointread: prefetch the filters of a group of lookups" adds it,
  and "pointread: prefetch the filters of one lookup at a time" removes it. The filters of 60 million accounts fit the processor's cache less well, and that size was not tried.
- **Probes stay.** A lookup finds its tables' filters side by side, through a `keys.Map`. In three further runs, reads and rounds took 16.6, 17.7 and 18.5 µs with them, and 16.8, 17.9 and 19.0 without.
  Those waited 4, 132 and 145 s, so only the first is good. The other side also made a copy that the old code did not, so the gain is at most that.

## Only what shrinks is compressed

**This is not in the code.** With it, two tables of the same keys could differ in length by a few bytes, and `TestTwinOfATableIsDamage` failed in 85 runs of 300. Without it, none of 300 failed.
So "mvcc: compress every block, as before" took it out again. Why the lengths differ was not traced.

Pebble compressed every block with Snappy, and then stored it as it was unless it had shrunk by 12%. The ledger's blocks do not. It now samples one block in ten, and skips the others while the samples do not shrink.
Indexes are no longer compressed, which makes the ledger's tables 0.4% larger. Any release reads both kinds of block.

| [the runs below](#all-together), by their profiles | Snappy's µs for each op |
| --- | --- |
| every block | 0.39, 0.15, 0.49 |
| sampled | 0.07, 0.10, 0.15 |

We took this out once, in "mvcc: compress every block again", for two wrong reasons. A profile with sampling still showed Snappy at work, so we concluded that the ledger's blocks do shrink.
The tables' own properties showed that they do not, and that the time went to packs, which shrink by a fifth. And a flush of truly random values gained little,
at 338 to 349 ms against 340 to 358, since Snappy gives up on those quickly. The ledger's values are text, in which it searches for longer.

## Garbage

The three nodes allocated 580 to 750 bytes for each op. These were the largest parts, in three runs:

| what | share | what was done |
| --- | --- | --- |
| Pebble's buffers for the blocks that it writes | 14 to 20% | It keeps none of 256 KiB or more, which was the size of a pack. Packs are now 64 KiB. |
| a follower's copy of each frame | 16 to 19% | nothing |
| a leader's entries | 8 to 9% | nothing |
| the items of scans; Pebble's decoder of a block; the log's queue | about 4% each | nothing |
| a page for each mark | 2%, but 31% at 30,000 ops/s | It is used again. |

That halves the garbage at a light load. At the main job's rate the gain is within the noise, and far from the half that we wanted.
Frames and entries are what is left to reuse. An entry points into its frame until it is applied and released, so frames need counts of their users, and a poison that shows any late reader.

## All together

0.3 and this build took turns, with no switches. This build also had the other work of its time, such as longer logs for an absent follower. The main job had 6 million accounts, and ran for 26 s.

| | 0.3 | this build |
| --- | --- | --- |
| waited | **137**, 83, 15 | 81, 50, 54 |
| at 450,000 ops/s: µs an op | 34.2, 33.7, 37.2 | 33.0, 35.0, 35.4 |
| bytes allocated for each | 652, 603, 691 | 587, 613, 697 |
| write p50 | 9.9, 6.0, 5.7 | 5.6, 6.7, 9.1 |
| write p99 | 34, 68, 69 | 104, 22, 48 |
| the largest node's disk, MiB | 3,500, 4,868, 4,998 | 4,499, 5,379, 6,156 |
| at 4,000 ops/s on nodes of four cores: µs an op | 433, 421, 436 | 425, 419, 439 |
| bytes allocated for each | 5,653, 5,407, 5,371 | 2,780, 2,812, 3,130 |
| write p50 | 2.08, 1.91, 2.11 | 2.04, 1.76, 2.12 |
| transfers a second at their peak, with 16,384 callers | 74,200, 77,600, 72,400 | 75,900, 86,200, 66,500 |

So whole runs cannot see these changes. Together they save about half a microsecond of 35, and 25 MB/s of 450. The p99 is still lost on the disk.
