# Many clients

## The problem

With 64 clients three nodes keep about half of the peak that they have with 4. The aim was 85%. **It is missed.**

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
