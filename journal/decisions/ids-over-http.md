# Every write over HTTP needs a request ID

## The problem

Libraries repeat a POST unasked: [libcurl](../bugs/bug-libcurl-paid-twice.md) on a kept connection, [Java and wget](../bugs/bug-java-and-wget-paid-twice.md) on any, and [Go](../bugs/bug-x-idempotency-key.md) with an idempotency header. A write with no ID then applied twice.
Each had been met with a rule of its own: a list of five libraries that kept their connections, a list of two that needed IDs, and two refused headers.
They could not see a proxy or another `User-Agent`, so the double payment was still a known issue. And the first list [cost every other library nine tenths of its rate](../bugs/https-closed-each-connection.md).

## The options

| option | verdict |
| --- | --- |
| Keep the connection after a write that has an ID. | The next write on it may have none, and libcurl repeats that. |
| Refuse a write with no ID only on a connection that was used before. | A program would pass its first test and fail later. Proxies, Java and wget are still not covered. |
| Demand an ID, or a field that declines one. | The field would be copied from examples, and whoever sets it cannot know what a proxy does. |
| **Demand an ID.** | Chosen. All three rules are deleted. |

We had rejected this once, since it breaks programs that follow the manual. The break is loud and has a one-line cure, and what it replaces was silent.

A transaction that only reads needs no ID. gRPC needs none either, since its libraries by default repeat only calls that the server has not begun. A caller with no certificate still gets one answer for each handshake, which is a limit on strangers and has nothing to do with repeats.

## What it gains

`go test -pgo=off -run XXX -bench Connections -benchtime 2s ./internal/serve/publicapi` makes transfers with mutual TLS on one node. The node and the callers shared three cores of a busy machine, so compare only within a run.
"Closed" is a new connection for each payment, as the node used to force, with no session resumption.

| payments a second, in three runs | kept | closed |
| --- | --- | --- |
| 1 caller | 511, 679, 641 | 244, 221, 181 |
| 64 callers | 13,698, 9,488, 7,871 | 884, 802, 721 |

## What it costs

A program that wrote over HTTP with no ID must make one. Each such write now leaves a record of about 100 bytes for `request.keep`. A certificate with prefixes must spell a transaction's ID within them, as it always had to.
