# Runs: which values lie apart

Values of under 512 bytes now stay in the tables where keys are written in order, and go to [value files](value-files.md) where they are scattered. Such a *run* gets tables of its own, which go straight to the lowest level.
**The three rules were compared only on scale models.** The comparison at full size ran, and its figures were lost. [A later run](../runs/six-minutes-with-runs.md) has runs alone.

## The problem

[Six minutes of the main job](../runs/one-sync-and-value-files.md) filled the disk twice. With every value apart, a cold account took two reads, and each key paid 16 bytes for a pointer and a checksum.
A load writes at 32 places at once, so each value file had pieces of spans that are archived minutes apart. No file died whole, and their room waited for a tally of the whole store.

## The options

| | |
| --- | --- |
| **64**: all values of 64 bytes or more lie apart | As it was. |
| **512**: the ledger's values all stay in tables | Compactions write 2.4 times as much. |
| **runs** | Chosen. |
| A value file for each run | Not built. Archival would free whole files, but a cold account would still take two reads. |

A flush finds a run by looking ahead: it has 2 MiB of new keys before the tables have 256 KiB. The tables' indexes are in memory, so that reads nothing. Three details keep a run from being written again:

- Keys arrive a little out of order, so a run's first keys lie among the last flush's. Those get a small table of their own. Otherwise each table overlaps the one before, and is placed a level higher.
- Some table on each level spans the gap between the data and the store's own records. Pebble's `IngestSplit` cuts that in two without writing it.
- Range deletions in a gap get their own table, so compacting them does not drag the keys before them down.

An import is a run too. A store of over 16 times its cache gives runs blocks of 8 KiB, since with 4 KiB the indexes crowded out the filters: a new key cost 0.49 blocks, where the test allows 0.35.

## One engine

Single runs on shared cores, so the bytes are sure and the CPU is not. Each cell has 360 simulated seconds, and then 1,500. The commits that begin with "trial:" have the switches, and a later one removes them.

    go test ./internal/kv/eval -run - -bench 'Ledger$' -benchtime 360x -ledger.scale 30 -ledger.rate 70000

| | bytes a write | owed, MiB | stored, MiB | µs a request | µs to load a key |
| --- | --- | --- | --- | --- | --- |
| 64 | 350, 482 | 18, 205 | 737, 1,586 | 12.5, 15.7 | 5.7, 5.6 |
| 512 | 839, 1,196 | 176, 200 | 699, 1,312 | 13.7, 18.7 | 5.8, 6.3 |
| runs | 298, 480 | 27, 30 | 711, 1,483 | 12.3, 16.0 | 4.7, 4.3 |

So the guess that value files are a net loss for the ledger was wrong. The gain of runs fades as scattered writes reach the lowest level and mix with it, but does not turn into a loss.

## Three nodes, each with its own rule

This is the whole job at a 24th of its accounts, rate, buffers and ranges, for the real six minutes, with the pause and the restart. Sizes are multiplied by 24. It was one run, after the fix below.

| | 64 | 512 | runs |
| --- | --- | --- | --- |
| tables and value files after the load, GiB | 17.4 | 16.3 | 16.4 |
| after six minutes | 23.7 | 21.9 | 22.8 |
| the engine's MB/s, from 120 s to 240 | 65 | 209 | 88 |

Here runs wrote more than 64. Two things in the model are against them. Its flushes have a 24th of each stream, close to the least that an index can tell, so a sixth of the load was not taken for runs.
And its archived ranges were deleted key by key, which rewrites their tables.

## What the model found

At the first archival, the second and third nodes rewrote their whole lowest level, and the first node did not. That was [a bug in Reclaim](../bugs/reclaim-rewrote-the-store.md).

Archival also counted each deleted value as dead room in a value file, wherever it lay, and so called for tallies that would find nothing. Only pointers count now.

## Wrong guesses and mistakes

- The comparison at full size gave each node its own rule, and ran for 12 minutes. Its sampling script died when the restarted node had no process, before it had printed anything. It had been tried only without faults.
- I blamed the rewriting on a store that passed for quiet, and then on Pebble's scores. A list of the compactions showed that they went through the keys in order, as only `Reclaim` does.
- Pebble can cut a range deletion out of a table without writing it. That stays off: the deleted bytes would remain in the file, where no compaction by hand could find them.

## At the real size of a flush

One node had the default buffers, and archived three spans of 12,000 entries a second. Its load put all 930 MiB straight into the lowest level, and no value apart. Archived ranges were cleared whole, and Pebble dropped most of their tables unread.
`Reclaim` still compacted the rest three times in a minute, and each time wrote some 300 MiB of the live journal beside it. A busy store now counts only what is still on the disk. That was not measured by itself.

## Next

**Packs are written three times.** A split makes its range durable at once, and so does any checkpoint below 8 MB/s. That load wrote 970 MiB to Pebble's log, as much to level 0, and 900 more in compactions that only moved packs down.
Each of Pebble's flushes ends with receipts, so its table lies over the next one's packs. Cutting them apart would spare the compactions, but dead packs would then stay in level 0, where Pebble drops no table unread.
