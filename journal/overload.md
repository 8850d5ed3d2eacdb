# Overload: the queue that the node cannot see

## The problem
A node bounded the requests that it held, and refused the rest, so overload looked
solved. The `overload` drill said otherwise. Three nodes share one core, a closed loop
finds their peak, and three times that is offered for 20 s with a timeout of 1 s.
The first run served 21% of the peak, and followers gave up on 82 leaders.

A node reads a stream only as fast as it works, so the excess waited where no budget
counted it: 8 MiB of gRPC window and 32 MiB in the client, first in and first out. Most
of what the node then did was for callers that had given up.

## What was tried
1. **Bound what the node has not yet read**, judged by the highest tag answered. 47% and
   61% of the peak, and still 80 failovers. Reads are answered at once and so kept the
   window open, while writes piled up inside the store, for half a second on average.
   This version was not committed.
2. **Bound the answers that the node owes**, for writes, current reads and the rest apart,
   at what it has lately given in 150 ms. The client holds the excess, and sends the
   newest first. This is `client/window.go`.

Alternately, with the same server, on a machine with a load average of 35 to 60:

| client | peak, ops/s | served at three times that | its writes, against the peak's | failovers |
| --- | --- | --- | --- | --- |
| with windows | 32,722 | 64,057 | 110% | 0 |
| without | 36,243 | 34,119 | 40% | 46 |
| with | 30,681 | 56,522 | 91% | 0 |
| without | 20,659 | 1,795 | (the ledger ended in an error) | |
| with | 25,205 | 48,164 | 114% | 0 |
| without | 20,076 | 4,372 | (the same) | |

More is served than the "peak" because a closed loop keeps the ledger's mix, while under
overload the cheap reads nearly all get through. The writes are the fair measure.

They cost nothing that showed without overload. A closed loop of 8,192 on three nodes of
three cores, four runs each, made 195,000-284,000 ops/s with windows and 199,000-233,000 without.

**A wrong guess about the drill.** It first took its peak from 1,024 requests in flight and
gave each node a core. That "passed" at 224%, because the closed loop was bound by latency
and the driver could not offer what it claimed. The drill now checks the driver's lag.
Next it took the peak from 8,192 in flight under the 1 s timeout, which was itself an overload.

## The etcd API: heartbeats in the run queue
The etcd API has a goroutine for each call. In `overload-etcd`, with 8,192 callers and a third of a busy
core for each node, followers gave up on 3 live leaders, and in another run on 34.

**The cause.** A temporary build logged `/sched/goroutines/runnable`, `/sched/latencies`, the age of each
peer's echo, and the reason for each failover. The queue held hundreds of goroutines, not the thousands that were
guessed, but one wait in it took up to 470 ms. An echo needs several such waits, and is given up on at 800 ms.
Five runs of the unchanged server had no failover, though one echo reached 884 ms. So two drills were put on one core,
one with a fix and one without, and that brought on failovers both times.

**What was tried.** Both make a connection's reader yield, so that the excess stays in the socket.
1. **Yield at every 32nd call.** It shortened the queue, but cost ordinary throughput. It was not committed.
2. **Yield at every 512th, and time it.** If that took 25 ms, yield at every 32nd for 2 s. This is `server/intake.go`.

Not tried: making the reader wait for handlers, since gRPC holds the connection's lock there; and fewer streams for a
connection, since writes stalled by a failover would then block every other call.

Two drills on one core, in pairs. All four failed. The load average was 50 to 120 for everything below.

| reader | longest queue in a median second | longest wait in it | oldest echo | failovers in the flood | in the whole run |
| --- | --- | --- | --- | --- | --- |
| never yields | 392 | 671 ms | 1,038 ms | 161 | 205 |
| always (1) | 112 | 268 ms | 734 ms | 4 | 4 |
| never yields | 399 | 939 ms | 1,618 ms | 259 | 283 |
| when crowded (2) | 115 | 335 ms | 1,084 ms | 1 | 28 |

Every other run of the drill, some of them at once on different cores. None had a failover in the flood. Those under 70% failed.

| reader | share of the peak that was served |
| --- | --- |
| never yields | 117%, 98%, **67%**, 115%, 97% |
| always (1) | 113%, 98%, 92%, 130%, **53%**, 77%, **59%** |
| when crowded (2) | 91%, 71%, 107%, 76% |

Ordinary load: the ledger through the etcd API, in a closed loop for 6 s, with three nodes on three cores, alternately.
The figures are thousands of ops/s, and the nodes' median CPU time for each op.

| reader | 64 callers | 1,024 callers |
| --- | --- | --- |
| never yields | 8.3, 10.2, 11.9, 10.2, 12.3; 238 µs | 23.9, 18.0, 24.1, 21.2, 22.4; 101 µs |
| always (1) | 8.8, 6.0, 9.0, 9.7, 7.4; 283 µs | 17.1, 18.7, 20.0, 22.7, 21.5; 121 µs |
| never yields, later | 10.9, 10.1, 7.6, 10.8; 250 µs | 11.9, 14.2, 18.1, 11.5; 129 µs |
| when crowded (2) | 10.4, 9.1, 9.7, 11.5; 220 µs | 15.9, 20.8, 17.9, 13.5; 104 µs |

No cost of (2) shows, though this much noise would hide one of several percent.

## What falls short
- The windows are in the Go client. Each has a floor of 512, so very many clients are
  held back only by the node's own budget, as before.
- Pacing the etcd API's intake makes false failovers rarer, and does not end them: on a core shared
  by six nodes there were still 1 in the flood and 27 outside it. Of those 28, 18 were of a leader whose
  store was healthy, but which left a probe unanswered for 1 s. Why was not traced.
- The pacing is for each connection's reader, and was measured only with the ledger's few connections.
  Thousands of connections with one call each would still fill the run queue.
- `overload-etcd` served 53-130% of its peak from run to run, and so can miss its 70% with no failover.
  The peak and the flood are measured at different times on a core that others use, which may be all
  there is to it. It has not been run on a quiet machine.
