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
The etcd API had a goroutine for each call, until it got [a server of its own](etcd-api.md). In `overload-etcd`, with 8,192 callers and a third of a busy
core for each node, followers gave up on 3 live leaders, and in another run on 34.

**The cause.** A temporary build logged `/sched/goroutines/runnable`, `/sched/latencies`, the age of each
peer's echo, and the reason for each failover. The queue held hundreds of goroutines, not the thousands that were
guessed, but one wait in it took up to 470 ms. An echo needs several such waits, and is given up on at 800 ms.
Five runs of the unchanged server had no failover, though one echo reached 884 ms. So two drills were put on one core,
one with a fix and one without, and that brought on failovers both times.

**What was tried.** Both make a connection's reader yield, so that the excess stays in the socket.
1. **Yield at every 32nd call.** It shortened the queue, but cost ordinary throughput. It was not committed.
2. **Yield at every 512th, and time it.** If that took 25 ms, yield at every 32nd for 2 s. This was `server/intake.go`, which went with the goroutines.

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

## What fell short then
- The windows are in the Go client. Each has a floor of 512, so very many clients are
  held back only by the node's own budget, as before.
- Pacing the etcd API's intake makes false failovers rarer, and does not end them: on a core shared
  by six nodes there were still 1 in the flood and 27 outside it. Of those 28, 18 were of a leader whose
  store was healthy, but which left a probe unanswered for 1 s. The next part takes that up.
- The pacing is for each connection's reader, and was measured only with the ledger's few connections.
  Thousands of connections with one call each would still fill the run queue.
- `overload-etcd` served 53-130% of its peak from run to run, and so can miss its 70% with no failover.
  The peak and the flood are measured at different times on a core that others use, which may be all
  there is to it. It has not been run on a quiet machine.

## A starved core: the failure, reproduced
`overload` had failed once, on a machine with a load average of 88: 48% of the peak's writes, and 8 failovers. With 12 busy loops
on the nodes' core (now the drill `overload-starved`) the first run gave 24% and 8 failovers. A temporary build logged each
failover's reason, and the client's windows once a second. The machine was shared, with a load average of 30 to 170, for
everything below, and a peak could vary threefold from run to run. There were two unrelated causes.

## Failovers: fixed timeouts
All 8 were of a leader whose store was healthy and which left a probe unanswered for 1 s. In the same run a link was dropped,
with all that was queued on it, because a receipt was 800 ms late. With 40 loops there were 21 such failovers, and 52 for silence.

Each of those timeouts is now stretched by one figure, the peer's *slack* (`peers/slack.go`): eight times the worst recent
delay beyond 75 ms, and 3 s at most. The delay is the largest of this store's own, the one that the peer reports, and the
lateness of echoes that did arrive. A death or a partition produces none of these. No overload run since has had a failover.

- **Not done: counting any traffic as life.** A node that cannot receive still sends, and must lose its leaders.
- **A wrong first version** began at 25 ms, and let each follower keep its own slack. In `sleepers` the survivors then won 1,597
  elections for 1,389 ranges, and 183 more after the return, which fails the drill. The likely reason is that the first to give up won
  nearly everything, which was then evened out. A pre-vote now ends the receiver's slack too: 1,396 for 1,391, and 25.
- **A refused connection is a death at once,** and a link that is hung up on dials again to find out.

| `sleepers`, one run each, side by side with other drills | killed: all 1,400 ranges led | frozen |
| --- | --- | --- |
| before | 1.47 s | 1.07 s |
| after | 0.78 s | 1.76 s |

The frozen node's figure is worse, and it is not known how much of that is slack: another drill was flooding the same disk.
In `one-way` it was 0.90 and 0.88 s before, and 0.87 and 1.11 s after.

## Throughput: the client's windows
With no failover left, the writes still made only 30% of the peak. The log showed 2,000 to 3,700 writes owed by a node that
answered 2,500 a second, and whole seconds in which every answer came too late.

1. **A window opened by a whole burst.** It counted answers over 150 ms, and a busy node gives a round's answers at once. So each
   round was larger than the last. The rate is now taken over a second.
2. **Follower reads were asked twice.** A node that was quiet for 100 ms lost them to another, and often a third of the answers were
   wasted. The client now has slack too.
3. **Reads crowded out writes,** since the quicker kind earns the larger window. While writes are held, reads earn nothing.
4. By reading: a refusal for overload counted as an answer, and widened the window; and the decay went by timer ticks, which are late
   just when it matters.

