# Who owns `node.memory`, and whose gRPC server?

One plan divides a node's memory, and one pool charges each client's connection for the bytes that it really makes the node hold.
When the pool is overdrawn, the largest connection of the largest client is dropped. Seam keeps its own gRPC server, because grpc-go's cannot refuse calls cheaply enough to survive overload.

The rules as they stand are in [resilience.md](../runs/resilience.md#memory).

## The problem

A review took a node of 512 MiB to 2.5 GB with empty requests and with small open streams, and to 1 GiB with one `Txn`. It shut other clients out with 4 KB of announcements.
There were a dozen budgets. Each reserved room when a message was announced and counted its size on the wire, and each had its own overdraft.

## The pool

| option | what is wrong with it |
| --- | --- |
| Reserve at the announcement, with a timeout. | An attacker renews its reservations, and pays nothing for them. |
| Stop reading when the pool is full. | Connections that each hold half a message then wait for each other. |
| An equal share for each connection. | One client opens a thousand, and an honest large value no longer fits. |
| **Charge what exists, refuse those that hold much, and drop the largest.** | An honest client that holds the most in a crisis loses its connection, and retries. |

Only the last was built. An announcement still limits its own connection, so that a thousand large uploads are refused at their start and not halfway.

The scenario `hostile` was written after the pool, and found four ways past it. These are a node's resident MiB, with `node.memory=512MiB`.

| attack | at first | the cause | now |
| --- | --- | --- | --- |
| 500 connections send small frames of empty requests | 706 | Small frames were not weighed, and each decodes to a hundred times its size. | 222 |
| 100 connections ask for a value of 1 MiB, and never read | 1,567, and another client's reads failed | Each refused read was retried on a goroutine of its own, and 9,000 held a copy at once. | 573 |
| the same, with retries taking turns | another client still waited for over 10 s | A batch went on copying values after the first had been refused, and a connection that had lost a response kept its other calls. | 238 |
| a large compare on the way to 128 outcomes | 1,115, just after the last attack | The outcomes share it, until the request is copied. | 220 |

## grpc-go's server

Seam's own is 1,900 lines that face the network, and two of those bugs were in it. So it was replaced, in 0c2ee13, by grpc-go 1.86 under the same pool. A tap handle refused late calls at their
headers, with the same forecast of the reader's queue. Calls took turns to be read, and responses were charged until grpc-go freed their buffers.

The scenario `overload-etcd` finds the peak of three nodes on a tenth of a core each, and then offers three times that. It needs 70% of the peak to be served. Each figure is one run, on machines of their own.

| server | peak, ops/s | served under the flood |
| --- | --- | --- |
| Seam's, before the pool | 24,300 | 88% |
| grpc-go | 11,800; 15,100 | 10%; 1% |
| grpc-go, also counting calls from their headers and refusing those whose goroutines start late | 12,500; 13,100 | 6%; 14% |
| Seam's, with the pool | 27,000; 21,600 | 92%; 94% |

The first form of grpc-go also failed `overload-large-etcd`, at 591 MiB. That could probably have been mended, but the flood cannot. In a short profile of it, 57% of a node was grpc-go's reader, decoding headers into a map and making a
context and a timer before the tap handle can speak, and 8% was writing the refusals. So a refusal costs about a quarter of a served call, and at three times the peak even perfect shedding
leaves about a third of the peak. To refuse sooner means parsing HTTP/2 ahead of grpc-go, which is the server that we have. The comparison with etcd was not run for grpc-go, since this had decided it.

Seam's server still fails h2spec's cases, [for the reasons given before](etcd-api.md#other-peoples-clients-and-hostile-ones).

## Wrong guesses

- That counting a dropped connection's bytes as free at once was harmless. Its goroutine may still be about to decode, so it now looks whether it was dropped.
- That a connection was the unit for refusing large responses. One slow gRPC stream then failed its neighbors, so a stream is judged by what it holds itself.

## On 32 cores, two attacks still got through

The scenario `costly` had passed on 16 cores, and failed on a busy machine of 32. With `node.memory=512MiB` the limit is 640 MiB.

- **Batches of 100,000 questions took the node to 1,464 MiB.** The pool counts a dropped connection's bytes as free at once, so that others need not wait for it. But its reader was still decoding,
  and the client reconnected at once. A heap profile showed 322 MB in batches of connections that were gone. A semaphore now bounds the heavy batches in hand, whoever has them, and the peak is about 215 MiB.
- **Scans among writes of 1 MiB took it to 690 MiB.** This needed three changes, and the first two were only part of it. Leaving huge blocks to Pebble, whose iterators share them, gave 512 and 628 MiB. Fewer running scans on a small node gave
  510 to 625. Go's heap was then under 200 MB, so the rest was the engine's. We guessed at malloc's arenas, which were tuned already. Letting only 32 waiting scans keep their views gave 505 to 538. The likely reason is that
  a view keeps memtables that have since been flushed. That was not seen directly.

What these cost a crowd of honest scans has not been timed.
