# Followers apply late

## The problem

Two replicas in three apply each write with nobody waiting. Among thousands of ranges each did so in a turn of its own, which fetched the replica from memory,
looked up one key, saved one progress record and advanced one view.

## The design

On a busy worker a follower with only plain writes to apply joins a queue for 100 ms. It leaves early for a read that needs its entries, a change of the range, a
request to lead, or once it is 32 entries behind. So a follower read is never refused for it, and a new leader has 100 ms of writes to apply at most.
Every replica still evaluates for itself.

Those that are due are applied 16 replicas at a time. The keys of their next entries are read first, and the cache's buckets and nodes are fetched for all of them together. Leaders get that too.

Sorting a group's keys was not built. Its ranges are far apart, so no two lookups would share a block.

## What it gains

Three nodes of 8 cores and 1 GiB served 450,000 ops/s for 12 s, on a quiet 32-core machine, with 2 million accounts in 8,000 ranges. Both rows prefetch.

| | applying, % of a node's profile | µs an op in all | write p99 (ms) | seconds waited for the host |
| --- | --- | --- | --- | --- |
| at once | 21.2, 21.4 | 41.9, 40.6 | 40, 45 | 10, 0.9 |
| **late** | 20.6, 19.9, 19.7, 18.8 | 40.3, 40.5, 40.3, 39.9 | 43, 43, 40, 27 | 9, 9, 0.8, 1.0 |

That is about 0.8 µs an op, and nothing clear in the p99. A range takes only one or two writes in 100 ms, so little is shared. A longer wait would share more, and slow each election.

On four cores of a shared machine neither this nor the prefetching stood out from the noise, so the gain of prefetching by itself is not known.
A lookup that misses the cache costs what it did: about 6 µs for its block, of which 4 are the system call.

It was [measured again](scheduling-rounds.md#late-apply-stays) with less noise, and saves about 1.1 µs.
