# Many clients

## The problem

With 64 clients three nodes keep about half of the peak that they have with 4. The aim was 85%.
[Gathering at both ends](#gathering-at-both-ends) about reaches that where the clients offer enough, and **misses it with 1,536 requests in flight**. The sections before it are the attempts that failed.

A write to a socket costs about 7 µs on these virtual machines, going by the profiles. That is most of what a whole request costs in a large batch. Each of many clients has few requests at a time, so nearly every one has packets of its own.
With 64 clients, writing to them took 19% of a node's profile, and reading its sockets 8%.

## How it is measured

    bench/job.sh peak --node-cpus 0/2/4 --driver-cpus 8-31 --accounts 30000 --ranges 81 --duration 4s -- --clients 64 --concurrency 1536

The driver used to have one client for each lane at most. A lane now gives its requests to several in turn.
The nodes have one core each, because the driver pays for packets too, and is otherwise the limit. Their data was on tmpfs. Each row is one run.

## A bound on all of a node's writes lost

A [cork](fewer-writes.md) spaces out the writes of one busy connection, and none of these is busy. So the node was given a budget for all of them together.
Beyond it, a stream that was owed further answers waited for a slot, and took along those that had come by then. A caller's last answer never waited.

| 1,536 requests in flight | thousands of ops/s | the nodes' µs an op | the driver's | write p50, ms |
| --- | --- | --- | --- | --- |
| 4 clients | 321 | 9.3 | 11 | 7.7 |
| 64 clients | 142 | 21.1 | 50 | 23 |
| a slot each 160 µs, and a wait of 4 ms at most | 142 | 21.1 | 40 | 17 |
| a slot each 400 µs, and 10 ms | 141 | 21.2 | 34 | 12 |

With 12,288 in flight and no slots, 4 clients got 405,000 ops/s and 64 got 246,000, which is 61%. The sets of runs waited 15 and 50 s for their host, in six minutes each.

The driver got fewer packets, and the peak did not move. In a closed loop an answer that is held also holds back the next request, so the batches between the nodes shrink instead.
"server: bound the writes to all clients together" is undone by "server: take the bound on writes out again".

## Stepping back lost too

A slot leaves a processor idle while answers wait. So the next try had no timer: with 16 streams or more, and goroutines waiting over 100 µs for a processor, a stream called `runtime.Gosched` before it wrote.
Each row is one run of a few seconds, as above, on the quiet machine. The first set waited 69 s for its host in 308, and the second 114 in 325.

| thousands of ops/s | 4 clients | 64 | 4, with no spare processors | 64, likewise |
| --- | --- | --- | --- | --- |
| first set: no stepping back | 244 | 87 | 199 | 144 |
| the sender steps back, and the reader still writes | | 121 | | |
| only the sender writes, after one step back; after two | | 107; 128 | | 163 |
| second set: without any of [that day's savings](cost-of-an-op.md) | 238 | 116 | | |
| with them, and the reader steps back and writes; after two steps | 282 | 122; 120 | 384 | 133 |

The first set seemed to show a gain, but its runs differ as much by chance: compare 87 with 116, and 199 with 384. In the second, 64 clients gained less than 4 did, and there were still 0.6 writes for each op. **The ratio is now 43%.**
"server: let thin streams gather their answers while no processor is free" and "server: a crowded node's reader steps back too, and sends its stream's answers itself" are undone by "server: take stepping back out again". The first of those was not timed as it was committed.

Reading costs nearly as much as writing there, 2.6 to 4.5 µs an op, because each request comes in a packet of its own. So the client would have to hold requests too.
A node of one core was quicker without its spare processors in four pairs of five.

## The floor

At this concurrency a connection has 8 requests in flight. If all 8 shared one read and one write, those would add about 1.3 µs to 9.3, and leave 87% of the peak.
That needs every quick read to wait for the slowest write beside it. So 85% is about the limit of the machine, and no policy for sockets comes near it.

Not tried: one system call for many sockets, by io_uring. It would save only the calls, and most of the cost is TCP's own. Gateways that join many clients' requests would move the cost off the nodes, and add a hop.

## Where the loss is

These are single runs of 4 s on the quiet machine, by the command above, with counters in the nodes. A *turn* is one pass of a stream's reader over what has arrived.
The set waited 46 s for its host in 348. The nodes' three cores were full in every row, and the driver never had more than 7 of its 24 busy. So the loss is the nodes', though the driver's cost grows more.

| clients; in flight | thousands of ops/s | the nodes' µs an op | the driver's | for each request: turns | frames read | witnesses' questions |
| --- | --: | --: | --: | --: | --: | --: |
| 4; 1,536 | 289 | 10.3 | 10 | 0.05 | 0.16 | 0.06 |
| 64; 1,536 | 133 | 22.4 | 50 | 0.39 | 1.15 | 0.37 |
| 4; 12,288 | 316 | 9.0 | 7 | 0.03 | 0.09 | 0.05 |
| 64; 12,288 | 215 | 13.9 | 30 | 0.19 | 0.78 | 0.40 |

A trial build then had a fixed *rest* for the node's readers, during which answers were held too, and a fixed *gap* between a client's writes. But for the rows with a star, it asked no witnesses.

| 64 clients | thousands of ops/s | turns | frames |
| --- | --: | --: | --: |
| 1,536 in flight: neither | 132 | 0.40 | 0.88 |
| a rest of 2, 4 and 7 ms* | 157, 159, 155 | 0.26, 0.21, 0.16 | 1.1 |
| the same | 157, 161, 130 | 0.26, 0.19, 0.16 | 0.9 |
| a gap of 2 and 4 ms | 127, 129 | 0.35, 0.26 | 0.54, 0.32 |
| both, of 3 ms | 152 | 0.25 | 0.37 |
| 12,288 in flight: a rest of 10 ms | 244 | 0.05 | 0.54 |
| a gap of 10 ms | 311 | 0.05 | 0.07 |
| both, of 15 ms | **334** | 0.03 | 0.04 |

A rough fit to the rows with 12,288 gives an op 8.3 µs, a turn with its write 15, and **a frame 4, even when it shares a turn**. I had taken frames for free, and so expected rests alone to be enough.
Witnesses cost the driver a seventh, and the nodes nothing that shows.

**The roofline.** With 1,536 in flight, 85% is 246,000 ops/s, and a request may then take 6 ms in all. A write needs about 8 of those in the store, at the batch sizes that 4 clients get. That leaves under 4 ms for waiting at sockets, and so about five requests for each turn.
By the fit that is 8.3 + 3 + 1 µs, or **84% at best**. The trials stay near 55%, because every request that waits at a socket is missing from a worker's round: the rounds shrink, and take up what was saved.
A closed loop this small has too few requests to fill both kinds of batch. More of them, or an open loop, have enough.

## Gathering at both ends

Both waits now follow the load, and nothing on the wire has changed.

- **A node's reader rests** (`serve/server/rest.go`) for 0.7 of the time that the stream's requests spend in the store, which Little's law gives from what it is owed. That needs a pressure over 3 ms, over 12 streams, and two requests to be expected meanwhile.
  A caller's last answer, a coordinator's steps and a scan's fences never wait.
- **A client lingers** (`client/linger.go`). A connection with a few requests at a time adds a ping to a write each 25 ms, and then writes once in the time that those pings wait. So it also follows the node's rests, without being told of them.

Neither is over 20 ms. A lightly loaded cluster has neither.

These single runs shared the quiet machine with another benchmark on other cores, and waited 36 s for the host in 357. Four clients got 241 and 355 in two runs that should be alike, so only large differences count.

| thousands of ops/s with 64 clients | 1,536 in flight | 12,288 |
| --- | --: | --: |
| neither | 129 | 167 |
| rests alone | 123 | 303 |
| lingering alone, for twice the pings' wait | 156 | 274 |
| **both, as built** | 130 | **315** |
| lingering for twice as long | 140 | 305 |
| resting for twice as long | 125 | 357 |
| both for twice as long | 114 | 306 |

| an open loop, 64 clients | neither: served; write p50, p99 | both, at 1.0 of the stay and twice the pings' wait |
| --- | --- | --- |
| 170,000 offered | all; 24, 174 ms | all; 15, 83 ms |
| 230,000 offered | **195,000; 402, 745 ms** | all; 16, 65 ms |

The cost is in quick reads near saturation: at 170,000 the follower reads' p99 rose from 22 ms to 39. Nodes of two cores got 302,000 against 249,000 with 1,536 in flight, and gained nothing with 256 clients, where the driver's 14 cores may have been the limit.

The final code then took turns with itself, with both waits switched off. The host was busy: the set waited 148 s for it in 245. No request failed, and no answer was wrong.

| thousands of ops/s | 4 clients | 64, with neither | 64, as built | against 4, by the medians |
| --- | --- | --- | --- | --- |
| 12,288 in flight | 218, 253, 271 | 278, 213, 155 | 377, 277, 200 | 109%, and **74%** in the worst turn |
| 1,536 | 331, 199, 190 | 85, 93, 92 | 96, 101, 104 | **51%** |

So it gains 29 to 36% in each pair at the larger load, and 10 to 14% at the smaller. The ratio to 4 clients is too noisy to show more than that 85% is about reached at the larger: by these medians the old code had 84%, and in the other sets 61 to 69.

### What failed on the way

- The mean wait for a worker was the first signal for rests. It was 1 ms while writes took 57, since most rounds are short and a socket that Go has yet to poll waits unseen.
- A client first judged only by pings that had been answered. The longer the queue, the less it then heard of it. An unanswered ping now counts at each check.

### TLS joined nothing

Go's TLS gives one record for each read. So the node's reader, which joins the batches that are waiting, never saw a second one, and answered each by itself. `socket.Join` now takes all the records that have arrived.
With that, TLS had 0.37 turns for each request, as plain text has, and 116,000 ops/s against 133,000. The old code was not timed, and could have had no fewer turns than its 1.17 frames.

## A lightly loaded server

This is a fleet's case, and none of the above helps there. Three nodes with TLS on four shared cores, at 1,800 requests a second each from 16 clients, had this profile:

| | share |
| --- | --: |
| writing and syncing the log | 21% |
| Go's scheduler: parking threads, polling and waking them | 23% |
| Go's monitor thread, which polls during each sync | 9% |
| writing sockets; reading them | 13%; 5% |
| the workers' rounds and the reads, without their sockets | about 15% |

A connection there has a request each 9 ms or more, so there is nothing to gather without adding that much. **Nothing was changed for it.** The next thing to try is a sync that gives up its processor at once, so that the monitor can sleep. Go has that call, but does not export it.
