# What a transaction looks like to its user

> The API stands, but the Go client no longer runs the protocol behind it: [a node does](a-node-coordinates.md).

In Go a transaction is built by chaining legs, and sent with one `Commit`; a leg that fails is an error that names it. etcd's `Txn` becomes
one such transaction of the same shape, and its response is played back afterwards from the history. One driver measures both Seam and PostgreSQL.

## The Go API

A transfer should be a few lines, and a decline must be hard to overlook.

| option | |
| --- | --- |
| A list of the existing `Op`s | It adds no names. But an `Op` has one key and is copied on the hot path, so spans would have made every get larger; and `At` or `Recent` on a leg would mean nothing. |
| A callback that reads and writes, as in STM | It hides a loop of retries, and turns an add into a read and a write, so a busy account would take one transfer at a time. |
| The protobuf message itself | It is there, as `Transact`. A transfer takes a dozen lines, and a decline is a field that is easy to forget. |
| **A builder** | Chosen. It takes the same options as single writes, and gives the same errors, wrapped in a `LegError`. |

`Close` does not wait for transactions to let go of their keys, since it must stay a faithful way to die. `Settle` does.

## etcd's Txn

A `Txn` has more in it than a transfer: nesting, reads that see the earlier writes of their branch, sorting and limits, counts of deleted
keys, and errors that depend on the path taken, such as a bad lease in one branch.

| option | |
| --- | --- |
| Evaluate it all in the ranges | Votes would carry whole spans, into the home's log and the record of a request ID. |
| Read first, then commit if nothing has changed | It needs nothing of the protocol, but costs a round, and can starve on a busy key. |
| **Commit first, then play it back** | Chosen. No other write to a transaction's keys has its timestamp, so the state just before it is what it saw. Keys come with the result. Spans are read afterwards, under the writes so far. |

An error on one path is a `FAIL` step, which declines the whole transaction if it is reached. The price of playing back is that a transaction
can commit and its spans then be unreadable. That is reported as `Unknown`, with the revision.

The model of etcd now makes such `Txn`s, on keys in one range and in four, and real etcd 3.7 agrees with the model on the same requests. A
branch has at most one nested `Txn` there. Seam refuses a put in one that a later one deletes, and from reading etcd's rule it would not; that was not tried.

## The benchmark

The ledger's oracle checks answers as they come, and forgets them. Transfers cannot be checked that way: an add returns nothing, and one with an earlier
timestamp may be acknowledged later. So the driver remembers every transfer, and replays them by timestamp at the end. That checks each
decline's balance, each read and each audit exactly, and costs about 200 bytes a transfer.

PostgreSQL runs under the same driver. Its first runs had stalls of about 200 ms, and a p99 of 50 to 240 ms at rates that it could carry. The script had
given it too few segments of its log to recycle, and now gives it 28. [performance.md](../../docs/performance.md#transfers) has the results.

## Counters of 128 bits

| option | |
| --- | --- |
| Widen every counter | The API's amounts and totals are `int64`, so a program of 0.3 would read the low half of a large total, or lose the `OVERFLOW` on which it relies. Ranges' adds and add locks would change too. |
| **An add that says it is wide** | Chosen. Only the coordinator evaluates it, and a range sees a put. The price is that such an add takes no add lock, and that a single `Add` cannot be wide. |

## A payroll

The limit of 128 keys hid loops over all pairs of legs, in planning, in a result and in a repeat. A plan of 32 legs or more now has an index, and each leg lists the steps that write it.
Spans and etcd's ordered transactions still compare pairs, so they keep the old limit. A transaction whose values would take the coordinator past 192 MiB is refused, since 8,192 of the largest would be 8 GiB.

On three nodes of four cores, a payroll of 8,192 adds took 84 to 93 ms from Go, 92 to 106 over gRPC and 107 to 167 over HTTP, at the median of three short runs. On four crowded cores in all, each package took about 170.
It did hold others up. Beside a payroll every 0.4 s, 64 callers kept their rate of about 10,000 a second, but their p99 rose from 10 to 13 ms to 60 to 70, since they shared its batch. It now [runs apart](payrolls.md).
