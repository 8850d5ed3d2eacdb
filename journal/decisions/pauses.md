# What holds a node up

Entries and frames [are now reused](rarer-collections.md), and two of the things to try next have been tried there.

## The problem

Even with its data on tmpfs, the main job had a write p99 of 15 ms. Two fifths of the slow writes were beside a collection, which seemed to last 300 ms.

## How it was traced

Go's execution trace gives each stretch in which a worker, a socket's reader or a sender had work for over 4 ms, and says whether it was running, runnable or blocked.
That was joined by thread and time with these samples, which show what it ran, what ran in its place, and why the kernel took it off its core:

    perf record -e cpu-clock/period=500000/ -e cs/period=1/ -g -k mono -p PID

Unless a line says otherwise, three nodes of 8 cores served 550,000 ops/s in 8,000 ranges, on a quiet machine of 32 cores. Each figure is one run, in ms. No answer was wrong, and no request failed.
The runs came in two sets of six minutes, whose processors waited 15 and 50 s for their host.

## What was found and changed

The first two were found on one node of three cores, on a busy machine. Their gains are those in the trace. **None of the three was timed by itself in a whole run.**

| cause | change | in 13 s of trace |
| --- | --- | --- |
| Once a second, each worker logged the commit index of every range that had taken a write. That was over a thousand, each with its cache misses. | A round logs 64, and prefetches them. | It had been about a tenth of the time in long stretches, and left the list. |
| Memory was made ready with `MADV_POPULATE_WRITE`, which holds the process's map for the 5 ms that a new huge page can take. Go's allocator maps its own tables as the heap grows, so it waited, and every other thread that allocated waited for it. | The page is touched, which locks only its own mapping. That holds one of Go's processors meanwhile. | With large values, threads had waited 48 ms for the map. That too left the list, which ended at 4. |
| A pack ended only after a whole commit, so large values made packs of 650 KB. Pebble allocates anew for each such block. | A pack ends at 64 KiB. | No gain shown: such traffic made 13,050 bytes of garbage an op, and now 12,690. |

With the first two, and 3 million accounts **on tmpfs**, a run of 25 s had a write p99 of 6.6, a p99.9 of 32 and a read p99 of 4.8. The median second's write p99 was 4.1, and the worst's, which had a collection, 44.
An op took 32 µs under the tracing. The earlier 15 ms had 40 million accounts, so the two are not a comparison.

## Collections

Marking takes 40 to 95 ms, so the rest of the 300 must have been sweeping. On the node of three cores it took 100 to 170 ms of CPU, for 375,000 objects. A node of 7 GiB collects about every 23 s.
It has six of its eight cores busy, and marking takes two, so work piles up until that ends. **This was not mended.** Two ways to make it cheaper lost.

| on tmpfs | write p99 | p99.9 | the worst second's p99 |
| --- | --- | --- | --- |
| a collection every 6 s, as the node starts them | 9.0 | 33 | 35 |
| the same, with no marking on idle processors | 11.6 | 41 | 45 |
| 3 GiB, and so one about every 9 s | 12.3, 8.8 | 33, 24 | 33, 28 |
| the same, started by the runtime | 21, 13.6 | 56, 43 | 60, 43 |

- **No idle marking.** A processor that marks in its idle time steals no goroutines, so I expected that to be the harm. The runtime's own periodic collection does without, and a throwaway build shortened its period. It gained nothing.
- **Started by the runtime.** `runtime.GC` sweeps beside the runtime's sweeper, and takes a second processor for that. But a cycle that the runtime starts has little room left, and the likely cause of the loss is that requests must then help to mark.
  "gcpace: leave a full heap to the runtime" is undone by "gcpace: start the collection of a full heap again".

The garbage is 550 bytes an op:

| | share |
| --- | --- |
| followers' frames, and copies of their entries | 26% |
| Pebble's encoders of blocks; why they allocate so much was not found | 23% |
| leaders' entries | 8% |

Entries are still not reused. Decoded writes point into them, and one key that is kept by mistake would give a wrong answer.

## On the disk, through a restart

This had one sync for a write, value files, 4 million accounts and 30 s, with one node traced. Another was drained at 10 s, and was down for 5.

| write p50, p99, p99.9 | read p99 | µs an op | each second's write p99 |
| --- | --- | --- | --- |
| 4.3, 33, 138 | 13 | 28.5 | 199 20 7 8 8 12 8 7 7 8 31 56 8 10 9 8 18 9 9 8 14 23 12 10 8 11 12 67 11 14 |

**So the limits are missed.** The first second is the worst, and its cause is still not known. The second of 56 ms had a collection while two nodes carried everything. Workers were then runnable for up to 140 ms.

## The cost of an op

It stays at 28 to 32 µs, against a target of 24, and the driver's at 10. The profile is as flat as before: rounds take 45%, clients' reads and requests 19%, writes to sockets 9% and the scheduler 7%.
A steady range's Raft state in one cache line, and reads confirmed for a whole store, were not built. Prefetching is 6% of the profile, and taking the answers that confirm reads 3%.

The compiler's profile was made anew, from nodes of one core. At their peak on a crowded machine an op took 18.9 and 19.3 µs with it, against 22.7 and 20.6 with none. It was not compared with the old one.

## What to try next

1. Have a worker yield between two rounds when it has not waited. A worker that is behind never blocks, so six of them keep every processor that marking leaves, for 10 ms at a time, and the readers and senders starve.
2. Mark less. A range's descriptors and incarnations are half of the live objects, and most ranges could share their lists of members.
3. Find why Pebble's encoders allocate. That quarter of the garbage has no risk to answers.
