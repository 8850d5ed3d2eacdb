# Archival at its real size

Live data decides whether a range may merge, but everything that its snapshot would carry caps the result and drives splits. Deleted data, beyond a few megabytes, stays where it is
until its history expires, and a range that holds nothing else is then cleared in one step. The receiver of snapshots decides which come, in what order, and in how large chunks.

## The problem

Every earlier test archived spans of a few kilobytes. A review deleted 9 GB with the default settings, and found this:

- 235 emptied ranges merged into one of "0 B" that still held all the history. A paused follower staged over 6 GB of it, against a limit of 1 GiB, and filled its disk. No node freed any space for 6 minutes.
- On nine nodes, merging dragged all the deleted data onto three disks.
- Request records counted toward no size. Snapshots full of them were admitted together, and refused each other as they grew: 0 of 24 ranges caught up in 90 s.
- At 10 Mbit/s, a refill that needs 30 s had installed 1 snapshot of 40 after 3 minutes. Up to 32 chunks of 512 KiB were on their way at once, and each was given 5 s.
- Each span delete rewrote the range's whole list of them, and each scan from the head of a queue stepped over all that had been trimmed.

Options below that have no numbers were judged by argument, and not built.

## One size that is never too small

Adding up live data, garbage and records would miss the 20 or so bytes that each entry takes besides, and the next kind of record. So the engine's batch counts every
entry that it is given, exactly as an export would carry it, and a sweep counts the same way. A receiver can reserve that number, and no snapshot outgrows its reservation.
After a split both halves claim the whole until they are counted. The alternative, a pass over the data before each offer, would be paid again for every refusal.

| cap on stored bytes | verdict |
| --- | --- |
| `range.max-bytes` | Ranges are half full or more, so two emptied ones could seldom merge before their history expired. Reads of just-archived spans would hardly ever meet a subsuming snapshot, and a path that is seldom taken is seldom right. |
| the budget for snapshots | One snapshot would shut out all others, and a move would be a gigabyte. |
| twice `range.max-bytes`, and at most half the budget | Built first. With the defaults, emptied ranges merge in twos and threes at once, and the rest of the way later. But with `range.max-bytes=1MiB`, 2,000 emptied ranges of 9 KiB stopped at about 14 for as long as their history was kept. |
| **the same, but 64 MiB if twice `range.max-bytes` is less** | The defaults behave as before, and those 2,000 ranges become one in 12 to 19 s. A snapshot of that size is cheap however small ranges are meant to be, and the budget still bounds it. |

Only history gets that floor, since only it goes away within minutes. Live data and the records of request IDs together are still held to twice `range.max-bytes`.

## Not moving what is about to go

A range is *dying* if the last values of its deleted keys outweigh its live data. It is not moved for balance, and for a merge only within an allowance. Counting all garbage instead would have pinned every range
whose keys are overwritten often, and those are the ones that balance must move.

At first no dying range moved at all. Then the scenario `scattered`, whose 400 ranges on nine nodes hold 3.6 MB in all, waited for its history to expire: 130 s, where it had taken 18.
Calling ranges of up to a few megabytes too small to be dying would have cured that, but a cluster of small ranges would then move all that it deletes. So the bound is on the total.
Each store agrees to move a 128th of the budget for snapshots, 8 MiB by default, in each `history.keep`. `scattered` now takes 27 s, and 21 s with a node down, on four cores shared with other clusters.

Sweeping 50 million keys one by one, at the pace of background work, would not end in two minutes. But the sweep that counts a range after a span delete can see that all of it
will be garbage, and by when. Any later write withdraws that finding, so it is proof and not an estimate. At that horizon the range is cleared with one range deletion.
Other ranges with deleted keys are swept in a queue of their own. Nothing is written where data was deleted, so Pebble may never compact there; the engine now asks it to after 20 s, even under load.

## Bytes in the balance

Replicas are still spread by number, since that diffusion is known to come to rest. A disk that an even share would fill gets a smaller share, and a store with a quarter more
than its share of the bytes gives away large ranges. In the model of nine stores, one store that began with three times the mean came to rest below 1.4 times it, after 1,114 moves among 2,700 replicas.
On five real nodes, one with a disk of 300 MiB, a load that left about 280 MiB on each of the others left 206 on that one. No request failed, though while the load ran it rose to 257 and was reported as nearly full.
The first draft compared how full the disks were, in percent. That would let a small disk fill up beside large ones that were nearly full, so it compares free bytes.

## The receiver decides

