# Sixty million accounts

> Later runs at this size are in [whole-job](../runs/whole-job.md) and [sharing-the-disk](sharing-the-disk.md).

## The problem

The first run with 60 million accounts filled an 82 GB disk while loading 42 GB, took each node a third past its memory, and had
seconds with a p99 of 20 to 50 ms for no known reason. A model at a quarter of the size, with a quarter of the cores, showed none of it.

## One cause for three symptoms

The second run recorded a node's memory, its two folders and the disk's traffic every 20 s:

| seconds | memory, GiB | engine's folder, GiB | log's folder, GiB |
| --- | --- | --- | --- |
| 42 | 6.1 | 6.5 | 3.1 |
| 102 | 7.4 | 15.6 | 4.6 |
| 142 | 7.5 | 19.1 | 6.1 |
| 162 | 4.9 | 9.1 | 6.6 |

Memory and the engine's folder fell at the same moment, so something had let go of both: the iterators with which the engine keeps replaced
tables for a second, and with them their memtables. They were closed by the task that first did the log's upkeep, and that had not returned for two minutes.

The log keeps spare files, for twice what was written *since the last upkeep*, and fills them 256 KiB to a sync. On a saturated disk, filling took longer
than a second. So the next upkeep saw more demand, and filled more, and took longer still. The smaller model never saturated its disk. The shortcut's
list of tables went stale for as long, which is why slow lookups were 14% of the profile after the load.

One upkeep now fills two segments at most, the reserve has a ceiling, and the engine is tidied by a task of its own.

| | before (`7326ed0`) | after |
| --- | --- | --- |
| a node's memory at its peak, with `node.memory=7GiB` | 9.6 GiB | 5.7 GiB |
| the most disk that the three nodes took while loading | all 79 GiB | 41 GiB |
| loading | 405 s | 295 s |

One run each, and the first had a busy host. My guesses had been gradual deletion falling behind, and compactions' inputs and outputs existing together.

## The slow seconds were partly the driver's

In a run that raised the rate step by step, the nodes' own log of slow writes showed under 0.1% over 9 ms at 100,000 ops/s, while the driver
reported seconds with a p99 of 13 to 19 ms, for reads as much as for writes. The driver listed the ranges every second to count merges, and built a
table of all 8,000 to do so, which copies on each insert. That fed its garbage collector, whose pauses counted as the cluster's latency. It now sorts the list,
and collects by time as the nodes do (`internal/base/gcpace`). **This changes the measurement and not the store**, and applies to etcd's runs too.

## The nodes' collector

With thousands of ranges a collection marks for 30 to 60 ms, and at low rates most slow writes overlapped one. Three changes:

- Each replica kept a list as long as its largest entry's calls. After a load that was half of the live heap, and all of it pointers. The entry's own list is used now.
- Messages to be sent are recycled, and those given to Raft, a range's progress record and timers use no new memory: 2.3 KB an op on a node became 1.8.
- Collections come every 10 s, not 5, if memory allows.

The pacing itself then turned out to hurt. It moved the runtime's goal every second, often to just above the heap, and a collection that starts
so near its goal makes whoever allocates do the marking: up to 86 ms of CPU a cycle, taken from the workers. `gcpace` now starts the collections itself and keeps the goal far off
(`df7816a`). With 8,000 ranges at 200,000 ops/s, alternately, on a busy host:

| | write p99 (ms) | write p99.9 | most marking by requests in a cycle (ms) |
| --- | --- | --- | --- |
| moving the goal | 36, 10.1, 19 | 79, 35, 63 | 8, 79, 86 |
| starting by time | 9.7, 15, 16 | 27, 36, 33 | 7, 2, 7 |

Three tenths of what is still allocated is the Raft library's own messages. Replacing the library, or going round it while a group is steady, would
save perhaps a tenth of the CPU by the profile. I judged that not worth a second implementation of replication.

## The result

Ten minutes with two pauses and a restart hold the limits at 120,000 ops/s, and miss the write p99 by 0.2 ms at 150,000
([performance.md](../runs/earlier-figures.md#60-million-accounts-in-8000-ranges)). The first run missed two limits at 100,000.

## What did not help

- **More workers.** With 4, 6 and 8 on the three nodes of one cluster, the shares of slow writes were alike at every rate.
- **Huge pages for Go's heap,** tried again with 4,000 ranges: 106 µs an op against 113 and 115, in one run on a busy machine. With 8,000, side by side in one cluster, neither the CPU nor the marking was less.
- **Resting compactions,** and never freeing their files: see [the tail](tail-latency.md#resting-compactions-no-gain).
