# Confirming current reads

## The problem

Half of the ledger's reads are current: 200,000 a second over 8,000 ranges. Raft's ReadIndex batches the reads of one
range, but at 25 reads a second each there is nothing to batch. Every read would cost a heartbeat round (4.8 µs in the
library alone), and four trips through workers that are busy applying writes.

## What Seam does

The read is done first, at the leader, on the goroutine that received it. Then one message asks each peer about all the
ranges of the batch: "have you voted in a term after this one?" The peer answers from an atomic that its replica stores
before it sends any vote. No worker is involved at either end.

ReadIndex confirms first and reads after. The other order is as strong: if a majority had voted for nobody later by the time
it answered, then it had not when the read was done, which was after the request arrived.

One thing had to be added. A leader may tell its followers that a Freeze or a split is committed before it has applied
that entry itself, and the other stores could then take writes for those keys in another range. So the commit index is
published before any message that reveals it, and a read that finds the applied index behind waits on the worker.

## How many messages

At first each batch of reads asked both followers at once. A busy node gets up to 10,000 batches a second, which could mean 40,000
small writes to sockets. Now reads gather while a peer has a round to answer, which needs no timer; and only the voter that
last answered first is asked every time. The other is asked at most once a millisecond, about what is still unconfirmed, and at
once if the first is overdue or denies a read. Below 1,000 batches a second both are always asked, so the quicker one counts.

My first version preferred whichever voter had nothing outstanding. A far voter always looks so, for a moment, and a caller with
one read at a time would have waited for it with a near one idle.

## Leases

With a lease, voters that vouch for a leader promise to elect nobody for 500 ms, and it answers unconfirmed for 400 (`b15a5ab`,
removed in `937321b`). Alternating, three runs each at 175,000 ops/s on 3 nodes of 4 cores:

| | current read p50 (ms) | p99 | write p99 | CPU µs an op |
| --- | --- | --- | --- | --- |
| confirmed | 0.81, 0.81, 0.81 | 4.0, 3.8, 4.1 | 13.6, 7.1, 7.9 | 48.4, 48.8, 48.3 |
| leased | 0.57, 0.57, 0.57 | 2.8, 3.2, 3.1 | 5.7, 5.9, 13.4 | 44.1, 43.7, 43.6 |

So a lease saves a tenth of the CPU and a round trip. It is right only if no monotonic clock stops, and a virtual machine's
does when it is suspended or migrated; and every failover would wait out the promise, where a killed node's now takes 0.4 to
0.8 s. The read limit is met without it, so it is not even an option: one that is wrong once a year would get turned on.

## Since then

The Go client now mostly [confirms a read of one key itself](witnessed-reads.md), which saves the round trip without a lease.
