# Stepping aside

**It was removed**, since it [gained nothing in a cluster](#in-a-cluster), twice. The last commit that has it is the one before "mvcc: compactions no longer step aside".

## The problem

Compactions overlapped 81% of the writes near the p99, and 8% of those near the median. A write needs about ten wake-ups, and each can wait out a compaction's slice.
An experiment as root halved the p99 by putting compactions in Linux's idle class.

## The options

| | |
| --- | --- |
| the idle class | Anyone may enter it, but leaving takes privilege, so a compaction that is behind cannot be promoted. Its thread is starved wherever it happens to be: under Pebble's lock, or while Go waits to stop the world. |
| **stepping aside between blocks** | It is `runtime.Gosched` and then `sched_yield`. It needs no privilege and no thread of its own, happens only where no lock is held, and ends by not calling it. |

A task waits at most three times as long as it works, so it keeps a quarter of a core however crowded that is. It does not step aside at all once level 0 is 16 deep,
the buffers are nearly full, or somebody waits for it. Outside Linux it yields only to goroutines.

The commit "mvcc: try three ways for compactions to give up their core" has the idle class in a node, and the next takes it out.

## By itself

`BenchmarkRequests` in `base/yield` ran as an ordinary user, on four cores of a shared machine. Requests take half of them, and two goroutines do background work.
A node has two spare processors, except under a container's quota. These are the p99s of the requests' lateness in ms, three runs each.

| | no spare processors | two |
| --- | --- | --- |
| equal priority | 28, 34, 28 | 27, 27, 12 |
| the idle class | 19, 17, 14 | 4.1, 3.3, 2.8 |
| `sched_yield` alone, every 60 µs | 23, 19, 12 | 14, 27, 37 |
| both, every 60 µs | 1.5, 1.4, 1.7 | 12, 4.8, 3.8 |
| **both, every 250 µs** | 1.6, 3.3, 2.8 | 18, 13, 9.6 |

With a busy loop on each core as well, the idle class held up a stop of the world for **1.2 s**, and did almost no work. The others held it up for 7 and 8 ms.
An ordinary user's attempt to leave the idle class was refused.

## In a cluster

Three nodes of 8 cores and 1 GiB served 450,000 ops/s for 12 s, on a quiet 32-core machine, with 2 million accounts in 8,000 ranges. So little memory makes them compact all the time.

| | write p99 (ms) | that of the median second | µs an op | seconds waited for the host |
| --- | --- | --- | --- | --- |
| never stepping aside | 62, 35 | 32, 18 | 39.1, 37.6 | 13, 0.8 |
| after each block | 43, 43, 40, 27 | 30, 25, 28, 19 | 40.3, 40.5, 40.3, 39.9 | 9, 9, 0.8, 1.0 |

**That shows no gain in the p99, and a cost of about 2 µs an op.** Hence the 250 µs, which is about a sixth as often.
That form was then run on three nodes of one core and 192 MiB, on a shared machine, with 2.5 million accounts at 34,000 ops/s for 21 s, in turns.

| | write p99 (ms) | that of the median second | µs an op |
| --- | --- | --- | --- |
| never stepping aside | 22.5, 17.7, 23.4 | 20.4, 15.4, 14.0 | 71.7, 64.3, 62.1 |
| every 250 µs | 17.9, 18.5, 22.3 | 15.7, 16.6, 19.3 | 69.4, 70.4, 69.3 |

Those nodes had spare processors too. A node under a container's quota has none, and by the benchmark it may lose by the removal. That was not measured in a cluster.

## Wrong turns

- I expected `sched_yield` alone to do, and landed that first. Requests also wait in Go's own queues.
- One node on two cores, under the ledger, could not tell the four ways apart: the same way gave p99s of 30 and 9 ms.
- Two busy loops from an earlier run lay on half of the cores for a while. No figure here is from that time.
