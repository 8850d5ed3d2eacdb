# Value files

> Small values that are written in order now stay in the tables: see [runs](runs.md).

A flush writes values of about 50 bytes or more to files of their own, and the tables get pointers. Compactions then write a third as much for the ledger, and the engine writes a third as much in all for large values.
**For the ledger it costs about 2 µs an op, and it has not been shown to lower the write p99.** The target of a fifth was missed.

## The problem

With 60 million accounts, compactions wrote 184 to 299 MB/s on three nodes, and the log's syncs waited behind them. New keys land between cold accounts, so each compaction rewrote those accounts' values.
[Three searches](straight-to-tables.md) for a better shape of the tree had found none.

## The options

| | |
| --- | --- |
| Pebble's blob files | 2.1.7 is still the latest release, and [it panics](value-separation.md#blob-files) if a read fails while it rewrites one. |
| Count each table's pointers in a property, as Pebble does | Not tried. As far as I know, Pebble shows a property's collector no values. |
| Store each value's key beside it, and look each up to free a file | Not built. By estimate it adds a tenth to the files, and a seek costs ten times what a step does. |
| Move live values through the buffer, under the range's gate | Not built. A buffer takes a key's versions only in order, and every clearing would race with it. |
| Rewrite a file under the same addresses, with a map | Not built. No pointer would change, but files could never be joined. |
| **Tally the tables' pointers, and move them by an ingest** | Chosen. Only ingests change the tables, and they come one at a time. So the engine needs nothing from the ranges. |

Some details matter:

- **A record has its own checksum**, of the value, the key, the offset and the file's salt. A read takes only the record's bytes, and no page sums stay in memory. The file is sealed like a table too, for its parity.
- **A version that is already replaced goes to a second file.** That whole file dies a history later, and is dropped with no copying. This was not measured by itself.
- **Small values that compress stay in the tables**, by samples of each flush. Larger ones are compressed one by one.
- **A large import has value files too**, or a node that was filled by snapshots would gain nothing. Its first 4 MiB stay in its table, so that small ranges make no small files.
- **Thin files are joined.** After thousands of flushes, a span's values would lie in thousands of files. That rule has a test, but no run was large enough to meet it.

## What it gains

`BenchmarkLedger` has one node's engine. These are single runs on shared cores, so the bytes are sure and the CPU is not. "Owed" is the compaction that was left to do.

    go test ./internal/kv/eval -run - -bench Ledger -benchtime 300x -ledger.scale 20 -ledger.rate 60000 [-ledger.inline]

| values | | bytes a write | owed, MiB | µs a request | µs a scan |
| --- | --- | --- | --- | --- | --- |
| 100 to 250 bytes | in tables | 777, 851 | 205, 205 | 9.2, 11.2 | 267, 336 |
| | apart | 386, 384 | 42, 41 | 10.1, 9.9 | 344, 401 |
| 1 to 2.5 KB (`-ledger.value 1000 -ledger.scale 200 -ledger.share 20`) | in tables | 5,293 | 196 | 37.1 | 513 |
| | apart | 1,548 | 17 | 12.9 | 689 |
| 25 to 62 KB (`-ledger.value 25000 -ledger.scale 2500 -ledger.share 16 -ledger.scans 1000000`) | in tables | 193,520 | 1,414 | 528 | |
| | apart | 69,128 | 32 | 193 | |

A flush writes about 190 of the ledger's bytes. So compactions and gathering went from about 620 to 195.

The whole job ran on a quiet machine of 32 cores, on a miniature of the 60 million accounts. The builds took turns, each on a ledger that it kept. No request failed, and no answer was wrong.
The new one is "mvcc: a large import keeps its values apart too".

    bench/job.sh large --accounts 16000000 --set node.memory=2GiB --set history.keep=20s --keep --port 20000 --duration 25s --faults none

