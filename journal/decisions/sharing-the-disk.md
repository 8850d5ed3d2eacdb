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

## With one sync for a write

[One sync](last-write.md) takes about 0.45 ms at 550,000 ops/s. These trials looked for what lengthens it. The commit "trial: ways of sharing the disk take turns each half second" has their switches, and the next removes them.

**Deleting is the largest cause that was found.** The rows took turns within each of [six runs](last-write.md#what-it-gains) with 12 million accounts, before values had files of their own. Times are in ms.

| files are freed | a sync's p99 | write p99 |
| --- | --- | --- |
| **a megabyte at a time** | 6.2, 2.1, 3.2, 3.3, 24, 9.4 | 30, 13, 13, 14, 153, 40 |
| 128 KiB at a time | 6.4, 2.4, 3.8, 3.3, 21, 8.6 | 64, 9, 19, 23, 64, 34 |
| 128 KiB, and a sync keeps its processor | 8.3, 1.9, 2.8, 3.5, 18, 6.2 | 37, 12, 13, 18, 56, 24 |
| not at all, for that half second | 4.8, 1.9, 2.6, 3.2, 16, 5.5 | 13, 9, 10, 15, 105, 18 |

- In a probe, cuts of 128 KiB took a sync's p99 from 2.6 to 1.7 ms. Under the job they gained nothing, and each megabyte took twice as long to free. "pacedelete: cut a file 128 KiB at a time" has them, and the next commit removes them.
- Keeping the processor through a sync gained a little at most, and would hold up every collection for as long as the disk stalls.
- In the fifth run every way was slow, though the processors hardly waited for the host. So the host's disk has bad minutes of its own.
- `O_DIRECT` with `O_DSYNC` saved 0.06 ms in [the probe](last-write.md#the-options), and would make a leader read its old entries from the disk.
- Overlapping writes were not built. Recovery rests on each frame being written only once the last is durable.

With value files, and 8 million accounts, 0.4 to 1.6% of the syncs took over 3 ms in four runs. Two to four requests were at the disk as such a sync began, and the disk wrote about 2 MB before it ended.
So a sync is seldom slow for a queue that is already there. Pebble leaves each file's last megabyte to be written back at once, which may be the cause.

**Not measured.** The trial also has switches that write that megabyte back in pieces (`e`), let a node have one piece or deletion at the disk at a time (`g`), and space the syncs by 900 µs (`P`). Their figures were lost through a mistake in a script.

**The device's target of 300 MB/s is missed.** With value files and copies, three nodes wrote about 310 to 420 MB/s in calm seconds, and over 600 in some. By calculation the log is 290 of that, and 145 with `log.copy-rate=0`.

## A disk that is nearly full

[A run at full size](../runs/after-the-detours.md) ended with writes that waited 7 s, though none failed. Its nodes had 71 GiB of files on a disk with 75 GiB free, and each may have had another GiB of deleted files on their way back.
A disk counts as full below 1 GiB. Clients then repeat their writes until there is room again.

On a small disk that was held just under that line for 2 s, no request failed and the longest write took 3.9 s. That is the same picture, but the run's logs are gone, so the cause is not proved.
Files that were already queued went on being freed slowly when the disk had filled. They now go at once.
