# The client: batching, routing and waiting

All numbers are from a shared 32-core machine that was busy with other work, and its noise is as large as most of the differences.

## Batching without timers
**The problem.** A gRPC message costs tens of microseconds and a request inside one about a microsecond, so requests must share
messages, and no request may wait for a timer.

**What was built.** A caller encodes its request straight into the connection's next batch. A writer sends all that has gathered.
Nothing keeps a reference to the caller's bytes, so a cancelled call can return at once.

gRPC's send only queues, so the writer is never busy for long, and batches were small. Two remedies were tried.
`BenchmarkClosedLoop` (3 nodes that answer at once, 8,000 ranges, 4 cores, CPU of both ends), three alternating runs each:

| blocking callers | writer | requests a batch | CPU, µs a request |
| --- | --- | --- | --- |
| 64 | sends at once | 2.7-2.8 | 25-31 |
| | yields once first | 4.4-4.5 | 20-24 |
| 1,024 | sends at once | 11 | 12-18 |
| | yields once first | 44-46 | 11-15 |

The yield stays: it is one line, and cost a lone caller nothing that could be seen. With callbacks it changed nothing.

The second was a window: hold the next batch, for 500 µs at most, while one or two are unanswered (commit `e37e360`). In the
benchmark it made batches of 80-100 where they had been 10-12, and I expected the servers to gain most. They did not. The ledger at
40,000 ops/s on three real nodes of 2 cores, three alternating runs, load average 60:

| window | servers' CPU, µs a request | driver's | read p50, ms |
| --- | --- | --- | --- |
| none | 54, 75, 76 | 21, 26, 26 | 1.7, 3.7, 3.9 |
| 1 | 62, 72, 77 | 23, 25, 26 | 3.8, 3.9, 4.0 |
| 2 | 57, 74, 83 | 21, 26, 27 | 2.4, 2.5, 3.3 |

It was removed. A starved process batches by itself, so it may deserve another try on a quiet machine.

## Plain frames, not a gRPC stream
The client first spoke `KV.Stream` (until `87d2c7a`), which the nodes still serve for other languages. There a batch passes two goroutines on its way out and two on
its way in, at each end. It now sends the same messages in the checksummed frames that nodes use, on the same port, and that is one each way.

The ledger, every answer checked, on a machine with a load average of 20 to 230. "At once" means that both clusters ran together on the same cores, so as to suffer alike.

| | | ops/s | servers' CPU, µs an op | driver's | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3 nodes, closed loop, at once | gRPC | 33,700; 35,000; 28,300 | 29; 29; 35 | 19; 22; 26 | 140; 148; 198 |
| | frames | 37,200; 35,300; 21,200 | 27; 27; 47 | 18; 21; 26 | 137; 152; 262 |
| the same, alternately | gRPC | 72,000; 85,000; 115,000 | 39; 34; 26 | 28; 20; 19 | 255; 97; 98 |
| | frames | 151,000; 129,000; 86,000 | 20; 22; 34 | 14; 21; 19 | 61; 88; 123 |
| 3 nodes, 10,000 ops/s, at once | gRPC | | 136; 139; 137 | 47; 47; 44 | 68; 41; 54 |
| | frames | | 132; 137; 134 | 41; 42; 39 | 48; 41; 49 |
| 3 nodes, 30,000 ops/s, alternately | gRPC | | 114; 110; 112 | 44; 42; 53 | 20; 8.9; 13 |
| | frames | | 108; 113; 110 | 29; 41; 31 | 7.7; 13; 9.1 |
| 12 nodes, 2,000 ops/s, alternately | gRPC | | 1,131; 1,105; 1,312 | 290; 295; 308 | 252; 10; 12 |
| | frames | | 1,086; 1,150; 1,143 | 238; 281; 249 | 11; 8.7; 7.5 |

**Choice.** Frames, by less than I expected. At saturation batches are large, and the difference is lost in the noise. Below it the driver saves 5-20% and the servers about 2%,
and the tail is a little shorter in most runs. The client also no longer needs a gRPC channel for each node.

On the node, neither a yield before sending (114, 116, 113 µs) nor having the reader send its own batch's responses (117, 110, 106) beat the plain sender (108, 113, 110), and neither
was committed. Decoding requests into slabs was not built: all decoding is 3% of a node's profile. The driver's profile is flat, with system calls at 14% and allocation at 13%.

## Looking up a route
A profile put a quarter of the client's time in the route lookup, which was a copy-on-write B-tree (commit `5ec5abb`) that follows
a pointer for each key that it compares. The directory is now two flat levels with the keys packed side by side.

| 8,000 ranges | B-tree | packed |
| --- | --- | --- |
| a lookup alone, ns (3 runs) | 352-382 | 269-295 |
| learning a route, µs (3 runs) | 17-20 | 25-26 |
| a whole request on 1 core, µs (5 runs) | 3.2-7.9, median 4.6 | 2.8-5.5, median 3.6 |
| a whole request on 4 cores, µs of CPU (5 runs) | 8.2-15.3, median 13.3 | 8.6-13.5, median 10.2 |

The ranges overlap, so only the first row is sure. Lookups outnumber changes by thousands to one, which decided it.

**A miss.** The aim was 500,000 requests a second from one process. With the answering nodes on the same cores, the benchmark gave
180,000-360,000 on one core, and no more on four (250,000-380,000), where everything took three times the CPU, even code that only
reads. I did not find out how much of that is this machine. A request allocates three times, all to decode its response.

## An election must not multiply the load
If every waiting request retried by itself every 50 ms, a second without a leader would send the two survivors ten times the lost
node's traffic. So requests that fail without learning a newer route wait together, by route, and one scout goes after each pause.
In `TestElectionCausesNoRetryStorm`, 2,000 writes wait 500 ms and make at most 4,100 attempts.

The first version hung in that test. Each request remembered for itself which replica to try next; every scout was a different
request that had failed once, so all of them asked a follower, and none the leader. The turn now belongs to the group.

A flaky test showed another hole: a request that finds the new leader by luck gets no redirect, so the cache kept the old one. A
success that only a leader can give now corrects the route.

## Silence
A paused node closes no connection. The client pings after 50 ms without a message. After 100 ms it shuns the node, as it does one
that says it is draining: follower reads go elsewhere, and new writes first ask a follower who leads. After 500 ms it gives the
connection up, and its writes become replays. Silence is counted in timer ticks, so the client's own pause is not held against a node.

A node that answers a new connection at once was slow, not gone, and gets twice the patience; otherwise a large response on a thin
link would never arrive.

The ledger at 5,000 ops/s, with the node that led most ranges stopped for 3 s. The longest wait, in ms:

| | writes | follower reads |
| --- | --- | --- |
| SIGSTOP, three runs | 937-949 | 106-124 |
| SIGKILL, one run, which is the election alone | 880 | 27 |

## Scans
These numbers are of what is now the snapshot scan; [scans.md](scans.md) has the linearizable one.

Every operation on a span is one walk: cut it by the cached routes, keep up to 128 requests in flight, take the answers in order, and
walk again whatever an answer left of its piece. The pieces tile the span by construction, so a stale cache costs only time.
Over 2,000 ranges of 5 keys, on three nodes in one process: a current scan took 360-390 ms (570-980 ms from a client that began
with one route), a recent one 90-110 ms, and listing the ranges 100-250 ms, also while they merged at 300 a second.

A current scan with a limit confirms only the ranges that it reads. Its timestamp may then be older than a write further on, which
a caller who pages at that timestamp would miss. `ForPaging`, `Pages` and the etcd API confirm the whole span.
