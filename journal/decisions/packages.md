# Packages for TypeScript and Python

**The problem.** Only Go had a client. A trial as a new user wrote its own TLS setup, failover and retries for Node and Python. With 64 payments in flight, the examples' way of calling made 110 to 150 a second,
and a gRPC call for each payment made 500 to 1,100, where Go made 2,000 to 2,900. With one node frozen, the Node example took 20 s to pay.
The targets were 20,000 payments a second from one Node process, 5,000 from Python, and none over 2 s when a node freezes. That leaves 50 and 200 µs of the one thread that runs the program.

## Batches

A call for each payment cannot fit, so transactions go through `BatchCommit`. Once four batches are out, whatever gathers meanwhile is the next, and goes early only if it is full. No timer holds a payment back.
A batch closes at 256 KiB, which is too few bytes for the 131,072 parts at which a node refuses a whole request. So one caller's bad transaction cannot fail another's.

`BatchCommit` answers when its slowest member has ended, and a node used to work until the very deadline, when the caller had stopped listening. One transaction that waited for a lost range would have hidden the outcomes of all the others, on every retry.

| option | verdict |
| --- | --- |
| a streaming call that answers each transaction by itself | Not built. It needs a second way to count a connection's memory, and its own heartbeat. It is the next step if a lost range's delay of 0.4 s to its batch matters. |
| halving a batch that gets no answer | Not built. It takes ten timeouts to find one member among a thousand. |
| **the node stops a fifth of the time early, and answers with what it has** | Chosen. It is one interceptor, and helps every gRPC caller. A live node now always answers, so silence means that it is frozen. |

Attempts with longer limits go in batches of their own, so those that wait for a range do not hold up new ones for seconds.

Puts, adds and deletes are not batched. Their IDs belong to their keys, so as transactions they would not be repeats of the same write through another interface.

## Getting past a frozen node

| option | verdict |
| --- | --- |
| a second attempt beside the first | Not built. It is up to half a second quicker, but triples the load on a cluster that is merely slow. |
| HTTP/2 pings | Not built. They do not show a node that answers and is cut off from the others. |
| **attempts of 0.5 s, which double after the third, each at the next node** | Chosen. |

Short attempts might have made an overloaded cluster collapse. With the cluster and nine spinning processes on three cores, Node made 3,507 a second with 512 in flight and 3,887 with 20,000, so they did not.

With a single endpoint there is no next node, and a load balancer keeps a connection with its frozen node. So there a silent connection is replaced.

## Dates

The first idea was to date only retries. That is wrong: a frozen node holds the *first* attempt in its socket, and may run it after the ID has been forgotten. So every attempt has the date.

The caller's clock will not do. If it is over 250 ms ahead, each write waits for the cluster's to catch up, and a minute ahead it is refused. The public API had no way to read the cluster's clock, so `Now` was added.
A package reads it every 30 s, and counts on from there. A node that is unsure of the time refuses, since its clock stands still, and a date from it could make new IDs seem forgotten.

## What a payment costs

These are CPU times of the whole process, with the cluster on the same three cores. A payment is a transfer and a journal entry.

| Node, µs | to encode a transfer | to decode its outcome |
| --- | --- | --- |
| **protobuf-es** | 6.1 | 1.3 |
| ts-proto | 3.9 | 0.7 |
| protobuf.js | 3.6 | 1.0 |

I had expected to need an encoder written by hand. The slowest library takes a seventh of the budget, has `bigint`, and generates 340 lines where ts-proto has 3,300.

| | µs for a payment | verdict |
| --- | --- | --- |
| Node, each transaction encoded at once | 41, 41 | Chosen. Its size is then exact, and retries send the same bytes. A third of the time is the collector's. |
| Node, the whole batch encoded when it is sent | 32, 33 | Tried by patching the built package. It needs an estimate of each size, and the target was met without it. |
| Node with a young generation of 32 MiB | 38, 41 | It gains nothing. |
| Python, 512 tasks | 68, 74 | |
| Python, 128 threads, by `run_coroutine_threadsafe` | 195, 198 | That is the whole budget. |
| Python, 128 threads, with a bare lock and one wake-up for many calls | 145, 168 | Chosen. |

Python's logic is written once, for asyncio, and `Client` runs it on a thread. It uses gRPC's threaded API, so that it depends on no particular loop.

## Found on the way

- grpc-js never gives up a handshake, even when its channel is closed. A program that had tried a frozen node did not exit until the node woke. The package now does the handshake, and owns the socket.
  That also stops an IP address being sent as the server's name, of which Node warns. It rests on an experimental interface, so the dependency is held to one minor version.
  A TCP connection that gets no answer at all is still out of reach, and can delay an exit until the kernel gives up.
- Python's protobuf has one pool of names for a process. The generated messages have a package of their own, or a program with its own stubs of `api.proto` would fail at import.
- A repeat's `replayed` would be true for a first payment whose answer was lost, and a caller might then skip its receipt. The packages report it only if no attempt of their own is in doubt.

## Measurements

[The manual](../../docs/clients.md#speed) has the runs on 32 cores, whose processors waited under a second for their host. With 64 in flight, Node made 4,700, 5,400 and 5,800 a second there, at a p50 of 11 to 13 ms.

Node missed its target while it used two thirds of a core. I had made a batch as large as a node allows, which is 1,000. So 1,024 payments went round as one lump, and the program and the cluster took turns.
These runs of 2 s were against one node, on three cores in all of a busy machine:

| a batch, and how many may be out | 1,024 in flight | 4,096 in flight |
| --- | --- | --- |
| 1,000, and 4 | 21,600, 20,300 | 30,900 |
| **256, and 16** | 26,100, 26,900 | 38,700 |
| 128, and 32 | 35,300, 24,400 | 25,000 |

With three nodes and the client on those three cores, the cluster is the limit. There Node had made 14,200 a second with 1,024 in flight, and now made 17,500, 16,600 and 15,400, beside Go's 23,900, 23,200 and 23,300.
Python's tasks went from 7,400 to 9,700. With each node frozen in turn, Node's longest payments took 1.0, 1.5 and 1.0 s.

On 32 cores, Node had made 13,900, 16,500 and 18,000 with the large batches, and Python 7,300 to 8,500 with tasks and 5,400 to 6,000 with threads. With the smaller ones Node made 24,400, 23,600 and 26,000, in runs of 3 s
whose processors waited under half a second for their host. The nodes had changed in between too, so not all of that gain is the batches'. The runs with a frozen node were not repeated.

The tests also passed with Python 3.13, grpcio 1.80 and protobuf 6.33, beside Debian's 3.11, 1.51 and 3.21. To repeat that, give `make test-clients` another interpreter in `PYTHON`.
