# The tail, event by event

## The problem

At 550,000 ops/s the write p99 was 11 to 13 ms with no fault, and 25 to 67 through a restart. An op cost 27 to 29 µs, and a later freeze up to 2.4 s.
The guess was that two nodes lack the CPU, so that every microsecond saved would shorten the tail. **With 6 million accounts that is wrong:** the two used 5.3 of their 8 cores, and had the p99 of three.

A p99 of 10 ms allows 1,500 slow writes a second. So this entry counts the writes over 10 ms that each event costs.

## The method

Three nodes of 8 cores and 7 GiB shared one disk on a quiet machine of 32 cores, with 6 million accounts in 8,000 ranges, and archival. Every answer was checked as it came, and none was wrong. The keys were not read back.
A trial build took its switches from shared memory, and its driver reported each quarter of a second. It is the commit "trial: turn switches of the request path while nodes run, and count slow writes", which the next one takes out.
There were two runs, of about five minutes each. Their processors waited 86 and 13 s for the host.

## What each event costs

These are from the second run.

| | writes over 10 ms | of those in six minutes |
| --- | --- | --- |
| no fault, with the usual collections | 0.85% | 0.85% |
| of those, a node's collection, each 45 to 50 s | 2,000 to 6,800 | 0.2% |
| a drain and a stop | 18,000, and 30,000 to 115,000 if another node had only just caught up | 0.03% |
| the 4 s away | 300 to 7,300 | |
| the return, at full speed | 91,000 and 130,000 | 0.2% |

## Catching up

For two seconds after a return the *median* write took 9 or 10 ms. The leaders' old entries were only 3% of their CPU, and their workers' waits stayed short, so the pace that goes by those waits let them send over 500,000 entries a second.
Whether the writes then waited for the shared disk or for the links was not found out.

| the leaders rest as if their waits were | ready after, s | the write p50 of the worst second | slow writes from the start on |
| --- | --- | --- | --- |
| as they are | 4.0, 6.8 | 10, 10 | 130,000; 91,000 |
| 4 times as long | 7.3 | 6 | 54,000 |
| 10 times | 11.8 | 5 | 22,000 |

A busy worker now rests as if they were 8 times as long, up to 15 parts in 16. An idle one goes at full speed, and an overloaded one no slower than it did.
Entries cost what they did, so reading them through a mapping was not built.

## Switches

Each was drawn at random for each quarter of a second, and fitted to the ratios of neighbors. So a figure is what it changes **by itself**, in per cent. The error is about 0.7 for CPU, 2 for the p50 and 5 for a p99.
A cell with two figures has three nodes, and then two.

| | CPU | write p50 | write p99 | read p99 | |
| --- | --- | --- | --- | --- | --- |
| a link writes each 500 µs, not 250 | **-3.6, -1.9** | 4.6, 6.3 | -6.9, -1.6 | 2.0, 0.5 | |
| the same, in the second run | **-4.3** | 5.3 | 0.3 | 5.2 | kept, from 9 MB/s on |
| acknowledgements are not held | -0.5 | -3.0 | -3.7 | -11 | kept |
| a round takes 8 timers, not 48 | 0.1 | -1.6 | -6.9 | -6.2 | kept, unless they are 10 ms late |
| a stream writes each 650 µs, not 400 | -1.6, -1.6 | 2.1, -0.5 | -1.3, -5.6 | -2.9, -6.3 | |
| the same, in the second run | -1.3 | 3.6 | **16** | **21** | left out |
| a worker gathers for 0.2 ms, not 0.6 | 4.5 | **-11** | 4.6 | 4.2 | left out |
| an acknowledgement ends the gathering | 1.8 | **-6.9** | 2.7 | 4.9 | left out |
| four spare processors | -1.0, -0.1 | 2.1, 0.3 | 4.4, 3.2 | -3.1, 2.9 | left out |
| the cache's locks spin | 0.8, -0.1 | 0.9, -1.2 | 4.5, -0.2 | 3.4, 8.6 | left out |
| whoever has an answer writes it, and wakes no sender | -0.8, 0.5 | 0.6, -0.6 | 1.1, 2.2 | -4.4, 3.0 | left out |
| readers lend no reads | 0.3, 0.4 | 0.3, -2.0 | 5.3, -1.3 | 2.5, 2.1 | left out |
| a worker yields between two rounds | 0.2, -0.7 | -0.5, -1.6 | -2.6, -0.4 | -4.1, 3.0 | left out |
| groups are prefetched when their entries are durable | -0.3, -0.1 | -0.7, -1.6 | -2.5, -0.2 | -1.1, 4.0 | left out |

**A shorter p50 did not shorten the p99**, so the tail is stalls, and not the sum of the usual waits. The timers were one: distant ones fall on a grid of 100 ms, so every worker of every node looked at some 45 placements at once.
The cache's locks are none: a second's trace of one of two nodes had 3 ms of waiting for them in all.

Followers that apply 400 ms late cost 29.8, 32.6 and 32.1 µs an op, against 29.3, 28.3 and 29.7, in turns of 4 s. Four workers in place of six, with 3 million accounts, saved about 0.6 of a node's 5 cores, and took the p50 from 4 to 5 ms. Both are left out.

Two more changes were not timed. The replicas are no longer sorted again after each split or merge, for which the workers had waited about 5 ms a second. And a round's claims are really reused, which with more spare lists of appends is 9% of a node's garbage by its profile.

