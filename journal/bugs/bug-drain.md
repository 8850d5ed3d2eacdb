# etcd deletes removed values that they never returned

## How it showed

Twenty clients each emptied an outbox of 30 MB, by one `DeleteRange` with `prev_kv`. Of 60,000 messages, 3,000 to 42,000 were neither returned nor stored. The errors were ones that invite a retry.

## The cause

Four limits came after the change.

1. The size of the response, for a span delete and for any `Txn` that writes.
2. The memory for it.
3. The gRPC server dropped a finished response if its connection had much unread, and ended the other calls of that method. That lost single keys too.
4. The pool dropped the connection that held most, which was one that was reading its response.

And if one piece of a span delete failed, the values of the others were not returned.

## The options

| Option | Why not |
| --- | --- |
| Never refuse after the change | One delete of everything exhausts the node. |
| Wait for memory after the change | It does nothing for a response that is too large, or for the last two. |
| Have the votes bring the values | They go into the log, and are limited to 2 MiB. |
| **Measure, reserve, and then change** | Chosen. |

## The fix

- Every call that may write first calls `rpc.Reserve`. Single keys are taken at 1.5 MiB each, while half the pool is free. Otherwise, and for spans, the node reads what the call would return.
- The reservation lasts until the response is sent, or for 30 s of that. The server sends such a response however much is unread, and the pool does not count it against its connection.
- After the change nothing is claimed, and an overload is outwaited.
- A span delete with `prev_kv` is a transaction.

The native stream has no such bug: a write whose response is lost is sent again, and answered from its version.

## What it cost

A span whose values are returned is read twice. A `Txn` is refused if a branch that writes would return too much, though it might have taken the other. Writes that return no values pay nothing.
In the case above, 48,000 messages were returned, four calls were refused, and their 12,000 messages stayed.

## What is left

A response is still lost with its connection, at its deadline, or if its client stops reading for 2 s while memory is short. So is one whose span grows past one and a half times the limit between the read and the change.

## The tests

`TestWriteWhoseResponseWouldBeTooLargeChangesNothing` and `TestEveryMessageIsReturnedOrStays` were seen to fail before the fix. In two runs the second lost 67 and 37 of 120 single keys, and once 30 by spans.
`TestConnectionIsNotDroppedForItsReservation` and `TestCrowdedConnectionLosesNoResponseThatWasReserved` each fail with their guard taken out.

## Changed fault tests

`TestResponseIsBoundedByTheNodesMemory` required a `Txn` with too large a response to commit, and end in `Unknown`. The first test above has that case, and requires that nothing changes.

## A second reading, beside etcd

Node's `etcd3` deleted six keys with `prev_kv`. Once a proxy dropped the answer and the connection, and once the values were over the library's 4 MiB.
etcd 3.4.16 and Seam did the same in both cases: the library repeated the call, which returned nothing, no key was left, and all six could be read at the revision before.

A server cannot know that its response was read, and the API has no second step in which the caller could say so. So no fix is possible.
Seam differs in that its history lasts for `history.keep`, and etcd's until it is compacted. The warning is back in [the guide](../../docs/etcd.md#writes-and-transactions), with the safe way.
