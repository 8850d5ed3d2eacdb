# Workers, and exclusive steps

## The problem

Most of the published bugs around merges are races between two replicas on one store: a neighbor applies a split between a
snapshot's overlap check and its install; a replica is collected while a merge needs it; a key has no owner for a moment.
And the ledger's 150,000 writes a second cost about three cores a store to apply, so one thread will not do.

## Options

1. **One loop for the store.** No races at all, but one core.
2. **A pool, and a lock for each replica.** The usual design. A structural step locks the replicas that it touches from
   left to right, and must check again after each lock, since the set can change. Batching across ranges needs a further
   mechanism, and a simulator that runs one step at a time does not explore the interleavings where the bugs are.
3. **Fork and join.** Ranges are processed in parallel, then structural steps serially, each round. Every round waits for
   its slowest range.
4. **Fixed workers, and a store-wide readers-writer lock.** A worker holds it shared for a round. A structural step holds it
   exclusively, and may use any replica with no other lock.

Seam uses the fourth. Structural steps are atomic by construction, so what the simulator explores is what production does.
The costs are that a structural step waits for the rounds in progress and holds up the next, and that two hot ranges can
share a worker. Only the first option was ruled out by a measurement; the second and third were not built.

An exclusive step must not wait for the disk. That is why a split's right half and a snapshot's target share the state
Installing: ownership changes at once, and the replica starts when a background sync says that its state is durable.

## How often a worker runs

A worker that wakes for every message ran 13,000 rounds a second on each node, each with its own system calls, and so used 85% of
four cores at two fifths of the peak's load. Sleeping between rounds [had not helped](tail-latency.md#pacing-less-cpu-no-less-latency).

But most of what arrives needs the log, and cannot have it until the sync under way has ended. So a busy worker lets work gather
until its last write is durable. The end of the sync wakes it, which costs nothing more; a timer of 1 ms keeps a slow disk from
delaying commits that the other two have made. A worker that has not written for 2 ms does not gather, so a lightly loaded node
behaves as before. Alternating, three runs each at 175,000 ops/s:

| | CPU µs an op | write p50 (ms) | write p99 | current read p99 |
| --- | --- | --- | --- | --- |
| wakes for everything | 54.0, 52.8, 53.1 | 2.0, 1.9, 1.9 | 10.0, 14.0, 8.0 | 4.4, 4.3, 4.0 |
| gathers | 48.4, 48.8, 48.3 | 2.3, 2.2, 2.3 | 13.6, 7.1, 7.9 | 4.0, 3.8, 4.1 |

It buys a tenth of the CPU for 0.35 ms at the median. The p99 here is the disk's ([deleting-files.md](deleting-files.md)).

One worker on four cores used 5 to 7% less CPU than two, in three pairs of runs, and three used 1% more. But with 8,000 ranges
one was the bottleneck (p99 69 ms against 18 to 46 at 100,000 ops/s, single runs), so there is still one for every two cores.

Within a round, replicas that somebody waits for are applied and answered before those that only follow. Work that comes by the
thousand (a checkpoint's truncations, the news that a peer is gone) is done 96 pieces to a round; done all at once, it is the likely
cause of rounds of up to 38 ms with 8,000 ranges.

## The other end: many nodes with little to do

12 nodes on five cores of a busy machine, 96 ranges and 4,000 ops/s, so that hardly anything batches. Alternating, three runs each:

| | CPU µs an op | write p50 (ms) | write p99 | current read p50 |
| --- | --- | --- | --- | --- |
| a goroutine writes to each peer, and no worker gathers; also gRPC for the client (`6eeb9dd`) | 627, 659, 674 | 1.35, 1.76, 1.88 | 3.5, 6.2, 6.0 | 0.73, 1.01, 1.08 |
| direct writes and frames, and every worker gathers (`937321b`) | 554, 601, 714 | 1.18, 1.35, 1.65 | 7.9, 3.9, 5.7 | 0.61, 0.72, 0.84 |
| the same with [leases](current-reads.md#leases) (`b15a5ab`) | 568, 549, 502 | 1.34, 1.17, 1.16 | 6.6, 3.2, 5.5 | 0.54, 0.47, 0.47 |
| no leases, and only a busy worker gathers (`51299d6`) | 550, 661, mistimed | 1.14, 1.40, 1.27 | 5.2, 3.5, 3.9 | 0.59, 0.75, 0.67 |

Nothing chosen for busy nodes hurts here. That a quiet worker does better not to gather, as I had argued, does not show through the noise.
An operation costs twelve times what it does on a busy node, the nodes' idle cost included.

## Idle ranges

8,000 idle ranges cost 12% of a core on each node. Half was each leader looking its range over once a second, and a sixth was
sorting all replicas to count them. Now a store looks at about a thousand ranges a second at most, down to once in 8 s each, while
gossip shows every store well and near its share. The moment it does not, all leaders are roused, so a drain or a repair is no
slower. That gave 4.7 to 4.9%. The price is that an emptied range among thousands may wait 8 s longer to merge.

A range that is split keeps its leader, so splitting 8,000 ways left one node leading them all, to be evened out at 7% a second. A new range now
gets one draw at a gain that closes the whole gap: 3 s after such a split the nodes led 2,777, 2,658 and 2,565.

## Raft without its snapshots or its clock

The library resets its log inside `Step`, and may ignore a snapshot without saying so; both have cost others staged files
or worse. A replica here never steps a snapshot. It makes the library's three checks itself, installs, and starts a new
`RawNode` on the reset log. The same path starts the right half of a split and a replica that has finished R19's wait. The
leader notices by itself that a follower needs a snapshot, so there is no `ReportSnapshot` to forget.

The library is never ticked either. Its election timeouts come from a global source, which would stop a seed from
replaying, and 8,000 ticking ranges cost 0.4 of a core while idle.

## Commit notices are lazy

Of Raft's eight messages for an entry, four only carry the new commit index and its acknowledgement. The leader drops
them, and lets the index ride on the next append, or sends one unanswered notice after 100 ms. A follower that needs it
sooner, for a read, asks. Structural entries are hurried.