## Collections

A marking takes 135 to 160 ms of CPU, on two processors, for 220 to 300 MB. In two traces the workers and readers assisted for 5 ms at most, and the world stood still for 1.4. A worker was ready and had no processor for a quarter to a third of the marking,
since the node needs five cores, the marker two, and the write barrier the rest. With four spare processors a collection cost 2,500 to 3,900 slow writes, against 2,000 to 6,800, in four tries each. That is too few to tell.

- **No idle markers.** The runtime's own periodic collections use none, but a program cannot begin one: the linker refuses a reference to that period. It was not measured.
- **A state's keys apart from the state**, so that whoever keeps them does not keep an old state. The live heap fell by 6%, and its objects rose by as much. It was dropped.
- The garbage that is left is scans' items (21%), the lists that confirm reads (13%), Pebble's block iterator (9%) and the logs' indexes (7%). No one change would make collections much rarer.

A profile of allocations over some seconds shows those of the collection before. The first here was mostly the load's. Take two after forced collections, and subtract.

## A later freeze

Each node was frozen in turn for 3 s, 8 s apart, at 330,000 ops/s. The longest writes were 1,643, 1,144, 1,263, 1,658, 2,024 and 2,619 ms. So this was not the crowded cores' doing.

A store's timeouts [stretch](overload.md) by eight times its recent delays, and half of that wears off in 3 s. A failover has thousands of elections and a second's retries at once, and a return has as much.
So each freeze bought the next one slack, which made its rush larger. That is by reading, as the delays were not recorded in that run.

| option | verdict |
| --- | --- |
| Let all delays fade sooner. | A starved machine that is late every few seconds would lose its leaders each time. |
| Do not count a rush's delays. | The survivors might then give up on each other in the midst of it. |
| **Count them, but let them fade in a second, if all was calm when the peer was lost or came back.** | A cluster that was short of CPU is treated as before. |

## The result

These are single runs of a92a32ae, which has all the changes and a new profile for the compiler, by the commands in [the guide](../../docs/performance.md). Each read every key back. None failed a request or gave a wrong answer.
**They did not take turns with the build before**, the profile was not timed by itself, and the day's other changes are in them.

| | waited for the host, s | write p50, p99, p99.9 | current read p99 | µs an op | before, on other days or runs |
| --- | --- | --- | --- | --- | --- |
| 6 million accounts, 550,000 ops/s, a restart, 45 s | 6.6 | 3.9, 14.1, 55 | 6.5 | 27.4 | p99 25 to 67 in 32 s, and 11 to 13 in 72 s; 27 to 29 µs |
| 1 million, 700,000, no fault | 2.3 | 4.0, 16.5, 60 | 10.5 | 22.6 | with 3 million: 3.9, 18.9, 33; 11.6; 23.3 µs |
| 1 million, 440,000, TLS and request IDs, no fault | 1.3 | 3.6, 10.4, 24 | 5.9 | 32.2 | |
| large values, at 70,000 of a peak of 210,000 | 0.3 | 4.0, 11.4, 16 | 5.2 | 98 | |
| splits and merges, at 203,000 of 610,000 | 0.5 | 3.0, 7.7, 15 | 6.1 | 39 | |
| bursts of 200,000 | the same | 2.5, 5.6, 7.7 | 3.6 | 114 | |

So **the whole run shows no clear gain**, in the p99 or in CPU. In the first row the worst seconds were the first (103 ms), the drain (40, 25), and three when the node was ready (19, 24, 29). The seconds of the catch-up itself had 7 to 15, where they had had 25 to 45.

With a million accounts, where the earlier run had six million and had followed four restarts, six freezes 8 s apart cost 134, 1,032, 970, 1,021, 1,099 and 1,356 ms (waited 1.1 s). The first node probably led nothing yet; that was not checked. **The limit of a second is still missed.**
The timeout and an election take about 0.85 s, which leaves little. Nothing was recorded of why the sixth took longer.

On nodes of four cores Seam peaked at 987,000 ops/s, and PostgreSQL at 609,000: 1.6 times, where 2.5 would take 6.5 µs an op in place of 10. PostgreSQL's lanes and batches were not tuned.
The CPU that the script prints for it, 3.3 µs, is too low: its backends were exiting as they were counted. Transfers peaked at 120,400 a second, within their earlier 114,000 to 130,000.

## What stands in the way

| target | best | the floor | what is in the way | what to try next |
| --- | --- | --- | --- | --- |
| write p99 of 10 ms | 14, and 9.3 in the median second | 1.2 at the median | With no fault, 0.85% of writes are slow already. A quarter of those are collections, and the rest is not traced. | Trace a drain and the leaders' return. Keep a range's state in memory without pointers, so that a marking is short. |
| 24 µs an op | 27.4 | 15 | The kernel has 27% of it, and prefetching 10%. No other function has 2.5%. Much is for each round, so 700,000 ops/s cost 23. | Five workers; a placement look that is not repeated while nothing has changed (2%). |
| 700,000 ops/s within the limits | p99 16.5 | | The first second, and collections. The nodes use 16 of 24 cores. | Longer runs, in which the first second does not decide. |
| a freeze costs a second | 0.97 to 1.36 s | 0.6, the timeout of a busy link | Thousands of elections, and the retries. | Record each store's slack through the freezes. Let ranges whose callers wait campaign first. |
