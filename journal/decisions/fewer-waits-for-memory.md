# What was left to save in a request

## The problem

Three figures missed their targets: the main job's 29 to 34 µs an op (24), the peak of 987,000 ops/s (1,220,000), and the peak of 64 clients at 51% of that of 4 (75%).
**Of some twenty trials, most gained nothing.** What stayed raises the peak by 8% and saves a tenth of the garbage. It should save 1 to 3% of the main job's CPU, but was not run at that size. Nothing helped many clients.

## Where the time goes

This is the profile of two nodes in one run of 240 s, with 60 million accounts at 550,000 ops/s on a quiet machine. An op cost 25.4 µs there, with sweeps that were resting. A profile lacks Go's monitor thread, which `perf` puts at 2.4% of a node of four cores.

| | share | of which |
| --- | --- | --- |
| lookups in tables | 16% | the system call 5.6, filters 3.1, pointers on the way to a block 2.4, finding the tables 1.6, the index 1.5 |
| the rest of applying and answering writes | 13% | |
| Raft's messages and proposals | 16% | |
| the rest of reads, and decoding requests | 14% | |
| confirming reads | 4% | |
| sockets | 7% | |
| Go's scheduler | 6% | |
| the log's writes and syncs | 4% | |
| flushes, compactions, sweeps, checks and ordering the buffer | 11% | |

A load that misses the cache took 350 ns on small pages and 200 on huge ones. Sixteen side by side took 450 and 360. Reading 8 KiB from the kernel's cache took 2.0 µs, and 4 KiB 1.2 to 1.6.

## Switches

Each was drawn at random for each 100 to 200 ms, alike in all processes, and fitted to the ratios of neighbors. So a figure is what it changes **by itself**, in per cent.
The build is "trial: turn savings of the request path on and off at random", with `scripts/trial`, which the next commit takes out. No answer was wrong in any run.

- **A**: nodes of 8 cores and 1.5 GiB, 10 million accounts, 550,000 ops/s. The processors waited 123 s for their host.
- **B** and **C**: nodes of 4 cores and 768 MiB, 4 million accounts, 250,000 ops/s, while the machine's other cores were overloaded.
- **The peak**: its usual command, for 24 s. That set waited 81 s.

| CPU for an op | A | B | C | the peak | |
| --- | --- | --- | --- | --- | --- |
| *a rough standard error* | 0.4 | 0.5 | 0.8 | 0.9 | |
| the way to a block is prefetched, and a file keeps its descriptor at hand | -0.5 | -0.5 | -1.5 | 0.9 | kept: 60 million accounts have more tables, and the profile has 2.4% there |
| a round adds to the log's counts once | -0.4 | 0.1 | -0.7 | -1.6 | kept |
| a block that its pages have vouched for is later read and summed alone | 0.3 | -0.5 | | 2.4 | |
| the filters of a group's missing keys are prefetched together | 1.0 | -0.9 | -0.1 | 0.7 | lost [a second time](small-savings-in-storage.md#lookups) |
| reads that waited are routed by a goroutine whose stack has grown | 0.2 | -0.2 | | -0.7 | |
| a worker keeps its thread | -0.5 | | | -0.9 | writes took 10% longer in A |
| it sleeps in a system call of its own | -0.1 | 1.6 | | -0.1 | 8% longer |
| groups are prefetched when durable, and replicas when a write is routed | 0.1 | -0.8 | 0.6 | 0.4 | |
| all the keys of long entries are prefetched | 0.3 | -0.5 | | -0.2 | |
| a round first prefetches all its inputs | 0.3 | | | 0.3 | |
| Go's scheduler is not told of a read from the kernel's cache | -0.4 | -0.8 | | 0.9 | a read that hung would stop the process |
| a sync gives up its processor at once, so that the monitor can sleep | -1.2 | | -0.9 | -0.2 | writes took 3 and 6% longer, and it needs a private call of the runtime |

**The wrong guess** was that each wait for memory in a profile can be had back by prefetching. I expected 8% from these. The waits mostly moved into the prefetches, which are 11% of a node already.

