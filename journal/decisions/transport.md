# Between nodes: plain frames, not gRPC streams

**The problem.** Every write crosses the network between stores at least twice before it is acknowledged, and so does
every batch of current reads. A busy node sends few large messages. A node in a big cluster, with dozens of peers and
little to batch, sends many small ones. The transport has to be cheap at both ends.

**What was built.** One queue and one writer for each peer. A sender encodes straight into the queue; the writer takes
all of it and makes one write. Whatever arrives during that write goes in the next, so there is no timer to tune. Under
it were tried a TCP connection with length-prefixed frames, and a gRPC stream with each backlog as one message (a codec
that only copies, 16 MiB static windows). The frames came first. The gRPC variant is commit `4d27bfa`; it went as far as
the benchmark, and never got redialling.

`BenchmarkEcho`: round trips on loopback, every echo checked, CPU of both ends, 4 cores of a shared 32-core machine,
four alternating runs. Lowest to highest:

| in flight | | CPU for each trip, µs | p50, µs | p99, µs |
| --- | --- | --- | --- | --- |
| 1 of 128 B | frames | 36-51 | 13-16 | 179-205 |
| | gRPC | 43-60 | 22-23 | 233-398 |
| 8 of 4 KiB | frames | 7.7-10.7 | 24-27 | 233-329 |
| | gRPC | 25-28 | 75-105 | 563-969 |
| 256 of 128 B | frames | 1.1-1.2 | 108-117 | 503-686 |
| | gRPC | 1.4-1.6 | 145-173 | 913-1,180 |

**Choice.** Frames: better in every row, by 3x where messages are a few KiB, which is what a busy store sends. For one
small message at a time the CPU ranges overlap, a smaller gap than I had guessed.

**A wrong first reading.** The first run had gRPC at 70-101 µs for 8 of 4 KiB, ten times the frames. That was its default
buffer pool, which has no size between 32 KiB and 1 MiB: a backlog just over 32 KiB took a 1 MiB buffer. The table is
with a pool of every power of two.

## Nobody wakes to write

The writer was a goroutine, so every message woke a thread before it left, and on a busy virtual machine a wake-up can take
milliseconds. Now the sender makes the system call itself, without blocking; only what the kernel does not take is left to a
goroutine (`socket/eager.go`). That sits under TLS, so both kinds of connection have it. Senders that meet still share a write.
It went in with two other changes, and [was measured only with them](tail-latency.md#asking-what-a-slow-write-overlapped).
Later `BenchmarkEcho` measured it alone, against handing every write to a goroutine, three times in turn on a busy machine. A lone round trip took 30 µs
(median) against 54 to 60, and 4 KiB messages 25 to 27 µs of CPU against 47 to 56. But one sender of 256 small messages at a time paid 17 to 18 µs each
against 2 to 3, since nothing gathers them. Stores send whole batches, so it stays.

## Noticing a dead connection
After a partition TCP stays quiet for about as long as the partition lasted, as it doubles its pauses. `TCP_USER_TIMEOUT`
would not help behind a proxy or against a paused process, whose kernel still acknowledges. A ping would queue behind a
large message on a slow link, and kill a connection that was making progress. So the receiver reports how many bytes it
has read, 200 ms after reading any, and a sender that is owed a report for 800 ms dials again, with a fresh attempt every
150 ms so as not to wait for a lost SYN. An idle connection costs nothing, and a busy one five small packets a second.
These were argued, not measured against each other. Since connections [carry data both ways](round-trips.md#bare-acknowledgements), anything that arrives serves as a report, and no bytes are counted.