| | in tables | apart |
| --- | --- | --- |
| the disk's MB/s | 343, 503, 456 | 299, 327, 366 |
| write p50, ms | 6.1, 9.4, 18.8 | 7.3, 7.6, 9.2 |
| write p99 | 38, 141, 78 | 46, 66, 220 |
| the same in the median second | 26, 44, 60 | 26, 29, 42 |
| µs an op | 33.7, 34.5, 34.9 | 35.8, 36.5, 37.8 |
| of those, compactions | 1.5, 2.7, 2.1 | 2.5, 3.0, 3.6 |
| following pointers | | 1.4, 1.3, 1.3 |
| gathering | | 1.5, 0.8, 3.2 |
| flushes | 0.6, 0.6, 0.6 | 0.9, 1.0, 0.8 |
| seconds waited for the host | 3.5, 1.4, 1.1 | 3.8, 2.9, 1.0 |

The syncs got quicker, but the nodes came nearer to their eight cores. So gathering now waits for a third of a roomy store to be dead, where it waited for a sixth. It also skips one of its three passes if no flush has come between,
and level 0 grows to ten sublevels, not six. **The whole job was not timed again after those changes, nor at the full size.**

So whether small values should be apart is still open. To find out, compare this build with one whose `apartFrom` is 512, on 60 million accounts. That needs no change of format, and large values keep their gain.

## The tree's shape

Single runs of 480 simulated seconds, with 21 to 68 MiB owed:

| level 0's threshold | base level, in memtables | bytes a write |
| --- | --- | --- |
| 12 | 2; 4 | 418; 418 |
| 16, with levels four times apart | 1 | 378 |
| **20** | 2, in four variants | 378 to 385 |
| 20, with levels eight times apart | **4** | 414 |
| 24 | 4 | 356 |

The threshold is now 20, and the base level stays. 24 would keep level 0 close to the depth at which snapshots wait. Blocks are 4 KiB, and are stored compressed only if that saves 30%.
Blocks of keys and pointers shrink by about a fifth, and decompressing them had taken 7% of the benchmark's CPU.

## Memory and time to start

`BenchmarkStart` has 8 million keys of 200 bytes in random order, and nothing in the kernel's cache. Single runs on shared cores:

| for each GB | in tables | apart | and with the changes below |
| --- | --- | --- | --- |
| opening the engine, s | 0.27 | 0.12 | 0.10, 0.055 |
| filters and indexes, MB | 11.0 | 7.9 | 7.9 |
| the same, once new keys have fallen in a twentieth of the keyspace | | | 2.3, 2.9 |
| a digest, s | 4.6 | **18.9** | 4.5, 4.1 |

A start now opens 16 files at a time, and reads the filters of 4 GB of tables at most. A table that is hardly asked keeps two columns of its filter, however much room there is.
A filter costs the same for each key as before, so **memory falls to about a quarter only where most of the data is idle**.

The digest was slow because each of 56 files had a window of 10 KB, read past the kernel's cache. A long reader now has up to 8 MiB for its windows.

## What it costs

- A value that is not cached takes a second read. A cold scan of keys that were written at different times takes one for each key, in turn. That was not measured.
- A busy node frees deleted values once they are an eighth of its data, where tables were compacted at a 64th. A tally reads all of the node's keys, since a flush's file spans most of them.
- Compactions and sweeps no longer read values, so a bad page of a cold value waits for the replicas' check.

## Wrong guesses, and bugs on the way

- I expected compactions to take less CPU. They pay for each entry, and not for each byte.
- A base level of two memtables wrote a quarter less in one run of 300 s. That was where the run happened to end.
- The first checksum lacked the salt, and `TestStaleSectorsOfATableAreDamageToEveryReader` read a value from another file.
- The first gathering filled level 0 with its ingests on a full disk, and then waited for ever. **Pebble shuns the tables of a failed compaction for 30 s, and looks again only at the next flush.**
  A stalled store has no next flush, so this was a danger before too. `Reclaim` now compacts such a backlog itself.
- A writer gave large values straight to the file, which may change them. Only the file system in memory does, under the race detector.

## Next

Sweeps see each pointer that they delete. With those counts and each file's bounds, a file that is nearly dead would need no tally of the whole store.
A scan could ask the kernel for its next values together. A blind write could do without the old value, if a pointer had the version's count and birth.