| with 12 busy loops | share of the peak's writes | failovers |
| --- | --- | --- |
| at first | 24% | 8 |
| with slack | 30%, 95% | 0 |
| and 1, 2 and 4 | 64% | 0 |
| and 3 | 88% | 0 |

Every later run follows; none had a failover. The first four had three cores for the driver, shared with builds. Then an expired call
stopped taking a timer for a retry, and the driver was given seven cores; which of the two ended its lag is not known.

| drill | share of the peak's writes | driver's lag, p99 | verdict |
| --- | --- | --- | --- |
| `overload` | 111% | 1,227 ms | failed, for the lag |
| `overload-starved` | 111% | 700 ms | failed, for the lag |
| `overload-starved` | 63% | 1,282 ms | failed |
| `overload-starved` | | | failed: loading timed out, as it too has only 1 s |
| `overload-starved` | 91% | 6 ms | passed |
| `overload` | 68% | 14 ms | **failed**; its two closed loops had made 46,000 and then 29,000 ops/s |
| `overload` | 90% | 4 ms | passed |
| `overload-starved`, windows of 250 ms | 120% | 16 ms | passed |

The steadier windows of 150 ms seemed to cost a closed loop of 8,192 something: 135, 152 and 127 thousand ops/s, against 132, 173 and 156
with the old ones, alternately. With 250 ms, which was kept, it made 163 and 169, against 125 and 163 with 150 ms.

Still true: writes that wait on one leaderless range use up the window
of all writes to that node, for up to a second.

## The etcd API at three times its peak: the first attempts
As an open loop with a timeout of 1 s, the etcd API collapses: 1-4% of the peak is served, with no failover and within its memory.
On a whole core the driver could not offer that much (its lag passed 1 s), so the runs that count had 12 or 24 busy loops beside the nodes.

gRPC counts a call's timeout from when the server reads it, so a node that is behind serves callers that have left, and cannot tell.

| way | served |
| --- | --- |
| as it is | 2% |
| refuse, before a goroutine starts, when calls are late and too many are open (`f5cb975`, which also has the drill) | 3% |
| refuse a call that has waited in the socket for a third of its time (`8c7f718`) | 4%; the driver lagged by 420 ms |

Both were removed. In the second, `ss` showed 228 KB waiting at the node and 1.6 MB in the *client's* socket, where the node cannot
see it. And the connection's reader took 39% of the node's time in a short profile, so even perfect refusals might not leave 70%.

**With Seam's own gRPC server** a refusal is cheaper, and a reader that is behind fetches up to 4 MiB from the socket, which brings the client's queue to where its age can be seen.
Once calls have proved late, a node refuses those that have waited for a set part of their time, or that have too many ahead of them (`rpc/admit.go`). `overload-etcd` is
the open loop again, beside busy loops, and the closed one is `overload-etcd-crowd`. Every run that reached the flood, with a load average of 25 to 100 and no failover in any:

| version | busy loops | offered, ops/s | share of the peak; of its writes | the driver's lag, p99 ms |
| --- | --- | --- | --- | --- |
| no refusals | 6 | 45,000 | 5%; 4% | 1,168 |
| a wait of 1/4; only late successes are proof | 0 | 48,000 | 8%; 11% | 519 |
| the same | 24 | 23,000 | 2%; 2% | 58 |
| a long wait is proof too, and the driver does not repeat a refused read | 12 | 36,000 | 20%; 16% | 138 |
| a wait of 1/3, and more calls open | 12 | 22,000 | 10%; 10% | 71 |
| a wait of 1/4, and fewer open | 12 | 45,000 | 7%; 5% | 618 |
| **a wait of 1/12, which was kept** | 12 | 23,000 | **96%; 88%** | 82 |
| the same | 12 | 54,000 | 1%; 1% | 1,358 |
| the same | 12 | 33,000 | 19%; 16% | 300 |
| the same, with 14 cores for the driver and not 7 | 12 | 46,000 | 53%; 49% | 431 |

