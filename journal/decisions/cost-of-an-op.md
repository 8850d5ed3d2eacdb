# The cost of an op

## The problem

At 550,000 ops/s an op cost the three nodes 28 to 35 µs, and the driver 10. The aims were 24, and half of the client's part. **Both are missed.**
The nodes now spend about 5% less, and the driver 16% less.

## What memory costs here

A small program measured these on one of the virtual machines. Its processors float among a host's, so they seldom share a cache.

| | ns |
| --- | --- |
| a line that another processor has just written | 220 to 245 |
| a load that depends on the last, within 4 MiB; within 512 MiB, on huge pages | 157; 236 |
| the first line of an object, prefetched with 15 others; each further line | 23; 4 to 8 |
| reading the clock; an empty system call | 35; 214 |

So all that is not in a processor's own 1 MiB is as slow as memory. One lock or counter that every request writes costs nearly 1% of an op, and so does each pointer that is followed unprefetched.
Prefetching for a write (`PREFETCHW`) was no quicker than the usual kind, and was not built.

## Where the time goes

These are from `perf record -e cpu-clock -g` on the quiet machine, with inlined calls resolved, at 550,000 ops/s in 8,000 ranges, with no archival. Each column is one run, on a ledger that had just been reopened.
**They are two machines and two ledgers,** and a flush fell into the second's three seconds. So only the rows in bold, which were worked on, can be compared, and those roughly.

| µs an op, three nodes | before; 10 million accounts, 4 GiB | after; 4 million, 2 GiB |
| --- | --- | --- |
| **decoding requests** | 0.8 | 0.4 |
| **reads, but for their lookups in tables** | 2.4 | 2.1 |
| lookups that miss the cache: for reads, for writes | 1.7, 1.8 | 1.8, 1.8 |
| **taking the answers that confirm reads** | 0.9 | 0.6 |
| **proposing, but for lookups** | 1.2 | 0.8 |
| Raft's messages, timers and calls | 3.0 | 2.8 |
| evaluating and the rest of applying | 3.3 | 3.0 |
| **committing to the engine, and answering writes** | 1.6 | 1.3 |
| writing to sockets | over 1.8 | 2.0 |
| the log's writes and syncs | 1.3 | 1.2 |
| ordering the buffer; Go's scheduler | 0.5; 1.4 | 0.5; 1.5 |
| all that was sampled; by the kernel's count | 28.9; 31.0 | 27.6; 29.4 |

The floor is 15. The kernel has 7 µs of what is spent, and no line of Seam's own has more than 0.6. The nodes sleep and wake 60,000 to 70,000 times a second.

| µs an op, the driver | before | after |
| --- | --- | --- |
| **the client: starting a request** | 2.1 | 1.6 |
| **the client: decoding and ending it** | 1.9 | 0.8 |
| the client: sockets | 1.3 | 1.4 |
| Go's scheduler | 0.9 | 1.1 |
| **checking an answer** | 1.6 | 1.1 |

So the client's part went from about 6.2 µs to 4.9. Half of what is left is sockets and wake-ups, which only later answers would spare.

## What was changed

**None of these was timed by itself in a whole run,** since each is smaller than the difference between two runs. The figures are from the profiles, in µs an op.

| change | gain |
| --- | --- |
| The client decodes a plain answer into a small struct, and ends its call in two cache lines. It counts a frame's calls out together. | 1.0 |
| A batch finds each route once, and reads the clock and counts once for 16 calls. Calls come back in bundles (`base/spare`). | 0.5 |
| The oracle's tables are read without a lock, so the driver fetches a key's cell, stripe and history together. | 0.5 |
| Requests and followers' entries are decoded in one pass (`base/protofield`), into arenas that were fetched 16 at a time. | 0.7 |
| A held read has beside it all that counting needs, and its arena is fetched before it is answered. | 0.3 |
| An entry of one or two writes is not examined before it is proposed. A larger round examines those that are under way. | 0.7, of which some moves to applying |
| A round's writes are answered together, with one turn at the budget, the histogram and each stream. | 0.1 to 0.2 |
| A hot key's history is prefetched for 24 hops, not 6. | 0.25 in lookups, and 0.2 more in prefetching |
| The cache's room is fetched before a commit fills it. | 0.15 |
| Lookups pin buffers, listings and value files by stripes (`base/striped`), and counters no longer share lines with what all requests read. | not seen apart |
| The compiler's profile is new, and has request IDs, transfers and the driver in it. A user's program does not get it. | not measured apart |

