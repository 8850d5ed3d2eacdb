# Waiting for the disk

Whatever serves many requests reads without waiting, and leaves a block that is not in memory to a fetch in the background.
A fetch only fills the caches, and its request then starts again from routing. A leader fetches for a write before it proposes it, and a
follower before it applies it.

## The problem

Every earlier result had all its files in the page cache. With that taken away, a trace showed a connection's reader and a worker each reading one block at a time, with
everything else queued behind them. At 40,000 ops/s the write p99 went from about 10 ms to 300 or 400, on a disk that answers in 0.1 ms. With 1 ms added, half of all requests or more timed out.

## What waits, and where

| Option | Why not |
| --- | --- |
| A goroutine for every read | The warm path would pay for it, and the simulator could not replay it. |
| Pin the data at the gate, and read it in the background, as a scan does | Pinning opens one of Pebble's iterators, which costs more than the read. Waiting inside the gate instead would hold up a split, and with it every worker. |
| Evaluate a write, and undo it if it meets the disk | It needs no list of what a write reads, but everything that evaluation touches would have to be undone exactly, on every replica. |
| Fetch for a write while it is replicated | Built, and measured below. A committed write that is not applied holds up its range's later writes, and also its current reads (R2). |
| **Fetch, throw the answer away, and start again** | Chosen. Nothing is held during the wait, so R4 and R5 need no new case. |

The price is that a cold write takes the disk's time *plus* a commit's, and that [one function](../../internal/kv/eval/preread.go) lists what a write reads. That list is only a hint.
A request is fetched for once at most, so it cannot go round for ever. If its data is evicted before the second try, that try waits in place.

With the slow disk, in turns, these were the p99s of the thousand busiest accounts, warm and then cold, in ms:

| | writes | current reads |
| --- | --- | --- |
| fetching while the write is replicated (`9feeb07`) | 11.9 to 10.4; 8.5 to 18.5 | 8.1 to 5.6; 5.4 to 12.2 |
| fetching before it is proposed | 7.0 to 11.4; 7.6 to 10.2 | 4.0 to 5.8; 4.4 to 5.4 |

Two runs each do not tell them apart; a third of each was lost to a poor driver and to a mistake in the schedule. The choice rests on what happens when one read takes 100 ms.

## Knowing that a read would wait

`preadv2` with `RWF_NOWAIT` fails if a page is not cached, and costs nothing extra if it is. So the direct table reader always reads so, and its first miss makes the engine *cold* for 30 s.
Only then is anything probed beforehand. Pebble's iterator cannot be asked, so on a cold engine whatever needs it is always fetched.

I took a read that may not wait to be free. It is not: on a miss the kernel still submits the I/O, which on a virtual disk took 43 µs, and 18% of the time of a connection's reader.
`cachestat` tells without starting anything, and brought that to 3%. On a kernel before 6.5 the first way is still used.

After that, a trace of 12 s on the slow disk found the workers waiting for it for 17 ms in all, and the reader not at all. What remains is contention for the CPU: a cold node uses a third more of it, and the p99 of a
worker's wait for a processor rose from 0.15 to 0.74 ms. Eight more of Go's processors, for the threads that sit in reads, made no difference in one run (8.3 to 14.1 ms).

## The runs

