# Merging by a majority

## The problem

Archival empties thousands of ranges an hour, and in a fleet of 300 servers some node is always slow, paused or
restarting. A merge that needs all three replicas stops whenever one of them does, and can leave the right range frozen
while it waits.

## What others do

From their design notes and public issues; none of their code was used.

- **CockroachDB** moves both ranges onto the same stores, freezes the right one, and waits until *every* replica of it has
  applied the freeze before the left range commits. It must: once the right range's peers are gone, a straggler could never
  catch up, and its left replica would absorb stale data. One dead replica fails the merge after a timeout. A follower that
  misses the left range's entry later gets a wider snapshot, which subsumes its neighbors. Reads that raced with that
  clearing returned empty results, a bug found five times in different shapes.
- **TiKV** also needs every peer nearly caught up. Its commit entry carries the tail of the right range's log, so that each
  store can catch its own copy up. That tail has been a steady source of bugs, as has deciding rollback outside one log.
- **FoundationDB** has no log for each shard, so a merge is a change of boundaries and a relocation. **YugabyteDB** does
  not merge.
- **etcd** has no ranges, but has the other half of the problem: saving a newer snapshot deleted an older one that was still
  waiting to be applied.

## Options

1. Wait for all three. Simple, and rejected for the reason above.
2. Carry the right range's log tail, or its data, in the Commit. The entry is unbounded, and after a merge and a new split
   a lagging store replays it over newer data.
3. **Let the log's own quorum be the proof.** A store refuses to put the Commit in its log unless its own right range is
   durably frozen (R8). Then "committed" already means "a majority holds both halves", and the store that could not take
   the entry gets a snapshot, as it would for any entry that it missed.

Seam does the third. Its price is that the subsuming snapshot is an everyday path and not a rare one, which is why the
lifecycle, the gate and the ownership of staged data came first. It is live only with three voters: with five, the stores
that froze and the stores that survive need not make a majority together. So a merge waits while a range has four.

## Two things that keep snapshots rare

A store that is a few milliseconds late with its Freeze would be stuck for good, because the right range's other replicas
are destroyed by the Commit and can no longer tell it that the Freeze is committed. It would need a snapshot of the whole
merged range, which may be 48 MiB, to make up for one entry.

- The leader waits up to 10 ms for a live third store. The right range is paused meanwhile, so this is short.
- The Commit names the Freeze's index and term, and its very existence proves that entry committed. A stuck store whose
  right log holds the entry commits it on that evidence, freezes, and takes the Commit after all.

## Who merges with whom

Every leader decides alone, and in a run of empty ranges they all want to absorb their right neighbor at once. An attempt
on a range that has an attempt of its own open must abort, which costs five entries. So a leader first asks its neighbor,
and both stay engaged to each other for a moment. Asking costs one round trip and no log entry, and jitter breaks the
symmetry. It also gives the right range's leader, who alone sees its read load, a veto, and gives `seam range list` the
reason to print.
