# What the client and the driver cost

The driver shares a machine with the nodes, and its delays count as theirs. At 16a4e62d it took 17.5 µs and 1,500 bytes for an op, so 550,000 ops/s would not fit in its 8 cores.
The aim was a tenth of the garbage, and CPU near the floor. **Both were missed.**

## The floor

A value that is read belongs to its caller, so it needs memory of its own. With archival's scans that is about 120 bytes an op, which leaves 30 for all else.
The CPU goes to cache misses. A request is started on one core and ended on another, and checking its answer looks at a key among millions.

## The steps

On a quiet 32-core machine, with 2 million accounts in 8,000 ranges, for 12 to 15 s. The nodes changed between the last two rows too.

| | ops/s | µs an op | bytes an op |
| --- | --- | --- | --- |
| 16a4e62d | 400,000 | 17.6, 17.5, 17.2 | 1,505, 1,496, 1,474 |
| reuse, and batches that write themselves; taking turns with the above | 400,000 | 14.2, 13.9, 13.1 | 359, 342, 344 |
| fewer cache lines | 400,000 | 12.2 | 241 |
| the same | 550,000 | 11.2, 12.5, 11.9 | 313, 334, 270 |

- **Reuse.** Responses come from a pool, and go back once an operation has its result. Conditions and request IDs lie inside the call. The driver reuses its requests and histograms.
  With one core for the driver, that took the garbage from 1,423 bytes to 472 and left the CPU as it was, 6.9 µs. Another 130 bytes were a list of replicas, which escaped to the heap because its function is part of a recursion.
- **A batch writes its own frames,** so no writer must wake. There are fewer lanes, each with its own client. This was not measured apart from reuse.
- **Fewer cache lines.** Pending calls are in a ring and not a map. A reader prefetches the calls of a frame. An answer leaves a note for its lane, which keeps its own counts.
  The oracle's slabs became slices, since Go checks a pointer to an array by loading its first byte, and that was 3% of the CPU.
- **Routes are found 16 at a time,** and lanes flush at a steady beat. On four crowded cores that took 9.3 and 9.0 µs to 9.0 and 8.3, and cost the nodes about 1 µs for the extra frames.
  The figures from the quiet machine are from before this step.

Of the garbage that is left, two fifths are values. Much of the rest is pools and the oracle's tables growing, which a longer run would not repeat, and reads that ask a witness.

## What failed, and wrong guesses

- Garbage seemed to be the CPU's cause. On one core, two thirds of it went for no gain in CPU.
- A lane slept 400 µs after each burst, however long that had taken. At 73% busy it flushed only every 1.5 ms, and the driver's own lag was 3 to 4 ms of a write p99 of 9 to 15.
- The batch that was sending was first a field of the call, cleared after the send. A hedge could end and be reused before that. The race detector found it, and it is now an argument.
- Judging answers on the lane that sent them would keep all in one cache. It was not built, as another lane could then begin a read before an earlier answer was known, which weakens the check.
- Values cut from a shared slab would cost less to allocate, but one that is kept would hold the whole slab.
- A scrape of the metrics cost a node 22 ms at 4,000 ranges, and the harness made one each second. It now scrapes, and lists the ranges, every 5 s.

## The whole job

At 400,000 ops/s with a pause, 16a4e62d took 42.1 to 43.1 µs of the nodes' CPU for an op. Its write p99 was 391, 284 and 79 ms, and that of its median second 250, 77 and 26.
[whole-job.md](../runs/whole-job.md#two-million-accounts) has the figures that followed. At 550,000 ops/s a node's CPU went to these, which overlap:

| | share |
| --- | --- |
| applying entries | 22% |
| writing to sockets; reading from them | 12%; 3% |
| taking in Raft's messages and proposals | 11% |
| routing and serving reads | 10% |
| prefetching, which stalls once too many lines are asked for | 10% |
| the scheduler; allocation | 4%; 3% |

The compiler's profile was then made anew. On four crowded cores its gain was lost in the noise: 10.5, 12.0 and 16.6 µs an op with it, against 16.9, 10.4 and 17.4 with none.

## Request IDs on a full key

One key took 2,250 named adds a second beside 40,000 ops/s, on four crowded cores, with `range.max-bytes=128KiB`. Each row is one run of 12 s.

| | the adds' p50, p99 | other writes' p50 | nodes' µs an op |
| --- | --- | --- | --- |
| the key has room | 0.7, 4.1 | 0.9 | 57 |
| it spills, at 16a4e62d | 5.4, 20 | 1.9 | 69 |
| it spills, with transactions in batches | 6.6, 28 | 1.7 | 66 |

The rate is kept, but **a spilled add is still about four times as slow as a plain write.** It is refused by its key, and then waits for a lock and a commit.
The client cannot skip the refusal, since only the key knows whether it has the ID's record from before it filled.
