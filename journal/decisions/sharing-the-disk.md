# Sharing the disk with the log

## The problem

With 60 million accounts at 550,000 ops/s, three nodes wrote 450 to 670 MB/s to their one disk, most of it in compactions ([the run](coming-back.md#a-second-run)).
The log's syncs took 1 to 3 ms, where an idle disk takes 0.3. Just after the load they took 30 ms. Short runs on 6 million accounts hardly compact, and show none of this.

## Smaller pieces

A sync waits behind whatever is on its way to the disk. A small program had three logs overwrite and sync 32 KiB, beside some writers of tables that each kept one piece in flight.
Each row is one run of 1.5 s, on a shared machine.

| writers | piece, KiB | their MB/s | a sync's p50, p99 (ms) |
| --- | --- | --- | --- |
| 0 | | | 0.28, 0.8 |
| 3 | 512 | 1,612 | 0.57, 2.1 |
| 3 | 256 | 1,480 | 0.62, 1.9 |
| 3 | **128** | 1,161 | 0.42, 1.1 |
| 12 | 512 | 1,846 | 2.14, 15.8 |
| 12 | **128** | 1,714 | 1.12, 2.8 |

So tables now go in pieces of 128 KiB, and not 512. The price is a lower peak for one compaction: by calculation 128 MB/s on a disk that takes 1 ms. More of them run when one is not enough.
It was not measured by itself in a cluster. The one full load since took 414 s against 278, but on a starved host. So a cost to bulk loads is not ruled out.

## Cuts at leaps

A load writes in order at 32 places. Each flushed table spanned several of those, and so lay over all that was between. A flush now ends a table where the next key leaps over 2 MiB of stored data, which the indexes in memory show.

| keys loaded a second, one run each | before | after |
| --- | --- | --- |
| 60 million accounts, on different days, with backlogs of 22 and 6 million | 217,000 | 238,000 |
| 3.75 million, on nodes of one core | 84,000 | 92,000 |

I expected the load to be several times quicker. It still left compactions owed. The likely reason is that the first tables, and those that compactions write, still span the gaps.

## Not built

| | why not |
| --- | --- |
| Cheaper lookups. They are 15% of a node's CPU at full size, and compactions 7%. | Two fifths of a lookup is reading and checking a block. That share is the same on one core, so shared counters are not the cost, as I had guessed. |
| No compression on the upper levels | Snappy is 1% of a node's CPU. |
| Another shape of the tree | [Two searches](value-separation.md) and [a third](straight-to-tables.md) found none. |