## What else was changed

| change | gain |
| --- | --- |
| **Four cores get three workers**, not two, and three cores get two. Two were the limit of the peak, with a fifth to a third of the cores idle. | In turns, with a driver of four cores: 886, 830 and 903 thousand ops/s, against 744, 833 and 798. In one run each on a crowded host, two, three and four workers had 798, 854 and 698. |
| **The cache is faulted in three seconds ahead**, where it took eight times its use. | New huge pages were 15% of a node in one second of the peak, and the cache's were half of that. It was not timed alone. |
| Tables are opened with `O_NOATIME`. | The access time was an eighth of a block's read, by `perf`. It was not timed alone. |
| A settled read's memory and a round's list are used again, and a write's previous value lies in its proposal. | They were 8.7 and 2.8% of the garbage, by its profile. |

Transfers peaked at 82,000 and 119,000 a second with three, and at 72,000 in one run with two. Nodes of three cores were not timed.

## The result

40bce7bc and c4a66ebd took turns on a quiet machine, with nodes of four cores. No run waited over 2.4 s for its host, no request failed, and no answer was wrong.

    bench/job.sh peak --duration 6s -- --settle 2s --concurrency 6000
    bench/job.sh peak --accounts 500000 --ranges 2000 --rates 300000 --duration 8s -- --settle 2s

| | before | now |
| --- | --- | --- |
| the peak, thousands of ops/s | 905, 875, 961 | 957, 975, 1,023 |
| µs an op | 11.1, 11.3, 10.3 | 10.5, 10.3, 9.8 |
| bytes allocated for each | 213, 217, 205 | 147, 155, 128 |
| write p99; p99.9 | 28, 31, 27; 44, 58, 47 | 26, 26, 23; **75, 51, 61** |
| at 300,000 ops/s: µs an op | 25.7, 24.8, 24.4 | 25.0, 25.0, 25.2 |
| bytes allocated for each | 252, 250, 262 | 226, 207, 224 |
| write p99 | 15.0, 8.0, 7.2 | 8.5, 7.4, 7.6 |
| that of the median second | 8.5, 7.3, 6.8 | 6.9, 6.7, 6.2 |
| a node's memory, MiB | 3,089, 3,030, 2,781 | 2,329, 2,489, 2,565 |

So below the peak the CPU is as it was. The third worker's rounds probably take up the savings. Why the p99.9 at the peak is higher was not traced.

## Many clients

These had nodes of one core, 64 clients and 1,536 requests in flight. The error is about 2.

| | ops/s | |
| --- | --- | --- |
| no spare processors, while syncs give theirs up | +11 | Four clients gain 10, so the ratio stays. A compaction would hold up all requests for 10 ms. |
| syncs give up their processors | +4 | |
| no witnesses | -8 | |
| no rests | -9 | |
| a rest of 4 ms, whatever the pressure | +1 | |
| no lingering | 0 | |
| answers wait 3 ms for the reader's next turn | 0 | |
| readers stand in line in place of resting, and read only when their turn has come | -5 to -10, by medians | Writes got no quicker. |
| a worker gathers for up to 3 ms | +1 to +7, by medians | It costs every write time. |

By `perf`, an op took 16.0 µs with 64 clients and 9.4 with 4. Writing to the clients took 2.0 µs more, reading from them 1.0, the scheduler 0.6, and smaller groups and rounds 1.3. The rest is work that goes by the second.
A third of each read is an acknowledgement, which TCP sends at once after two small segments.

## What stands in the way

- **24 µs.** No piece of 2% is left that can go without larger rounds, and those cost latency. The largest in sight is that followers look up what their leader already has, for 5%. Trusting its results would end their independence.
- **1,220,000 ops/s** needs 9 µs an op on nodes that are 92% busy. They take about 10, and are 84% busy.
- **75%.** A connection has 8 requests in flight, and a turn at its socket costs about 18 µs, nearly all in TCP. With writes that need four rounds of 200 µs a node, the best division of 1,536 requests between sockets and rounds gives about 66%, by calculation. Only fewer connections would do better.