So the kept version passed **once in four runs**, and that run is the one by which it was chosen. In the other three the driver was behind as well, by more than the drill allows. A profile of such a
flood had etcd's client using 9 of 10 cores, with responses unread in its sockets, so those runs say little about the node; but nothing shows that the node would have passed them.
[The cause was found later.](#the-etcd-api-the-queue-was-of-responses)

The other drills since that server. `overload-etcd-crowd`: 82% and 70% of the peak. `overload-starved`: 114% of the writes. `overload`, with 7 cores for the driver: 78% and 187% of the writes.
With 2 or 3 cores for it, all three runs failed, as it lagged by 1 to 1.5 s; they made 139%, 35% and 80%.

## The etcd API: the queue was of responses
With 20 cores for the drill it still served 11%, with the driver 443 ms behind. So cores were not the matter, and there were four faults.

1. **The driver's collector.** etcd's client needs a goroutine for a call. The driver kept them in a first-in, first-out pool, so all 37,000 stacks were
   shrunk and grown again in turn, and collections were frequent. It now takes the last that finished, and the drill has a ballast. At 48,000 calls a second
   it then used 3.2 cores and lagged by 7 ms; at 41,000 it had used 7, and lagged by 300. **The nodes still served 6%.**
2. **The client's window.** A temporary log showed each node answering 6,000 calls a second within 300 ms, and the driver getting next to none.
   Nearly every response was waiting for HTTP/2's window of the connection, which was 128 KiB. A starved node takes a quarter of a second to see that returned,
   and its responses queued behind it, oldest first. Refusals need no window, so they went on. grpc-go widens the window only when a ping shows a record
   bandwidth, and prompt answers had presumably set one early. That ping is now answered after 250 ms, and the window grew to 0.5-2 MiB. Responses that wait for a
   window also count as calls ahead, which keeps a client with a fixed window from collapse.
3. **The reader both refused and served.** One thread's share of the core was the limit, so it fell behind and refused for age what the node had room for.
   While calls are being refused, the rest are now started by other goroutines.
4. **A refusal was dear:** the reader took 41% of a node, and HPACK 15%. A call is now refused at its headers, before it has any state, and the writer is woken once for a
   read and not for each frame. The server has its own HPACK decoder, which takes 250 ns for a usual call and allocates nothing; x/net's takes 385.

The wrong guess was that the fourth would be enough. Every trial follows, one run each. From the second on they were shortened (one closed loop of 4-5 s, and a
flood of 10-14 s), on 13 cores. "Wait" and "work" are the parts of a call's timeout that `rpc/admit.go` allows.

| version | wait; work | offered, ops/s | share of the peak; of its writes | driver's lag, p99 ms |
| --- | --- | --- | --- | --- |
| as it was, on 20 cores; on 14 | 1/12; 1/8 | 45,000; 41,000 | 11%; 9%, and 19%; 15% | 443; 300 |
| cheap refusals, on 10 cores | 1/4; 1/5 | 59,000 | 1%; 1% | 1,166 |
| the driver mended, and proof comes sooner | 1/4; 1/5 | 48,000 | 6%; 8% | 7 |
| the same, with the log, twice | 1/4; 1/5 | 81,000; 74,000 | 4%; 5%, and 9%; 11% | 316; 92 |
| a writer with much to send does not yield | 1/16; 1/5 | 60,000 | 50%; 45% | 13 |
| blocked responses count; the reader yields to the writer (not kept) | 1/10; 1/4 | 69,000 | 50%; 48% | 55 |
| the ping is answered late | 1/10; 1/4 | 53,000 | 85%; 80% | 15 |
| the same | 1/6; 1/4 | 68,000 | 53%; 51% | 67 |
| the reader only sorts; the machine's disk filled up, and 18 leaders were given up | 1/6; 1/4 | 36,000 | 50%; 25% | 230 |
| the same | 1/6; 1/4 | 70,000 | 89%; 79% | 65 |
| the rate outlasts a pause | 1/6; 1/5 | 76,000 | 80%; 74% | 99 |
| the same | 1/6; 1/4 | 67,000 | 62%; 52% | 120 |
| the same | 1/6; 1/7 | 77,000 | 83%; 78% | not noted |
| the same | 1/4; 1/6 | 75,000 | 74%; 69% | not noted |

The reader now takes 11% of a node. 046a241 has 1/6 and 1/5. The last four trials came after its runs, and chose the 1/7 of 62d6346.
[The runs of the whole drill](#every-drill-three-times) did not bear that choice out.
The late ping has a price, which was not measured: a new connection keeps its first window of 64 KiB for 250 ms, which slows a large response on a long link.

## Large values
`overload-large` has 2,048 callers of 1 MiB values on nodes with `node.memory=512MiB`. With the bound on reads that await confirmation
already in place, a node took 528 to 590 MiB. Its live heap was under 140: Go's limit and the engine's share left nothing for the program
itself. With 64 MiB set aside it took 472.

Through the etcd API it took 914-989 MiB. Large calls now share a budget, which brought ranges from 843 to 530, but not puts (961):
grpc-go takes in every call's request before the handler can refuse it. Seam's own server refuses a message at its first frame if too many bytes
are on their way, and `overload-large-etcd` then took 457 and 475 MiB. With the Go client's frames `overload-large` first failed, at 566 MiB. Each large frame had a new
buffer; with a pool the next run took 507, which is a thin margin.

With more cores both drills **failed** by far: 616 and 738 MiB, and 684 through the etcd API. Go kept to its 192 MiB, and the rest was `malloc`'s: once a large block has been freed,
glibc takes such blocks from an arena for each thread, and keeps them. With its threshold fixed at 128 KiB (`node/malloc_cgo.go`) a node took 463, 518, 489, 553, 499 and 497 MiB, so two of six runs still failed.
The engine took up to 120 MiB beside its cache, the program included. The cache is now 80 MiB smaller, which is a twentieth of it by default, and the next runs took 433 and, through the etcd API, 413.
What mapping each large block costs in speed did not show through the noise.

## Reads still crowded out writes
With cores to spare for the driver, `overload-starved` served 98% of the peak's writes, and then **69% and 68%**, while the total was 140%. Reads that earn nothing still had a window of 512.
It is now 256 while writes are held, and the next run made 105% in all and 106% of the writes. `overload` had passed all four of its runs before that, with 122%, 120%, 116% and 89% of the writes,
and `overload-etcd-crowd` its one, with 94%.

## Every drill, three times
From clean exports, two drills at once: `overload-etcd` on 13 cores, and the others on 7. Other work had the rest of the machine, and the disk. No run had a failover or a wrong answer.
Shares are of the peak, and of its writes.

| drill | at | runs |
| --- | --- | --- |
| `overload` | 046a241 | 147%; 102%. 133%; 101%. 130%; 95%. |
| `overload-starved` | 046a241 | 124%; 111%. 97%; 108%. 123%; 88%. |
| `overload-etcd` | 046a241 | 91%; 85%. **69%; 65%.** 77%; 72%. The driver's lag was 55, 114 and 65 ms. |
| | 62d6346 | **73%; 68%. 62%; 60%. 67%; 63%. 14%; 12%. 60%; 57%.** The lag was 244, 164, 215, 924 and 179 ms. |
| `overload-etcd-crowd` | 62d6346 | 99%. **51%. 60%.** |
| `overload-large` | 046a241 | 465, 485 and **583** MiB. |
| | 62d6346 | 351 and 317 MiB, in two runs that were meant to catch the 583 again, and served fewer calls. |
| `overload-large-etcd` | 62d6346 | 453, 426 and 334 MiB. |

**Not explained.** In `overload-etcd` the share falls as the driver's lag rises, and lag is taken from each call's second. Whether 62d6346 is worse than 046a241 cannot be told:
they were not run alternately, and in the last minutes every drill was slower. The crowd's calls all succeeded, at about half the rate; those runs were not profiled, so a
regression is not ruled out. Nor is it known whether the 583 MiB were Go's or the engine's.

## Background work
A store's *pressure* is the recent mean of each tick's longest wait for a worker (`store/pressure.go`). At n times a threshold, at first 5 ms for all, snapshots (at both
ends), sweeps and digests work for one part in n, and no less than one in 16. What a split or a merge waits for gets at least a third.

It was measured with three nodes on two cores, 600,000 accounts in 12 ranges, `range.check-every=1s`, and a closed loop of 512 for 12 s, alternately.

| | thousands of ops/s | write p99, ms | comparisons | rested, s |
| --- | --- | --- | --- | --- |
| paced | 61, 64, 54 | 42, 43, 52 | 21, 22, 25 | 25, 22, 34 |
| not | 60, 64, 59 | 46, 42, 46 | 26, 21, 22 | 0 |

So it rests, and the work still gets done, but **no gain showed**: these digests were too small a part of the load. A digest is one step, so it rests only between ranges.

**With work that matters.** Three nodes shared two cores, and each held 3 million values of 250 random bytes (815 MB) in 20 ranges. The ledger ran at 35,000 ops/s from a third core,
with every answer checked; a closed loop reached about 125,000 with two nodes up. The threshold was set from the environment in a build that was not committed. The runs alternate, on a
machine and a disk that others were using. The figure is the write p99 of the median second, in ms; just before the work began it was 12 to 50.

| threshold | a wiped node is refilled | which took, s | the first 30 s after all is deleted, with `history.keep=10s` |
| --- | --- | --- | --- |
| none | 111, 87, 68 | 15, 14, 12 | 54, 67, 50 |
| 5 ms | 70, 43, 52 | 19, 11, 18 | 48, 62, 51 |
| 1.5 ms | 48, 29, 33 | 38, 18, 22 | 28, 36, 33 |

In one pair of closed loops, the ledger got 65,000 ops/s during a paced refill, and 50,000 during one that was not. So pacing snapshots takes a third off the p99, for a refill that is a fifth longer.
The lower threshold gains more, but nearly doubles the time for which ranges have two copies, so snapshots keep 5 ms.

**For sweeps, 5 ms did next to nothing.** Nobody waits for those, so the jobs that are not urgent now yield from 1.5 ms. That change alone, watched for 90 s:

| jobs that are not urgent yield from | first 30 s | next 30 s | the disk was under 400 MB after, s |
| --- | --- | --- | --- |
| 5 ms | 63, 58, 66 | 34, 44, 41 | 50-60 in each |
| 1.5 ms | 34, 33, **62** | 25, 26, 34 | 50-60, 60-70, **over 90** |

The third run gained little, and began with a p99 of 46 ms. On a busy node, deleted data now takes longer to leave the disk.
Archival has no pace of its own: a span delete is one entry, and its cost is these sweeps. Pebble's compactions are not paced.

## The etcd API: where the core went
62d6346 was taken back in 1905c99, and `overload-etcd` then sat at its limit: 74% of the peak, and 69% of its writes. `perf` on the nodes' core, with the
peak and the flood apart, showed that the nodes get the same half of it in both, and that few calls end late. The loss was all overhead, in per cent of a node:

| | at the peak | in the flood | what was done |
| --- | --- | --- | --- |
| the connection's reader | not apart from serving | 14 | A usual block of headers bypasses the frame parser, and a timeout has a table for its Huffman codes. A refused request is skipped, not reset. Not profiled again. |
| scrapes of the metrics | 6 | 10 | No gzip, and no parsing of the whole machine's statistics: 4 in the flood. |
| the forwarding client's look at every pending call, each 25 ms | 5 | 5 | It looks when a deadline is due, and else by the number of calls: 3, before that gap was made five times longer. |

The limit on open calls also fed on itself. It follows the rate of endings, so after one pause it began again from 256, and took two seconds to come back. The rate
now halves in 2 s at most. That is the idea of 62d6346, without its lower limit; its own effect was not measured apart. A call may now have waited a quarter of its time, not a sixth.

**When to begin.** A burst that had waited a quarter of its time counted as proof of overload. With the old half put back, and no forecast, the driver lagged by 350, 106 and
406 ms, probably because it holds some 30,000 calls by then. So the reader also forecasts, from its pace, how long what it has fetched will take, and over half is proof. At three times capacity that comes sooner than the
quarter did, and a burst that can be absorbed within half its time is never refused.

Shortened runs (one closed loop of 8 s, a flood of 14), as shares of the peak and of its writes. The machine's load average was 20 to 50.

| version | part of a timeout for open calls | runs |
| --- | --- | --- |
| as it was | 1/5 | 80%; 74% |
| cheaper scrapes and looks, proof at half | 1/5 | 63%; 57%, beside another drill. 75%; 67% |
| | 1/3.5 | 94%; 77% |
| and the forecast | 1/5 | **39%; 34%.** 78%; 73%. 87%; 82% |
| and cheaper headers, alternately | 1/5 | 93%; 86%. 107%; 101% |
| | 1/4 | 113%; 99%. 138%; 122% |

The higher shares of 1/4 came from lower peaks: it served 18,500 and 17,200 a second, against 15,300 and 20,500. It loses more writes to their deadlines, so 1/5 stayed.
Not built: refusing first the calls that another node must serve. Forwarding is about 7% of a node, and a client of one endpoint would lose two thirds of its keys.

## The etcd API: a queue for streams
That left the collapses, such as the 39% above. At 57946eb the whole drill made 79%; 74%, and then **46%; 40%**. Where there was a log, the nodes had received next to nothing for
seconds, and were idle. The first guesses were `perf`, and the driver's page faults. Then stopping the nodes for 0.8 s during the flood brought it on at will.

A pause fills the connection's 16,384 streams. grpc-go then makes calls wait for one, oldest first, and ten thousand were waiting there. It seems that each gets its stream just as it runs out of time,
and so hands it on to the next, while the connection's one writer competes with them all for a lock. At least, the limit decides it:

| limit on streams | after the pause | share of the peak; of its writes |
| --- | --- | --- |
| 4,096 | for 8 s a node got one call, or a few hundred, in a second | 9%; 6% |
| 16,384 | it never recovered | 16%; 14% |
| none | it recovered within 2 s, and in one run stumbled again | 43%; 35%, and 53%; 48% |

So the limit is lifted at a connection's first refusal. The node still takes no more than 16,384, and refuses the rest, which is what the client needs to hear.
Until then it holds, so that a large closed loop waits and does not fail.

## Large values: memtables that nobody read
On 14 cores `overload-large` failed every time, at 588, 731 and 723 MiB, and `overload-large-etcd` took 520. Go kept near its 192. Pebble's metrics showed up to 32 memtables
that had been flushed and were still held: 512 MiB. The janitor keeps an iterator from each compaction until the next `Tidy` but one, an iterator keeps the memtables of its time, and
`Tidy` runs after the log's maintenance, so under heavy writes it evidently came many seconds late. The janitor now also lets go after each half memtable of writes. Two were then seen at most, and a node took 312 MiB.

Three budgets were for each connection, and so no bound on the node. gRPC's allowance once its budget is spent fell from 32 MiB to 1, and at three times a budget no large request or response is
taken from anyone. A large frame of the Go client stays in its socket until there is room. These have unit tests, and no drill has thousands of connections.

## The crowd, and a core of two speeds
`overload-etcd-crowd` refuses nothing, and usually serves its peak, but sometimes half. In four more runs on four cores (103%, 94%, 100% and 104%) a probe on the nodes' core sorted
the same 2,000 strings twenty times a second. It took about 280 µs of CPU time for some tens of seconds, and then about 390: the machine is virtual, and its cores are shared. At 280 the nodes
served about 45,000 calls a second, and at 390 about 27,000, with 4,096 callers or 8,192 alike. The run that failed made 46,400 and then 25,300, which fits, but had no probe.
The drill measures its peak and its flood at different times, so such a change fails it. [It was then caught in the act](#the-crowd-the-drill-was-wrong).

## Where it stands
Every run at 3c5a34b, from a clean export, one at a time on 14 cores, with a load average of 30 to 160. None had a failover or a wrong answer.

| drill | share of the peak; of its writes | a node's most, MiB |
| --- | --- | --- |
| `overload` | 143%; 107%. 139%; 94%. 154%; 95%. | 325, 317, 308 |
| `overload-starved` | 108%; 121%. 102%; 87%. 123%; 122%. | 309, 292, 295 |
| `overload-etcd` | 88%; 83%. 90%; 85%. 100%; 95%. 80%; 75%. 90%; 83%. The driver's lag was 16 to 92 ms. | 297, 295, 298, 274, 291 |
| `overload-etcd-crowd` | 99%; 99%. **55%; 55%.** 97%; 98%. | 305, 291, 298 |
| `overload-large` | | 363, 324, 321 |
| `overload-large-etcd` | | 322, 315, 311 |

Just before, at 57946eb, besides the two of `overload-etcd` above: `overload` 146%; 103%, `overload-starved` 126%; 131%, the crowd 84% and 129%, and the large ones 317 and 308 MiB.

## The crowd: the drill was wrong
The drill was run 21 times at c26ec58 and just after, on four cores, with the sorting probe on the nodes' core. The load average went from 16 to 128.
It served 99, 83, 91, 124, 118, 98, 97, 97, 106, 90, 102, 99, 103, 98, 88, 89, **58**, 76, 84, 99 and 71% of its peak.

In the run that failed, the sort took 253 µs nearly throughout the peak (55,300 ops/s). For the crowd's first seven seconds it took about 315, and the nodes
served 24,000; when it was back at 253 they served 34,000 to 43,000. So the two speeds were **only part of it**: that is still short of the peak, and in the run
of 71%, at the same moment on another core, the sort hardly slowed. A second probe was added, which follows 2,000 pointers through 8 MiB. It shows a second
thing that varies by itself, for minutes at a time: the latency of memory. The collector was ruled out, with about three cycles in ten seconds for either load.

With both probes, over six runs that alternated the two loads, in thousands of ops/s:

| the machine | 4,096 callers: mean (range), phases | 8,192 callers |
| --- | --- | --- |
| fast | 47.5 (44.6-51.9), 9 | 48.1 (46.8-50.9), 6 |
| memory slow (490 µs or more) | 43.5 (39.0-48.6), 9 | 43.0 (39.4-45.6), 8 |
| sort slow (280 µs or more) | 32.5 (29.2-37.3), 5 | 33.2 (27.2-44.0), 4 |

On a like machine the crowd is served as well as the peak is, and the machine alone moves either by 40%. The failed run itself had no probe of memory.

The drill now plays itself three times and ends with the peak once more, and compares the means. Six runs gave 97, 111, 105, 79, 105 and 106%, and 391 MiB at most;
one round at a time, the same runs gave 70 to 133%. That narrows the machine's say and does not end it: slow spells that fell on the crowds alone would still fail it.
**Not done: dividing by a probe.** The nodes slow by more than either probe does, so the correction would be a fitted model.

| what was done to the system, one run each | old drill | new drill |
| --- | --- | --- |
| ten busy loops on the nodes' core, during the crowds alone | **fails**, 65% | **fails**, 55% |
| three such loops | 79% | 84% |
| 15 ns more for a call, for each call that is open (meant to fail; it slowed the peak as well) | 110% | 92% |
| no shedding in `rpc/admit.go` | 97% | 110% |

So neither form tests shedding: these callers are patient, and none is refused. `overload-etcd` does, and without shedding it fails at 5%.

## Three more bounds on memory
- **A follower's unapplied entries.** It acknowledges what it has logged, and can log 4 MiB of a range in a round but apply only 1. Now, once the store's unapplied entries
  pass a 16th of `node.memory`, a replica that has committed ones left to apply drops appends, and the leader sends them again after its next heartbeat. In
  `TestSlowFollowersHoldFewUnappliedEntries` a follower held 33 MiB of the 40 that were written, and now 7. With that test's tiny budget the writes take 1.0 s of its clock, and took 0.6.
  Not built: dropping the entries from memory alone, which would let the follower's lag and its log grow without end.
- **Connections.** 12,000 idle gRPC connections took a node with `node.memory=512MiB` to 660 MiB. It now takes one for each 256 KiB, and stayed at 185.
- **One response of the etcd API** could be 1 GiB on any node. It is now a quarter of `node.memory`, if that is less.

## The etcd API with no busy loops
`overload-etcd-quick` has been played twice, on four cores, and failed both times. The second run served 12% of its peak of 18,500 calls a second. Its driver kept its three cores about 90% busy, and lagged by 4.9 s.
A request that is a second overdue is counted as failed and never sent, and one that is nearly so arrives with no time left. That says nothing of the nodes.

So the same three nodes, on the same one core, were given a driver that writes HTTP/2 frames itself, with no goroutine for a call. It sent puts, current reads and serializable reads in the ledger's shares, over 72 ranges.
It gave each call a second, and cancelled it then. It has none of the ledger's swaps, and checks no answer, so it is not part of the project. These are all its floods, in calls a second:

| new calls | a refused call is sent again at once | all that was sent | answered in time | of the peak | of the peak's writes | the longest lag |
| --- | --- | --- | --- | --- | --- | --- |
| 62,900 | never | 62,900 | 20,400 | 97% | 99% | 23 ms |
| 64,300 | never | 64,300 | 26,000 | 121% | 123% | 25 ms |
| 62,900 | twice | 166,400 | 19,500 | 93% | 93% | 46 ms |
| 31,400 | until its time is up | 206,500 | 18,500 | 88% | 89% | 57 ms |

No second served fewer than 9,000, there was no failover, and no node took more than 342 MiB. Straight after the last flood, half of the peak was carried again.
So the nodes do not collapse, even under retries with no pause. The scenario needs more than three cores for etcd's own client, and it is unchanged.
