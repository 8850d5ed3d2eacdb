# Tuning Pebble

> Plain writes no longer pass through Pebble's log and memtables: see [straight-to-tables](straight-to-tables.md).

The benchmark, and why only figures measured side by side can be compared, are in [version-layout.md](version-layout.md).
The machine was shared and mostly overloaded, so no p99 from these runs means anything. Two stalls were large enough to show.

## A lookup could be made to clean up after a compaction

On one thread, a single step of 28 requests sometimes took 20 s. I put that down to the scheduler and the load for several
rounds. A goroutine dump showed a lookup inside `Iterator.Close`: whoever drops the last reference to replaced tables evicts
their blocks from the cache, and yields the processor every few blocks. Some lookup is nearly always open when a compaction
ends. The more the node has to run, the longer each yield takes, and the lookup's worker serves no range meanwhile.

The engine now opens an iterator of its own as each compaction ends, and closes it a second or two later, in the background.

| three runs of each, side by side | longest step | CPU µs for a request |
| --- | --- | --- |
| before (`2e23667`) | 40, 42, 43 s | 16.4, 16.8, 18.5 |
| after (`9613f39`) | 0.31, 0.31, 0.41 s | 20.3, 20.3, 20.5 |

The CPU went up. The likely reason is that compactions had been stuck in the same place, and were not being paid for.

## All commits waited for a full log's fsync

Commits are not synced, but Pebble syncs the old log when it starts a new memtable, and holds the commit lock meanwhile.
Writing 400 MB at 50 MB/s, the five longest commits took, in ms:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| default | 76 63 62 60 58 | 92 84 80 80 76 | 103 97 85 80 72 |
| writing the log back every 512 KiB | 77 46 26 19 15 | 30 9 9 8 8 | 60 18 11 5 5 |

A third stall was found by reading: `DB.Metrics` waits for the manifest's fsync, so `Overloaded`, which runs for every
write, must not call it.

## Options

CPU µs for a request, each changed alone, before the first stall was fixed:

| | 1M accounts, 1 GiB of cache | 3M accounts, 96 MiB |
| --- | --- | --- |
| 4 KiB blocks, L0 threshold 4, Snappy, 64 MiB memtables | 13.8, 14.7, 16.8 | 23.4, 30.5, 27.4 |
| 16 KiB blocks | 12.4, 13.4, 14.7 | 23.1, 28.4, 28.0 |
| L0 threshold 8 | 13.0, 14.0, 14.4 | 20.4, 24.0, 23.2 |
| no compression | 13.2, 14.6, 13.5 | |
| MinLZ, and 256 KiB index blocks | 14.8, 13.5, 15.3 | |
| 128 MiB memtables | 12.1, 13.1, 13.7 | |

With the stall fixed, **16 KiB blocks and a threshold of 8** together took 14.3, 14.6 and 14.6 against 19.7, 19.7 and 20.0,
and were what Seam used until [steady-state.md](steady-state.md). I had expected more files in L0 to cost more than they saved; the cache and the census leave few
lookups to pay for them. Snappy stays: the benchmark's values do not compress, so it shows only the cost, and that is small.
Larger memtables help, and are the caller's choice.

Tried once each, with no clear gain: row-oriented blocks (17.3 against 16.1 and 16.7), values in blob files (14.9 against
14.6 and 15.6) and 16 MiB memtables (17.6 in the same run). Compaction may use up to half of the processors, and at most
four; that was not measured. Built without cgo, the engine took 15.0, 16.9 and 16.7, against 15.1, 16.7 and 16.3 with it.

## The write-ahead log

The Raft log already holds every write, so the engine could do without its own. That saved 3 to 10%: 14.1, 15.0 and 15.9
against 15.1, 16.7 and 16.3. It stays on. Every split, freeze, merge and snapshot must be durable in the engine before the
next step (R18), and without a log each would flush a memtable, thousands of times in a merge storm.

Pebble panics in the next commit after its log fails to write. The engine hides such a failure from Pebble, stops writing
to the log, and returns the error from every later commit. The same goes for its folder and manifest: see
[failing-disks.md](failing-disks.md).

## Getting disk space back

Sweeps delete versions one by one, with their sizes. Pebble then does most of the rest: after deleting 97% of a 117 MiB
engine it fell to 36 MiB by itself, and to 23 while writes went on; about 4 were live. `Reclaim` compacts what remains.
Its first version ran whenever deletions paused, which would have been between sweeps at full load, forcing a flush for each
span. It now waits until few writes are coming. Its list is in memory, so what was deleted before a restart is left to Pebble.

## A bug on the way

The crash test for large snapshots found that a deleted metadata key could still be read after an ingest. I suspected
Pebble. The table had been written with the options for the bottom level, which mark deletions as obsolete, and Pebble
had put it at the top.
