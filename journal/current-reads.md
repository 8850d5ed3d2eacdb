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

## Leases

A lease would save the round trip, and is right only if clocks are. The promises hold with any clock and any pause, so
there is none.
