# Deleting a file stalls the Raft log

## The problem

At 175,000 ops/s the write p99 was either about 7 ms or 10 to 25, from run to run. Nearly all slow writes overlapped a sync of
the Raft log that took 10 to 100 ms, on all three nodes at once. They shared a disk, and I had long put it down to the host.

## Wrong guesses

- **The engine's write-ahead log**, whose syncs overlapped a third of the stalls. Switched off, the p99 was 7.4 and 8.6 ms, and
  the log still stalled for 26 and 28. Its syncs were fellow victims.
- **Bursts from flushes**, which write 200 MB/s. I was about to pace them.
- **The scheduler.** With the data in memory the p99 was 4.0 ms, so it was the disk.

The hint was that the worst half-seconds began on whole seconds, which is when the log's upkeep runs.

## Asking the disk alone

Three processes overwrote and synced 8 KiB at a time, as the log does, while three others wrote 30 MB/s each in files of
8 MiB. The share of the time that a writer spent in syncs of over 4 ms, in three runs:

| the others | stalled | longest sync (ms) |
| --- | --- | --- |
| do nothing | 0, 0, 0.04% | 3, 2, 4 |
| write new files, evenly | 0, 0, 0.05% | 3, 3, 6 |
| write new files, in bursts of 200 MB/s | 0.14, 0.08, 0% | 9, 9, 3 |
| write over old files, in bursts | 0.06, 0, 0% | 7, 2, 2 |
| write new files evenly, **and delete them** | **4.4, 8.9, 9.7%** | 30, 22, 28 |

The file system was mounted with `discard`, as cloud images often are. Each commit of its journal tells the disk of the blocks
that were freed, and syncs queue behind that. A node deletes about as much as it writes: tables after each compaction, and log
segments when the load falls.

## Options

1. **Tell operators to mount without `discard`.** Right, but many cannot, and the default should work.
2. **Write new tables over old ones.** It frees nothing, but a table's size is not known in advance, so the tail is still cut;
   and a reader that still has the old table open would find well-formed blocks of another. [Built later](reusing-tables.md).
3. **Free a megabyte at a time.** The name goes at once, and a goroutine keeps the file open, truncating and syncing it. A crash
   frees the rest, so there is no folder of rubbish to sweep.

Seam does the third (`internal/storage/pacedelete`). Truncating, unlike unlinking, is seen by whoever else has the file: Pebble ingests
a snapshot by a hard link, and the engine keeps tables open for a moment after Pebble is done with them. So a file is shrunk only
if it has no name left and the kernel grants a write lease on it, which it does only to a file's sole opener.

Alternating, 40 s at 175,000 ops/s with one node paused for 3 s (`ce678e9`):

| | write p99 (ms) | write p99.9 | read p99 | CPU µs an op |
| --- | --- | --- | --- | --- |
| deleted at once | 11.2, 9.8, 10.8 | 32, 36, 47 | 3.1, 3.4, 3.2 | 47.9, 47.8, 48.1 |
| a megabyte at a time | **6.9, 5.5, 6.5** | 11, 8, 11 | 3.4, 2.7, 3.2 | 48.5, 47.1, 48.3 |

## What it costs

Space comes back some seconds late, up to 1 GiB of it; beyond that, or with less than 2 GiB free, files go at once. Each megabyte
is a commit of the file system's journal, also where there is no `discard` to avoid, and that case was not measured. Nor was
any other step size.
