# Taking Pebble off the workers' path

Much of this has since been replaced: see [straight-to-tables.md](straight-to-tables.md).

## The problem

In a profile of a node under the main job, committing to Pebble was 16% of the CPU and 36% of the workers' time: 9 µs a
write, nearly all cache misses in the memtable's skip list. The length of a worker's round is what makes the write p99.

## What was built

A commit (`44d75a2`) appends to a buffer with a hash index, and tells the cache. At 512 KiB a background task sorts the
buffer, drops the metadata that was overwritten, and gives it to Pebble as one batch. `mvcc/buffer.go` has the argument that
a crash still loses only a suffix. Three things had to be kept from overtaking the buffer, and each has a mutant: a sweep's
deletions, a clearing or install, and the census's recount.

A scan does not wait for a drain. It copies its span's buffered entries into an indexed batch, which took about 110 µs
with a full buffer at 100,000 writes/s. It then asks for a drain, so that frequent scans find the buffer short.

Nobody waits for a background task to *begin*: whoever needs a drain does it. So the simulator may delay the task for ever.

## What it gained

`BenchmarkLedger` ([how](steady-state.md)) with 1 million accounts, full-sized caches and 100,000 writes/s on 3 cores of a
shared machine. A round is 15 writes. Single runs, one after the other, and the later ones include the other changes of `fda3680`:

| | round, p50 (µs) | p99 | CPU µs a request |
| --- | --- | --- | --- |
| before (`63e8855`) | 213 | 1,693 | 13.9 |
| after | 59, 60, 54 | 225, 245, 204 | 10.3, 9.9, 9.1 |

The first of the three is the same length as the run before; the others are shorter. A commit now costs about 1 µs a write.

## A wrong guess: sorting makes the inserts cheap

I expected 1.5 µs for a write. A drain takes 4 to 7, counting the ranges' progress records. Pebble reuses the last insert's
position only if the next key is its very neighbor; otherwise it descends from the top again, and sorting only keeps the
upper levels in the processor's cache. So most of the work has moved, and not gone.

- Buffers of up to 6 MiB made the drains a quarter cheaper (11.4 s against 15.1, one run each, loading included), but a sync
  would wait for them, and a merge for the sync.
- Huge pages for the memtable, through glibc's tunable, gave nothing clear: 8.2 and 8.8 s against 9.8 and 8.9.

Drains reach Pebble in turn, so **one thread's inserts bound a node's writes**. One drain may sort while another inserts
(`278fa64`). From the CPU that the rest takes, the bound is about 200,000 writes/s on this machine; it was not reached in a run.

Writing sorted buffers straight to tables would avoid the skip list altogether. It was not built. It needs a log of its own,
since every split and merge must be durable in milliseconds ([engine-tuning.md](engine-tuning.md)), and scans would have to
merge hundreds of runs.

## First touches

The cache, the census and the table of changed keys take memory only as they are used, and it was workers that took the
faults. Three variants ran side by side, twice. Seconds of CPU in the workers' rounds:

| | run 1 | run 2 |
| --- | --- | --- |
| nothing | 3.18 | 4.56 |
| everything collapsed into huge pages, once the node is busy (`fda3680`) | 2.71 | 3.72 |
| **faulted in ahead; huge pages only where the rings have not yet reached** | 2.86 | 4.11 |

The fastest lost. Whoever touches a huge page while it is being made waits for all of it, and a cluster on a fresh virtual
machine showed rounds of 20 to 45 ms with that variant. That this was their cause is likely, and was not shown.

## A second reading

Someone who had not written them read the buffer, the cache, the census and the shortcut for a schedule that gives a wrong answer or loses a
write, and found none. The tests had a gap: they had one writer, and the shortcut's listing was refreshed only between its changes.
`TestNeighborsRacingWithUpkeepAreExact` has three neighbors install, clear, sweep and scan at once, while flushes, recounts and refreshes never stop.
`TestCrashAmongRacingWritersLosesOnlyUnsyncedSuffixes` cuts the power while three writers drain, sync and clear. They passed 500 and 300 runs in a row.
