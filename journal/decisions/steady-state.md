# The engine with more accounts than it can cache

## How it was measured

Short runs over a million accounts hide nearly all of the engine's cost. `BenchmarkLedger` in `internal/kv/eval` is now a scale
model of a node with 60 million: accounts, ranges, traffic, caches and memtables are all divided by `-ledger.scale`, so the
tree has the same shape. It has progress records, syncs, sweeps and scans, is paced, and checks every answer.

    go test ./internal/kv/eval -run - -bench Ledger -benchtime 160x -ledger.scale 5 -ledger.rate 45000

The machine was shared, with load averages near 100 on 32 cores, and the same binary moved by a quarter between runs.
Nothing here ran with 60 million accounts, or for more than 4 simulated minutes, so most ranges were never swept.

## The result

12 million accounts, before (`63e8855`) and after (`5213cc8`), at the same time on 3 cores each, and then with the cores swapped:

| | before | after |
| --- | --- | --- |
| CPU µs a request | 37.0, 42.9 | 25.5, 28.4 |
| a worker's round of 15 writes, p50 (µs) | 426, 509 | 154, 171 |
| p99 | 5,067, 5,821 | 1,334, 3,230 |
| seconds of CPU in lookups that miss the cache | 147, 175 | 50, 59 |
| compaction still owed at the end (MiB) | 434, 438 | 800, 736 |
| an occasional scan of 16 keys (µs) | 317, 376 | **609, 873** |
| keys loaded a second | 410,000, 297,000 | 558,000, 348,000 |

At the ledger's 280,000 requests a second for each node, that is still 7 cores for the engine and the benchmark around it, so
**the whole ledger does not fit on nodes of 8 cores**. Compactions, lookups and drains take a fifth to a quarter each, and
flushes and the cache most of the rest. Sweeps took 1%. Tables are written at 1,550 to 1,600 bytes for each write.

Scans lost: they pay for the [buffer](write-behind.md), for more files in L0, and for blocks that lookups no longer keep warm.

## Lookups were nearly half

About 30% of the accounts' reads and writes miss the cache, as a Zipf distribution must. Each cost 64 µs. My first guess was
the 16 KiB blocks, but 4 KiB blocks without compression, with a larger cache, left the total where it was (31.7 µs a request
against 31.1). The cost is in opening a table on each of seven or more levels, a dozen cache misses apiece, and in pushing
a block that will not be read again through the block cache.

The **shortcut** (now the direct table reader, `pointread/tables.go`) keeps every table open with its filter and index, and reads only where a filter has the
key: 22 to 27 µs. It does not imitate Pebble. It declines a key that changed after its list of tables, a deletion, an entry that
two tables have, a table with a range deletion, and any error. It cannot stop at the first table that has the key, because a
compaction may cut between two versions and move the newer ones further down.

What went wrong on the way:

- The record of changed keys was first a sketch of two cells for each key. It made 4% of the lookups decline, and those now
  cost 150 µs, a quarter of the total. Tagged cells in a cache line brought that under 0.1%.
- At full size, a 32 MiB table's index outgrew one block, and the shortcut declined those tables. The scale model hid this,
  and a real cluster showed it. `seam_engine_lookups_total` now counts the slow way.
- The model errs the other way too. At a scale of 15 the fixed cost of each open table exhausts the shortcut's memory, a third
  of the lookups decline, and the gain is smaller: 27.8 and 32.7 µs against 35.5 and 39.2. A node with far more data than the
  ledger's, for its memory, will see the same.

## Compactions

Bytes written to tables for each write, with 4 million accounts. Unlike the CPU, this hardly depends on the machine's load.

| | bytes |
| --- | --- |
| L0 threshold 8 | 1,888, 2,054 |
| **12** | 1,626, 1,656 |
| 16 | 1,490, 1,503, 1,511, 1,660 |
| 16, base level of 3 memtables and not 8 | 1,584 |
| 16, base level of 32 | 2,135 |
| 16, values in blob files | 886 |

The shortcut makes files in L0 cheap for lookups, but not for scans, hence 12. Blob files save the disk much and the CPU
nothing (29.7 s against 29.0), and the shortcut would have to learn to read them. They are the thing to try where the disk is
the limit. Blocks are 8 KiB: 4 KiB cost about the same, with twice the index. Snappy stays, at 2% for values that do not compress.

Pebble makes a system call for each block that it writes or reads in sequence, so tables now pass through a buffer of 128 KiB.
That was not measured alone. Nor was the effect of all this writing on the Raft log's syncs.

## The cache

A key that is read is now copied forward before the ring reaches it, and a key's first version answers reads of earlier times.
Together they took the misses from 0.236 for each request to 0.229.

Keeping journal entries out was not built. By calculation it would save 5% of the misses, and send the reads of recent entries
the slow way, since those are exactly the keys that have just changed.