It asks for each chunk, within a window that grows while chunks come in 0.4 s and shrinks when they take over 1 s. It tells waiting senders so once a second.
It waits longer for a chunk only after one has in fact come late, since longer waits do not help on a link that loses them.
The first version did nothing when a chunk never came in time. At 100 kbit/s each new attempt then queued behind the abandoned ones, and after twice the time needed, 16 of 20 snapshots were installed.
With the window started afresh after a stall, all arrive in 1.2 times that time.

| the review's case | before | after |
| --- | --- | --- |
| 40 snapshots over 10 Mbit/s, which need 30 s | 1 in 3 minutes | all in 33 s |
| 24 ranges with 160 MiB of request records each | none in 90 s, with 123 GiB sent | all in 17 s, with 3,853 MiB sent for 3,840 |
| 3,500 span deletes with keys of 4 KiB: one more writes | 55 MiB | under 1 MiB, in 2 ms |
| and another client's put waits | 23 s | 0.12 s at worst |

## Queues

Tombstones were a sorted list with an interval tree over it. The trimmings of a queue all overlap, which makes that linear, and cutting them into fragments would take quadratic room.
They are now the leaves of trees in the order of time, where each node knows the keys that it covers. Each has its own record on disk.

A scan cannot skip a tombstone's span, since newer keys may lie in it, and a small trim leaves no tombstone at all. So scans remember what they found dead. One scan has the span watched,
every commit cuts it short, and a second scan proves it. With 32 queues in one range of one node, each trimmed ten times a second, a scan and a delete took a median of 4 to 7 ms in every 20 s of 3 minutes.
The review had seen 9 ms grow to 120 in 7 minutes. The first run of this stopped after 26 s, on a limit of 8,192 tombstones to a range that had been overlooked. The limit is now on their memory.

## At full size

`scripts/archival.sh`, with the default settings. 50 million keys, 10 GB in all, were deleted by one command under the ledger's traffic of 5,000 requests a second. The servers and the driver shared four cores
and one disk of a busy machine, so the latencies say little. One run each. No request failed, no answer was wrong, and `seam check` was clean. History is kept for 120 s, and times count from the delete.

| | three nodes, one paused for the first 100 s | nine nodes |
| --- | --- | --- |
| ranges | 271, then 5 | 305, then 12 |
| each disk before | 10.5 GB | 3.3 to 3.9 GB |
| each disk's peak | 11.0, 11.7 and 11.6 GB | 3.5, 4.4, 5.1, 3.5, 3.7, 4.6, 4.3, 3.7 and 4.0 GB |
| each disk at the end | 0.19 GB | 0.26 GB or less |
| staged bytes, at most | 532 MB | 84 MB |
| bytes moved | 5,072 MB, all to the paused node | 634 MB |
| replicas subsumed | 252 | 0 |
| merges | 267, the last at 154 s | 293: 267 by 150 s, 288 by 220 s, and the last at 307 s |
| nine tenths of the space is back | at 155 to 159 s | at 144 to 166 s |
| write p99 | 59 ms | 97 ms |

The paused node was sent half of the deleted data again, because it must answer reads of that history, and had missed the merges. On nine nodes the traffic's own ranges moved for balance as the others
went; the script does not tell those bytes from deleted ones. The peaks there are brief, and far above what was staged. They are probably compactions, whose old tables go only when they end.

### On separate machines

The same script ran once at 79ead17, with the default settings, on three servers of 8 cores and a driver of its own. The traffic was 5,000 requests a second, and the third server was paused
for 100 s from the delete. No request failed, no answer was wrong, and `seam check` was clean.

| | measured |
| --- | --- |
| ranges | 326 with 10.07 GB of live data, then 5 |
| each disk before; its peak; at the end | 10.5 GB; 11.4, 10.8 and 11.4 GB; 0.18 GB |
| the space is back | at 128 to 129 s |
| the paused server | staged 442 MB at most, and subsumed 316 replicas |
| bytes moved | 3,636 MB |
| merges | 322, the last at 126 s |
| writes | p50 4.6 ms; p99 9.2 ms, and 10.6 ms in the first minute; the longest 848 ms |
| current reads | p99 8.9 ms |
| follower reads | p99 4.9 ms over the run, but 33.8 ms over the first two minutes |

## What is left

- A voter whose disk has room for writes, but not for a range's snapshot beside the old copy, stays behind until it has, [unless another store can take its place](../bugs/bug-no-room-for-a-snapshot.md).
- A range of one key, or one that is mostly overlapping tombstones, cannot split. Nor can one while it has a learner. Its snapshot is let in alone.
- Only the head of a scan is skipped. A scan across many queues steps over the dead keys of all but the first, and the first two scans after a restart step over them all.
- The list of spans to compact is in memory. After a restart, that space comes back at Pebble's own pace.
