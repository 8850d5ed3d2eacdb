# Keeping values apart from keys

> Seam now has [value files of its own](value-files.md).

Seam keeps values in Pebble's tables, beside their keys. Pebble's blob files, which hold values apart so that compactions
move only keys, were built and wrote a third as much, but the version that Seam uses (2.1.7) panics on several disk errors
that Seam must survive. So only the shape of the tree changed, and **the target of 900 bytes of tables for a write was missed**.

## The problem

A write of about 200 bytes cost each replica 1,600 to 1,900 bytes of tables. Writes land all over the keyspace, so each
compaction rewrites the cold accounts that lie between the new keys.

## How it was measured

`BenchmarkLedger` ([how it works](steady-state.md)) checks every answer, and collects garbage after 2 simulated minutes. It now scans
10 to 100 keys at a time. These runs shared one virtual machine of 32 cores and one disk, up to eight at once on 4 or 6 cores each,
with all files in the page cache. One binary's CPU moved by a fifth between batches. None had the full 60 million accounts, or a real cluster.

    go test ./internal/kv/eval -run - -bench Ledger -benchtime 260x -ledger.scale 5 -ledger.rate 90000 -ledger.scans 20

## What was kept

Tables are a quarter of a memtable and not an eighth, the base level is 4 memtables and not 8, and each level is 5 times the one above and not 10.
A scan copies its items into a few allocations. With 12 million accounts, three times side by side, changing cores each time:

| | bytes a write | compaction still owed (MiB) | CPU µs a request | µs a scan |
| --- | --- | --- | --- | --- |
| before | 1,631, –, 1,606 | 455, –, 455 | 19.5, –, 19.7 | 598, –, 574 |
| **after** | 1,211, 1,306, 1,403 | 943, 997, 739 | 18.3, 17.5, 19.2 | 553, 466, 597 |
| levels 4 times apart, base of 3, L0 threshold 16 | 1,338, 1,317, 1,454 | 1,038, 1,538, 606 | 19.0, 17.3, 19.8 | 586, 499, 713 |
| tables of half a memtable | 1,278, 1,160, 1,289 | 1,084, 1,097, 523 | 18.7, 16.3, 17.8 | 542, 399, 463 |

The old code's second run was cut off at 135 s; its others took about 130. The extra debt is worth 40 to 75 bytes a write, so the saving is 10 to 20%.
The CPU is 3 to 6% less, which is within the noise. **Scans did not get measurably faster**: one thread does about 1,700 a second, where the target was twice that.
The largest tables did best, but one compaction would then need twice the room, which a nearly full disk may not have. That was not tested.

Values of 4 to 10 KB gained nothing: 101, 79 and 75 µs a request against 90, 77 and 71, and 34, 33 and 23 KB a write against 27, 32 and 21. Both
were several GiB behind with their compactions.

Three fifths of a scan is the first seek, in each of about nine levels. Blocks of 2 or 4 KiB, no compression, and turning off the compactions that reads
trigger changed neither that nor the bytes (one run each). What may help is a filter that tells which tables of L0 have any key in a span.

## Blob files

Commit `f6a4126` has them, and the next takes them out. The direct table reader reads them, for scans too.
The *depth* is how many blob files neighboring values may be scattered over before a compaction gathers them. Single runs, with 6 million accounts:

| | bytes a write | CPU µs a request | µs a scan | stored (MiB) |
| --- | --- | --- | --- | --- |
| values in the tables, as before; two batches | 1,614, 1,591 | 24.0, 20.0 | 483, 407 | 1,944, 1,935 |
| depth 24 | 706 | 18.5 | 259 | 2,582 |
| depth 48; nine tunings of the tree | 571 to 713 | 16.9 to 19.0 | 250 to 284 | 2,517 to 2,730 |

The blob rows come from other batches, and have larger tables, which alone gave 18.0 µs and 314 µs a scan in one run. So the bytes are sure, and the rest is not.
With values of 4 to 10 KB and a depth of 100, a request took 37 µs against 107 in the same batch, and a scan 612 µs against 1,899.
A cold key would cost two reads from the disk, and a cold scan up to one for each key. That was not measured.

What stands in the way:

| In Pebble 2.1.7 | In that commit |
| --- | --- |
| A blob file that is missing, or whose footer is damaged, panics. Other damage is not reported as it is for tables. | Each read is checked beneath Pebble. |
| Opening does not check that blob files are there. | The engine checks. |
| An error while finishing a blob file panics. | The engine fails instead. |
| It takes values that an ingest has cut out of a table for garbage, but cannot drop them, so it may rewrite a file without end. | Useless rewrites are rationed. |
| **A read error while a blob file is rewritten panics**, and only rewrites give deleted space back. | Not solved. |
| **Loading stalled for good** in 8 runs of 20, with 64 sublevels in L0 and no compaction running (seen in the three that were examined). | Not understood. It did not occur in 4 runs without the span policy that gives the metadata tables of its own. |

Blob files are the only design found that reaches the target, and for large values they win on every count but space. Try them again with a later Pebble.

## Wrong guesses

- I expected blob files to make scans several times slower. Through Pebble's own reader they did (2,900 µs against 1,100, at a smaller scale and
  without the direct table reader). With blocks of 2 KiB, read directly, they did not.
- Pebble counts a flushed blob file both as flushed and as compacted, so a first batch of figures was too high.

## A second search for a cheaper shape

Pebble 2.1.7 is still the latest. So the tree's shape was searched again, in 54 single runs on six machines of 4 cores, counting everything that flushes and compactions wrote.
The load leaves some compaction owed, which these figures include.

| bytes a write | 6 million accounts, 400 s | 30 million, 300 s |
| --- | --- | --- |
| as it is | 1,386 | 1,505 |
| the same, before [the tables' summaries](table-summaries.md) | 1,430 | 1,433 |
| L0 twice as deep, with a base level of 12 memtables | 1,151 to 1,234 | 1,369 |
| memtables twice as large, levels 10 times apart, L0 threshold 16 | 1,055 to 1,363 | 1,591 to 1,787 |
| the same, with L0 thresholds of 24 and 32, and much more compaction owed | 1,051 to 1,353 | 1,342 to 1,554 |
| memtables four times as large | 1,103 | 1,515 |
| L0 compacted straight into the last level | 2,698 | |

Smaller blocks, no compression, and turning off the compactions that reads and dense deletions trigger moved nothing by more than the noise. What looked like a gain of a fifth at the smaller
size was gone at the larger, so **the shape stays as it was, and the target is still missed**. A deeper L0 also costs each scan a read for each table.

A flush writes about 180 bytes for a write, and each level below it then writes 200 to 400. Most of that is the cold accounts between which new keys land, and not history or
deletions, so dropping expired versions in compactions could save little. Neither would doing without Pebble's log, which is not counted here. Those two were not built.

One design was worked out and not built: values in blob files on the upper levels only, and back in the tables on the last, where a cold account is. That would keep one read for most accounts.
But Pebble moves tables down without rewriting them, so blob files would still have to be rewritten, which is what panics.

I guessed that Pebble's limit of 100 MB on a compaction out of L0 was why the larger size did worse. Tables a quarter as large in L0 did not help.
