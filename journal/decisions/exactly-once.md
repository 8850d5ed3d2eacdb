# A retried write applies once

## The problem

A client that loses an answer must be able to send the write again, to any leader, after any split or merge (R3). The usual
way is a record for each write, looked up before and stored after. That doubles the entries that a node inserts, compacts
and later sweeps, for the sake of the very few writes that are ever retried.

A table of client sessions in each range avoids that, but it is not tied to keys: a split must copy it, a merge must join
it, and it grows with clients times ranges. It was not built.

## What Seam does

A write that changes a key already leaves something behind, its version. Eight bytes of nonce in that make it the record.

- A first attempt looks for nothing and leaves nothing more.
- An attempt that may not be the first says so. It searches the key's versions since the write was born, and if it finds
  its nonce, works the answer out again from the version before.
- If it finds nothing it is evaluated. But the first attempt may still be on its way, and must then find something even if
  the replay changed nothing. So a replay leaves a real record, and raises the range's `RecordsUntil`. First attempts born
  no later than that look for a record; the others still do not.
- A write born before the history horizon is refused, since its version may be gone.

Span deletes have no one version, and a caller's request ID must outlast the history, so both always leave a record.
Records are stored under their key, and so move through splits, merges and snapshots with no code for it.
[request-ids.md](request-ids.md) says when they expire, and what bounds them.

A first attempt that looks for nothing must arrive only once. TLS sees to that, but a faulty proxy on a plain connection repeated a frame, and one add
of 100 left 200. Having every first attempt look would cost a hot key a search of its recent versions for each write, and would still miss
one that changed nothing. So the Go client numbers its batches, and one that is out of turn ends the connection.

## Measured

`BenchmarkLedger` ([how](version-layout.md)) with `-ledger.named` gives every write a request ID, and so a record. Side by
side on a shared machine, with the mix of 15 writes to 13 reads:

| | CPU µs for a request | allocations | tables, MiB |
| --- | --- | --- | --- |
| nonce in the version | 15.1, 16.7, 16.3 | 1.1 to 1.2 | 379, 436, 408 |
| a record for every write | 24.1, 22.6, 25.1 | 1.9 | 517, 605, 598 |

Repeated with the final engine options: 12.5, 12.8 and 13.2 µs against 20.5, 20.6 and 20.9. The records are not tuned: each
holds the whole response, under a SHA-256 of its name.

## What nearly went wrong

- Whether a record still exists depends on how far a replica has swept, and replicas must agree. So expiry is decided by
  replicated horizons, and an expired record is ignored whether it is there or not. Request IDs needed a horizon of their own.
- A request ID may be used again once it has expired, while a sweep has listed the old record but not yet deleted it.
  Records therefore carry their timestamp in their key, and are never overwritten.

## What it costs

A replay reads every version of its key since its birth. On a key with 20,000 adds a second, one that arrives a second late
reads 20,000 versions while its range waits. Replays that are applied together share that search, since
[they once did not](../runs/scale.md#stalls-of-seconds-in-the-full-job). A client must also ignore a late answer to a first attempt once it has sent a
replay: if that attempt changed nothing, the replay may still succeed.
