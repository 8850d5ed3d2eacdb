# The etcd API as a door

**The problem.** etcd's KV API has many fields and few written rules, and it must cost the store nothing: no etcd types in the log,
no second evaluator to keep deterministic.

**Transactions.** Every compare of a `Txn`, however nested, sees the state before it. On one key, what it writes is therefore a
function of one version. The door flattens it to a chain of conditional mutations, the range returns the version that it saw, and
the door plays the `Txn` through on that version to make the response. A branch that must fail (a lease, `ignore_value` on an absent
key, a compacted revision) becomes a link that writes nothing. The alternative, evaluating etcd's messages in the log, was not built.

**Span deletes.** A range deletes a span without visiting its keys, but etcd reports how many there were. The door counts each piece
at its timestamp minus one, straight after it commits, while the range goes on serving. 9,980 keys in 1,996 ranges took 550 ms.

**`Compact`** could have succeeded and done nothing. It is refused, because a caller who compacts to get rid of old values would be misled.

**How it is checked.** `TestAgainstModel` sends 4,800 random requests and compares every field with a plain model. A model that I
wrote could share my misreadings, so the same test runs against etcd itself with `-etcd ADDR`. It passed on etcd 3.7.5. It leaves out two
places where, from reading its source, etcd differs: a sort target without an order, which etcd applies after the limit, and sibling
nested `Txn`s that put and then delete a key, which etcd lets through.

**Speed.** The ledger through etcd's own client, closed loop, three nodes of one core each, 10 s, alternately. The machine was
shared and badly overloaded (load average 60 for the first two pairs, over 100 for the rest), so only the direction means much.

| | ops/s | servers' CPU, µs a request |
| --- | --- | --- |
| Seam | 22,500; 13,600; 12,100; 16,000; 18,100 | 100; 126; 145; 126; 102 |
| etcd 3.7.5 | 6,900; 9,600; 11,800; 10,000; 9,700 | 233; 221; 166; 180; 184 |

In the first two pairs Seam's write p99.9 was about 1 s against etcd's 0.4-0.5 s, and in the last three it was no worse. I did not find the cause.

The API is tested against a model of etcd, and `make test-bench` sends the model's requests to etcd itself. That test keeps to one range, whose
revisions rise as etcd's do. A direct comparison with etcd while ranges split, over 3,400 requests that Seam accepts, found no difference but the order of ties, and is not kept.

## A gRPC server of our own
**The problem.** An operation cost the servers 87-107 µs through this API, and 28-45 natively. grpc-go gives each call a goroutine, a
context and a map of headers. Worse, each call then reached the store alone, so each current read asked both peers for its own confirmation.

**What was built.** `internal/net/rpc`, on `x/net`'s framer and HPACK. The connection's reader decodes a call on one key and starts it through a
`client.Batch`, and when the socket is empty the local ones go to the store together. Whoever has a result encodes it into the connection's
output. Spans, large values and all other services get a goroutine and their generated handlers, so grpc-go's server is gone altogether; passing
those on to it would have needed a second HTTP/2 hop. The last commit with grpc-go, tuned with fixed windows, 512 stream workers and a buffer pool, is `87d2c7a`.

The machine was shared, with a load average of 20 to 230, and identical runs differed twofold. So besides alternating, both versions were run
*at once* on the same cores, where they suffer alike. Three nodes on one core, etcd's client, a closed loop of 1,024, every answer checked:

| | | ops/s | servers' CPU, µs an op | reads and writes of the kernel, an op | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| at once | grpc-go | 5,500; 5,100; 7,200 | 95; 100; 73 | 0.73; 0.72; 0.66 | 914; 881; 557 |
| | `rpc` | 10,000; 10,100; 12,800 | 47; 47; 37 | 0.38; 0.35; 0.35 | 467; 434; 346 |
| alternately | grpc-go | 9,000; 6,600; 15,700 | 111; 151; 63 | | 509; 588; 273 |
| | `rpc` | 20,100; 13,800; 17,800 | 49; 72; 56 | | 202; 309; 242 |
| alternately, a core each, a loop of 512 | grpc-go | 30,300; 33,800; 35,300 | 96; 85; 82 | | 94; 73; 83 |
| | `rpc` | 46,000; 50,100; 32,300 | 61; 57; 90 | | 48; 49; 76 |

At saturation the cost is halved, which is why it stays. **Below saturation no gain showed:** at 12,000 ops/s on a core each, both took 227-243 µs, since a
node's rounds shrink until they fill its core. And etcd's client takes 70-100 µs for a call itself, so on a shared machine it is now the larger part.

**Small things, tried at 1,500 ops/s and at once.** Letting the reader write its own batch's responses, to save a wake-up: 454, 413 and 388 µs against 421, 447
and 392. It was dropped, and not committed. Answering pings at most every 20 ms, since etcd's client pings after every response to measure bandwidth: 421, 447 and 392 µs against
426, 437 and 412, which is noise. In the quietest run it saved 1.8 of 15.9 system calls, and it stays for that. etcd's messages still go through reflection, which is about 5% of a node's profile.
To confirm a current read from a follower, and not forward it, was not tried: it takes the same round trips.

**A reader that does the work can be stuck in it,** on a disk that hangs, with calls behind it that other nodes could answer. After 100 ms another goroutine takes over the connection.

**How it is checked.** By grpc-go's client, by frames written by hand (floods, resets, windows that shrink), by a fuzz target, and by real `etcdctl`
and Python's client.

## Other people's clients, and hostile ones
A server that has only met its own language's client may share that client's habits. So a second reader tried others, on real nodes: values of
1.4 MB, responses of 28 MB, thousands of calls at once, an oversized request, deadlines and compression, and with some of them cancellations,
small windows and keepalives.

| client | | |
| --- | --- | --- |
| Python's `etcd3` on grpcio 1.51, which is the C core | plain and TLS | nothing broke; now `TestPythonClient` |
| Node's `etcd3` on grpc-js | plain and TLS | nothing broke. The library's own circuit breaker opens after an oversized request or a missed deadline. |
| grpc-java 1.41 on Netty | plain only, as Debian's Netty had no ALPN | nothing broke |
| `grpcurl` | plain and TLS | **could list etcd's services, and not call them**; mended in `server/reflection.go` |

**h2spec** failed 32 or 33 of its 145 cases. The real faults were that malformed headers and a wrong `content-length` were let through, and that a new
call with an old stream number was ignored. The checks cost nothing that `BenchmarkDecode` can see (331 and 355 ns a call, against 333 and 320), since
the table remembers each field's verdict. It now fails 18. Its requests are not gRPC, and get a 415 before it can make its point; patched to send gRPC's
headers, it fails 14:

- 6 send a request with no message, which is answered at once, so the stream is closed before the frame under test arrives.
- 4 want an error for a frame on a closed stream, and 2 one for a stream that depends on itself. RFC 9113 no longer asks for either.
- 1 wants trailers on a request, which gRPC has not; and 1 (not always the same one) takes the `GOAWAY` before a close for a wrong answer.

**Floods**, each from 16 connections for 5 s, against a node that shared two cores with its peers and the attacker: resets straight after the request,
endless `CONTINUATION`s, pings, settings, a 4 KiB path named by one byte, and requests that are never finished or whose responses are never read.
None crashed it, and another client's write got through each but the last, in which it gave up after 3 s. One flood went on costing the node
after it had been sent: 16,000 health watches on a connection, each a goroutine with a ticker. Hence the bound on streaming calls.
Nothing bounds the number of connections; the defense there is a client certificate.