[performance.md](../runs/earlier-figures.md#data-far-larger-than-memory) has the method. *Before* is `4c569aa`, driven by `05d7cce`. No build was profile-guided. The later versions also have
[new filters](table-summaries.md) and other changes, which share the credit. Each cell is warm and then cold, in the order in which they ran.

| 40,000 ops/s, p99 in ms | version | writes | current reads | failed |
| --- | --- | --- | --- | --- |
| the machines' own disk | before | 8.1, 395 | 6.8, 819 | 0 |
| | `3548d4f` | 12.2, 11.2 | 6.9, 7.4 | 0 |
| | before | 9.7, 329 | 7.6, 1,327 | 0 |
| | `3548d4f` | 6.9, 10.9 | 4.8, 7.9 | 0 |
| | before | 11.4, 286 | 7.8, 613 | 0 |
| | `3548d4f` | 8.3, 8.4 | 5.6, 6.0 | 0 |
| | `cd61fa0` | 7.5, 9.8 | 5.1, 6.9 | 0 |
| | `a167453` | 8.2, 11.2 | 5.3, 7.1 | 0 |
| the same, at 24,000 ops/s | `a167453` | 7.6, 9.3 | 5.1, 6.5 | 0 |
| the slow disk, with a driver of 2 cores | before | 15.9, over 10,000 | 14.5, over 10,000 | 861,286 |
| | `3548d4f` | 14.5, 21.4 | 12.1, 17.8 | 0 |
| the slow disk | `3548d4f` with `cachestat` | 7.1, 11.8 | 4.0, 6.7 | 0 |
| | the same | 7.6, 11.1 | 4.4, 6.4 | 0 |
| | before | 8.5, over 10,000 | 6.4, over 10,000 | 2,035,696 |
| | before | 9.7, over 10,000 | 7.2, over 10,000 | 2,086,942 |
| | `a167453` | 8.9, 12.3 | 5.9, 6.5 | 0 |

| a closed loop of 512 requests, in thousands of ops/s | warm | cold |
| --- | --- | --- |
| `3548d4f` | 151 | 96 |
| before | 79 | 33 |
| `a167453`, just after a refill | 98 | 72 |
| `a167453`, on the slow disk | 147 | 72 |

| refilling a wiped node, cold | GB | seconds | write p99 before it, and during it |
| --- | --- | --- | --- |
| `cd61fa0` | 4.8 | 48 | 8.0, 17.2 |
| before | 5.8 | 97 | 2,259, 3,064 |
| `cd61fa0` | 5.2 | 46 | 9.6, 18.9 |
| `a167453` | 5.0 | 46 | 10.9, 21.4 |

Two more runs of `cd61fa0` are void, since a node crashed on a table with no keys, which `48d53e4` mends. So are those that followed on the same folders. No request failed in either.

**Refilling is fast, but not gentle.** A trace during one showed no wait for the disk, only for the CPU, and most of all on the new node, which already led 81 ranges while it was filled.
Keeping leaders off it until it is full is the next thing to try.

The warm periods were not perfectly so: a node still read up to 60 blocks a second from its disk, which is enough to keep the engine cold. That may flatter the ratios a little.

The run of an hour was of `3548d4f`, with 6 million accounts and a backlog of 15.7 million entries. Over its last half the ranges stored 6.6 to 6.8 GB for 4.55 GB of live data. Request IDs account for about
0.75 GB of the difference, and garbage that waits for its range's turn presumably for most of the rest. The engine's files crept up while that stayed level; why was not examined.

## With everything cached

A closed loop on three nodes of 3 cores, on a machine that others were using, gave these µs of CPU for an op, in pairs.

| | without | with |
| --- | --- | --- |
| `c70e7d0` against its parent | 29.0, 29.8, 30.8, 30.1 | 31.3, 31.3, 31.5, 31.4 |
| later, against the same code with the checks and `preadv2` taken out | 30.2, 23.2, 26.7, 25.9, 27.3, 26.0, 25.0, 25.7 | 27.0, 23.7, 27.0, 25.6, 28.6, 28.5, 25.7, 27.2 |

The first form cost 5%. Its flag shared a cache line with two busy counters, and was moved. The cost is now 2.5% at the median, but the noise is larger than that.
Some of those runs made a few fetches, so one stray miss had made an engine cold for 30 s. Waiting for several misses might save that, and was not tried.

## Request IDs

Three pairs of runs on one machine, of 954,000 writes at 100,000 ops/s, cost 4.0, 6.0 and 4.5 µs more for an op with IDs than without. A node's tables grew by 107 bytes for an ID in two of them. In the third they grew
by over 300, probably in mid-compaction, and the write p99 was 99 ms against 10. A million IDs on the engine alone took 53 bytes each once compacted, and 90 in a snapshot.

## Testing

Besides [the scripts](../../internal/testing/sim/scenario/testdata/waiting_for_the_disk) and seven mutants, 5,000 seeds from 7,000,001,000 passed, with 2.8 million fetches, 168,000 merges and 35,000 replicas subsumed.
The simulator runs a fetch as one step. One that is overtaken half way through a lookup is tested in `mvcc`, and by the scenario `threads-fetch`.
The mutant in which a follower does not wait survived at first, because the script's read was waiting for a fetch of its own.

## What still waits in place

- A range's tombstone is read on the worker, at a split and when a message comes for a range that the store lacks.
- A replica that a later one displaces is cleared without a fetch, and so is the right half of a split that has already been removed.
- Entries that were not yet applied at a restart are read from the log on the worker.
- A transaction's check of a span is fetched only for its first megabyte.
- The program's own pages can be evicted. A cold node took about one major fault a second.

## Wrong guesses in measuring

- The first script grew its ballast by allocating the whole file again, twice a second, which probably caused most of a p99 of 100 ms. So did a slow disk whose server shared the node's four cores.
- A driver with 2 cores added 5 to 10 ms to every p99, warm or cold. The run of an hour had such a driver.
