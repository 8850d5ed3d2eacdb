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
