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

## What falls short
- The windows are in the Go client. Each has a floor of 512, so very many clients are
  held back only by the node's own budget, as before.
- The etcd API has a goroutine for each call. With 8,192 callers and a third of a busy core
  for each node, throughput and memory held, but followers gave up on 3 leaders. Probably
  heartbeats wait in Go's run queue like everything else; that was not confirmed. Fewer streams
  for a connection would bound it, but writes stalled by a failover would then block every other call.