Large values are still allowed for. Leaving them out of small entries would have let a few thousand cheap writes each copy a value that was under way.

## The result

"Before" is the same commit without these changes, and with the old profile. They took turns on one ledger of 4 million accounts in 8,000 ranges, at 550,000 ops/s, with no archival and no fault.
Each figure is 3 s of CPU time, from the sixth second of traffic on nodes that had just been started. The driver checked each answer as it came, but was stopped before its final pass.
The processors waited 114 s for the host in 325, so **the latencies judge nothing**.

| µs an op, in the order of the runs | now | before | now | before | now | before |
| --- | --- | --- | --- | --- | --- | --- |
| the nodes | 27.6 | 28.8 | 29.4, under the profiler | 30.2 | 28.5 | 31.2 |
| the driver | 8.1 | 9.9 | 8.8 | 10.0 | 8.4 | 10.2 |

The last run of this build went on for three more such periods, which took 30.3, 30.6 and 30.1. The other build was not watched so long. Sixty million accounts were not run.
Nodes of one core, with 30,000 accounts and four clients, peaked at 282,000 ops/s against 238,000, in one run each.

**With TLS and request IDs,** 440,000 ops/s took 37.2 µs each, in one run. That is 16.4 cores, where 550,000 without them took 15.2 to 16.8. So by CPU the ratio is about 80%. Neither rate was shown to hold the limits.
A write with an ID costs each replica a lookup, two hashes and a second item in the buffer.

**Against PostgreSQL 15,** on three servers of four cores and a million Zipf accounts, in this order:

    SECONDS_EACH=5 bench/transfers.sh seam 0 --ranges 24 --settle 3s --warm-up 1s --concurrency 16384
    SECONDS_EACH=5 bench/transfers.sh postgres-batched 0,0 --concurrency 4096

| | transfers a second | p50, p99 in ms | the servers' µs for each |
| --- | --- | --- | --- |
| Seam | 130,240 | 116, 254 | 72 |
| PostgreSQL | 47,570 | 80, 127 | 31 |
| PostgreSQL | 49,550 | 79, 111 | 30 |
| Seam | 128,203 | 120, 231 | 74 |

That is 2.6 to 2.7 times, and the aim was 2.5. Most of it comes from [add locks](add-locks.md), which are now on by default. PostgreSQL has one connection there, and so uses a small part of its cores.

**Ordering the buffer** was changed after those runs. It finds the leaves of 16 items side by side, and sorts by heads of keys. In `BenchmarkOrder`, on crowded cores, an item took 425, 529 and 486 ns, against 596, 632 and 703.
That should be about 0.1 µs an op, and twice as much with request IDs.

## What lost, and what was not built

- **Streams that step back,** for many clients. [That entry](many-clients.md#stepping-back-lost-too) has it.
- **Huge pages for the program's code.** `MADV_COLLAPSE` gave a running node 46 MiB of them. On crowded cores an op took 51 to 55 µs before and 55 to 63 after. On the quiet machine it had no effect on the pages.
- **Reads confirmed for a whole store.** A follower spends 0.2 µs an op on looking up claims, and that is all that the new protocol would save. The rest was the leader's memory.
- **A steady range's Raft state in one line.** All prefetching of replicas is about 1.5 µs, of which applying needs most. The estimate of 4 µs for these two steps looks too high. Neither was tried.
- **No second read of a socket that is empty.** Go forgets a wake-up that comes between two reads, so a reader would have to stay inside one call for good, and could miss a hang-up. Reading sockets is 0.5 µs in all.

## What stands in the way

The profile is flat, so 24 µs needs a dozen more steps of this size, or fewer and larger rounds, which cost latency. These are the largest that are in sight, as estimates:

| | µs an op |
| --- | --- |
| four workers in place of six, [measured earlier](fewer-writes.md#the-first-trial) | 1 to 2 |
| a gap of 600 µs between a stream's writes, in place of 400, which slows the mean write | 0.5 |
| blocks that do not straddle pages: one of 4 KiB now reads and sums two | 0.3 |
| a blind put that does not read the old value from its file | 0.15 |
