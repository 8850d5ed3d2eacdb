# A node coordinates, behind an API of its own

## The problem

The Go client ran the commit protocol, so only Go could make a safe payment. From Node, through the etcd API, 421 of 502 transfers with a fee account failed
with conflicts. The public request was also the log's format, so a new protocol would have broken every deployed client. And since any writer could send steps,
nodes hashed nonces and made each step show which keys its request ID stood for.

## The public API

`api/apipb` shares no message with the nodes' protocols. Its handlers build requests with the Go client's own calls, so fingerprints agree by construction.

**Keys in JSON.**

| option | |
| --- | --- |
| `bytes`, which JSON writes in base64 | `"from": "anna"` is valid base64, and would pay from another account with no error. |
| `string`, with escapes as on the command line | A backslash in a user's key would change its meaning. |
| `string`, and a flag for base64 | A write that returns a binary value could fail after its change. |
| `string`, with a twin field for bytes | chosen: the stock gateway and its OpenAPI file need no change |

**What the gateway passes over in silence,** and Seam refuses: unknown fields, unknown parameters, any parameter on a POST, text after the object, and `null`.
The last matters most, since JavaScript writes a `min` that is NaN as `null`, which means no floor. Taking curl's default content type lets any web page send a POST with the
console's certificate, so requests from another origin are refused.

**Codes.** An unknown outcome is 504 and `DEADLINE_EXCEEDED`, because libraries repeat `UNAVAILABLE` and `UNKNOWN` by themselves. A closed or ended cluster is 503: a caller would take a 4xx for the
answer to its earlier attempt. A failed condition is an error unless the transaction has another branch, so that a bare check for 200 is right.

**Limits.** A transaction gets all that it reads with its decision, or is declined. It never fetches from the history afterwards, which can fail after the change. Room for 2 MiB is reserved before it starts.

## The Go client

It sends the whole transaction in its usual frames, to the leader of the likely home. If that node dies, the outcome is unknown, where the client used to finish the protocol itself.

| a transaction with no request ID | |
| --- | --- |
| report the outcome as unknown | Every death of a node would fail calls that used to succeed. |
| ask the home about the attempt | The home forgets a decision once it is closed. |
| make up an ID | chosen. It lies beside the first key written, so it needs no further range, and its record lasts only as long as the history. |

A first draft sent the call's age with each attempt. A request can lie in a paused node's socket for longer than a record lasts, so it now carries the cluster's time.

Transactions are charged to their connection and not to the budget for requests, or they could use up the room for their own steps. One that needs a silent range is sent back, and waits in the client.

## What it costs

Three nodes and the driver shared 4 cores of a busy machine, without TLS. Each run was `seam bench transfers --accounts 20000 --ranges 24 --journal-ranges 6 --rate 0 --duration 4s` on a new cluster.
Before (the parent of 33c9e52f) and after (33c9e52f) took turns. No run had an error or a wrong answer.

| transfers a second | before | after |
| --- | --- | --- |
| Zipf | 10,930, 11,806, 13,998 | 8,989, 9,121, 9,874 |
| a house account | 11,879, 13,501, 13,814 | 10,430, 10,681, 10,862 |
| Zipf, no request IDs | 12,119, 12,378, 12,598 | 8,899, 9,530, 9,889 |
| p50 at 2,000 a second, ms | 4.3, 4.5, 4.6 | 5.0, 5.2, 5.6 |
| p99 there | 11, 11, 13 | 11, 20, 106 |

| Zipf, after | one in a call | up to 100 |
| --- | --- | --- |
| gRPC | 7,452, 8,447 | 9,796, 10,461 |
| HTTP | 5,826, 6,648 | 8,656, 9,910 |

**So the Go client lost about 22% at saturation, and 0.7 ms at the median.** With the driver on a machine of its own the loss will be larger, since the nodes now do its work; that was not measured.
The nodes' profile is flat but for 6% in growing stacks, most likely for the goroutine that each local step's answer starts. That was left for the protocol that replaces this one.

`BenchmarkInterfaces` in `node/publicapi` makes one call at a time on one node. These are from one run of 30 calls, in ms:

| | Go | gRPC | HTTP |
| --- | --- | --- | --- |
| get, small | 0.07 | 0.19 | 0.27 |
| put, small | 0.8 | 0.8 | 1.2 |
| get, 1 MiB | 4.4 | 6.7 | 7.6 |
| put, 1 MiB | 13 | 14 | 30 |
| scan of 1,000 | 1.5 | 3.0 | 5.5 |
| batch get of 1,000 | | 23, then 16 | 28, then 22 |

A batch get looked at its keys one after another, and now looks at all at once. It first measured 140 ms, and that was blamed, wrongly: the change left it at 137. The range had just been written, and after 5 s of quiet
the figures were as above. Beside 2,000 transfers a second, 10 keys took 16 to 30 ms, 100 took 22 to 31, and 1,000 took 82 to 379, since each key has a fence of its own. That is the worst gap left.

## Straight to the coordinator

A client sent everything to the lowest store ID. If that led no range it passed each transaction on, even from another region, and a transfer from the leaders' region took 83 ms.
Nodes now mark the stores that lead nothing, or lie outside the leaders' zone, in the list that clients fetch each second. Those come last.
With regions 2, 30 and 60 ms apart and the lowest ID in the furthest, the median at 1,000 a second was 20, 32 and 20 ms, on crowded cores. The goal was 15.

To name the coordinator in a forwarded answer was the plan. But that node must itself keep asking the lower IDs whether they are fit, with real transactions and across regions.

## Not done

The node still imports `client`, and uses nearly all of it. Moving that to an internal package today would leave about a hundred names that only forward. A thin client is better built on `apipb`, once the protocol is replaced.

## Changed fault tests

| was | is |
| --- | --- |
| Storms, `dead-callers` and `held-scan` killed a coordinating client at each of its writes. | The same deaths, of a node's client with a node's certificate and no store; the scenario is `dead-coordinators`. Storms also have callers hang up on their nodes, and every node that they kill now coordinates. `TestTransfersOutliveTheirCoordinators` kills each under transfers with no ID. |
| `TestLimitedClientCannotHalveAnothersTransfer`, `TestLimitedCertificateCannotFinishAnothersTransaction`, `TestLimitedClientsHoldIsDecidedWithinItsPrefix`, `TestOnlyANodeMayInquire` | `TestOnlyANodeMaySendSteps`: every kind of step, from a limited client, a client and an admin |
| `TestRequestIDTellsALimitedClientNothingOfOtherKeys` and `TestEveryKeyOfARequestIsHeldToItsGrant` sent steps. | They send whole transactions. |
| `forger` sent steps. | It sends whole transactions too. |
| `TestClientCannotFillMemoryWithHolds` | `TestCoordinatorCannotFillMemoryWithHolds` sends the same as a node, and `TestClientCannotFillMemoryWithTransactions` is new. |
| Two tests in `node/shares_system_test.go` had the guest hold its key. | A node's certificate holds it. |
| `TestTransactionsOnACluster` found no hold after `Settle`. | It waits for them to go, since a client cannot flush a node's coordinator. This is weaker: a leader's recovery would pass too. |
